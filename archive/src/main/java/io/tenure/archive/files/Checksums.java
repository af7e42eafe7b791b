package io.tenure.archive.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.apache.parquet.io.SeekableInputStream;

/**
 * Guards what Parquet's checksums leave out: footers, and a base's JSON. A tag and a checksum come
 * just before the bytes that they guard, where other readers ignore them. Files of 0.4.0 have none.
 */
final class Checksums {
  private static final String TAG = "{\"crc32c\":\"";
  private static final int PREFIX_BYTES = summed(new byte[0]).length;

  /** A Parquet file ends with its footer's length, and four fixed bytes. */
  private static final int END_BYTES = 8;

  private Checksums() {}

  /** The checksum becomes the object's first key. */
  static byte[] addToJson(byte[] object) {
    return summed(Arrays.copyOfRange(object, 1, object.length));
  }

  static void addToFooter(FileChannel parquet) throws IOException {
    var in = new DataInputStream(Channels.newInputStream(parquet));
    parquet.position(parquet.size() - END_BYTES);
    long start = parquet.size() - END_BYTES - Integer.reverseBytes(in.readInt());
    parquet.position(start);
    byte[] footer = summed(in.readAllBytes());
    Channels.newOutputStream(parquet.position(start)).write(footer);
  }

  static void checkFooter(BucketFile file, SeekableInputStream in) throws IOException {
    long room = file.getLength() - END_BYTES - PREFIX_BYTES;
    var end = ByteBuffer.allocate(END_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    if (room > 0) {
      in.seek(file.getLength() - END_BYTES);
      in.readFully(end.array());
    }
    int length = end.getInt();
    if (length <= 0 || length > room + PREFIX_BYTES) {
      throw new DamagedFile(file.toString(), "it has no footer");
    }
    // A file of 0.4.0 with no rows has next to nothing before its footer.
    if (length <= room) {
      var footer = new byte[PREFIX_BYTES + length + END_BYTES];
      in.seek(room - length);
      in.readFully(footer);
      check(file.toString(), footer);
    }
  }

  static void check(String file, byte[] bytes) throws IOException {
    if (bytes.length >= PREFIX_BYTES
        && new String(bytes, 0, TAG.length(), ISO_8859_1).equals(TAG)
        && !Arrays.equals(bytes, summed(Arrays.copyOfRange(bytes, PREFIX_BYTES, bytes.length)))) {
      throw new DamagedFile(file, "it fails its checksum");
    }
  }

  private static byte[] summed(byte[] bytes) {
    var sum = new CRC32C();
    sum.update(bytes);
    byte[] prefix =
        (TAG + HexFormat.of().toHexDigits((int) sum.getValue()) + "\",").getBytes(ISO_8859_1);
    return ByteBuffer.allocate(prefix.length + bytes.length).put(prefix).put(bytes).array();
  }
}
