package io.tenure.host.disk;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Flushes what {@link WriteBack} has sent to the device, by a sync of a file that never changes.
 * With no journal, ext4 would follow a written file's own sync with one more write, of its time.
 * See journal/shared-flush.md.
 */
record DeviceCache(FileChannel unchanging) implements AutoCloseable {
  /** Null unless it is on ext4 with no journal. A journal may hold data that this would miss. */
  static @Nullable DeviceCache under(Path unchanging, FileStore fileSystem) {
    try {
      Path device = Path.of(fileSystem.name()).toRealPath().getFileName();
      Path journal = Path.of("/sys/fs/ext4/" + device + "/journal_task");
      return WriteBack.worksOn(fileSystem) && Files.readString(journal).startsWith("<none>")
          ? new DeviceCache(FileChannel.open(unchanging, READ))
          : null;
    } catch (IOException unknown) {
      return null;
    }
  }

  void flush() throws IOException {
    unchanging.force(false);
  }

  @Override
  public void close() throws IOException {
    unchanging.close();
  }
}
