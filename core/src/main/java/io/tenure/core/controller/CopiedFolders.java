package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.port.Disk;
import io.tenure.core.wire.HostIdentity;
import java.util.Set;
import java.util.SortedSet;

/** Tells a folder that was copied since its host was last admitted, by the times of its files. */
public final class CopiedFolders {
  private CopiedFolders() {}

  /** Until it has been admitted, rewriting or deleting its files could hide that. */
  public static boolean isCopy(Disk disk) {
    ByteString bytes = Identity.bytesOn(disk);
    return bytes != null && isCopy(Formats.parse(HostIdentity.parser(), bytes), disk);
  }

  static boolean isCopy(HostIdentity stored, Disk disk) {
    return stored.getCopiedAtMs() != 0 && mayBeCopy(stored, disk);
  }

  /** Also if release 0.3.1, which noted no times, may have been the last to run. */
  static boolean mayBeCopy(HostIdentity stored, Disk disk) {
    SortedSet<Long> copies = disk.copiedAtMillis();
    // Release 0.4.0 stored only the latest.
    return stored.getCopiesMsCount() == 0
        ? stored.getCopiedAtMs() < copies.getLast()
        : !Set.copyOf(stored.getCopiesMsList()).containsAll(copies);
  }
}
