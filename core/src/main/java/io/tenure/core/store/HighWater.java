package io.tenure.core.store;

import io.tenure.core.port.Disk;
import java.util.List;

/**
 * An empty file whose name says how far the log once had synced. Deleting the log, or copying
 * earlier files over it, leaves that name behind.
 */
public final class HighWater {
  public static final String PREFIX = "store.reached-";

  private final Disk disk;
  private long address;

  HighWater(Disk disk) {
    this.disk = disk;
    address =
        names().stream()
            .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
            .max()
            .orElse(0);
  }

  /** Zero if no mark is known to have synced. */
  long address() {
    return address;
  }

  void moveTo(long markedEnd) {
    if (markedEnd != address) {
      // The one before stays, since a crash may keep a deletion and lose the new file.
      names().stream().filter(name -> !name.equals(PREFIX + address)).forEach(disk::delete);
      address = markedEnd;
      disk.open(PREFIX + address);
    }
  }

  private List<String> names() {
    return disk.list().stream()
        .filter(name -> name.startsWith(PREFIX) && name.matches(PREFIX + "[0-9]{1,18}"))
        .toList();
  }
}
