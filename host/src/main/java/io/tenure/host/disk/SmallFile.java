package io.tenure.host.disk;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that is replaced whole: a checksum, then the contents. */
final class SmallFile {
  private static final Logger LOG = LoggerFactory.getLogger(SmallFile.class);
  private static final int HEADER = Integer.BYTES;

  private SmallFile() {}

  static long sizeOf(ByteString contents) {
    return (long) HEADER + contents.size();
  }

  static void save(Path path, ByteString contents) throws IOException {
    var bytes = new byte[HEADER + contents.size()];
    contents.copyTo(bytes, HEADER);
    ByteBuffer.wrap(bytes).putInt(checksum(bytes));
    Folder.replace(path, bytes);
  }

  /**
   * @param failedRead for {@link BadPages}
   */
  static @Nullable ByteString load(Path path, Path failedRead) {
    byte[] bytes;
    try (var in = FileChannel.open(path)) {
      bytes = new byte[Math.toIntExact(in.size())];
      new BadPages(path, failedRead, (offset, into) -> LargeFile.fill(in, offset, into))
          .read(0, ByteBuffer.wrap(bytes));
    } catch (NoSuchFileException firstSaveUnderWay) {
      return null;
    } catch (IOException failed) {
      throw new UncheckedIOException("Cannot read " + path, failed);
    }
    if (bytes.length < HEADER || ByteBuffer.wrap(bytes).getInt() != checksum(bytes)) {
      LOG.warn("{} fails its checksum, and is treated as absent", path);
      return null;
    }
    return ByteString.copyFrom(bytes, HEADER, bytes.length - HEADER);
  }

  /** Inverted, so that four zero bytes do not pass for empty contents. */
  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes, HEADER, bytes.length - HEADER);
    return ~(int) crc.getValue();
  }
}
