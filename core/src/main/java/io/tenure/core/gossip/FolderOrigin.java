package io.tenure.core.gossip;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Disk;

/**
 * Whether the data folder is a copy. That may have been moved, or put back from an earlier day, and
 * only another cluster can say which.
 */
public final class FolderOrigin {
  /** An operator who deletes it says that the folder is the latest. */
  public static final String FILE = "origin";

  private final Disk disk;
  private final ByteString actual;
  private boolean noted;
  private boolean unconfirmedCopy;

  FolderOrigin(Disk disk) {
    this.disk = disk;
    actual = ByteString.copyFromUtf8(Long.toString(disk.origin()));
    ByteString stored = disk.load(FILE);
    noted = actual.equals(stored);
    unconfirmedCopy = stored != null && !noted;
  }

  public boolean isUnconfirmedCopy() {
    return unconfirmedCopy;
  }

  /** The folder's configuration is known to be the latest. */
  public void confirm() {
    unconfirmedCopy = false;
    note();
  }

  /** The folder has a configuration, so that a later copy of it must be told apart. */
  void note() {
    if (!noted && !unconfirmedCopy) {
      noted = true;
      disk.save(FILE, actual, () -> {});
    }
  }
}
