package io.tenure.host.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.tenure.core.port.BootMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link BootMemory} in mapped files, so that noting a sync takes no system call. */
final class BootFile {
  private static final Logger LOG = LoggerFactory.getLogger(BootFile.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final int BYTES = BootMemory.WORDS * Long.BYTES;
  private static final long USER = new UnixSystem().getUid();

  private BootFile() {}

  /** The one that systemd names, or else this user's own in the machine's memory. */
  static Path usualFolder() {
    String named = System.getenv("RUNTIME_DIRECTORY");
    if (named != null && !named.isBlank()) {
      return Path.of(named.split(":", -1)[0]);
    }
    Path memory =
        Files.isDirectory(SHARED_MEMORY)
            ? SHARED_MEMORY
            : Path.of(System.getProperty("java.io.tmpdir"));
    return memory.resolve("tenure-" + USER);
  }

  /** The lock differs in each boot, so a folder that survives one does no harm. */
  static BootMemory open(Path folder, long lock) {
    var mapped = new ConcurrentHashMap<Long, LongBuffer>();
    return new BootMemory(lock, key -> mapped.computeIfAbsent(key, _ -> map(folder, key)));
  }

  /** A host can do without, so a folder that cannot be used does not keep it from starting. */
  private static LongBuffer map(Path folder, long key) {
    try {
      Files.createDirectories(folder);
      // Anybody may have made it, in a folder that all share.
      if (folder.startsWith(SHARED_MEMORY)
          && (Integer) Files.getAttribute(folder, "unix:uid") != (int) USER) {
        throw new IOException("it is another user's");
      }
      Path file = folder.resolve("%016x".formatted(key));
      try (var channel = OwnerOnly.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
        // A page that a full file system cannot back would crash the process at its first use.
        int missing = (int) Math.max(0, BYTES - channel.size());
        channel.write(ByteBuffer.allocate(missing), channel.size());
        return channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES).asLongBuffer();
      }
    } catch (IOException refused) {
      LOG.warn(
          "Cannot write to {} ({}), so a restart of this process will look like a reboot."
              + " Set RUNTIME_DIRECTORY to a folder in memory that this user may write to",
          folder,
          refused.toString());
      return LongBuffer.allocate(BootMemory.WORDS);
    }
  }
}
