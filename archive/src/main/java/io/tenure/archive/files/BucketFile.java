package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/** A file as Parquet reads it. Each range that it asks for is one read of the bucket. */
record BucketFile(Bucket bucket, Bucket.Item item) implements InputFile {
  /** Parquet reads the footer's length a byte at a time. Most footers fit too. */
  private static final int END_BYTES = 16 << 10;

  private final class Ranges extends InputStream {
    private final byte[] end = new byte[(int) Math.min(END_BYTES, item.bytes())];
    private final long endsFrom = item.bytes() - end.length;
    private long position;

    Ranges() throws IOException {
      bucket.read(item.name(), endsFrom, ByteBuffer.wrap(end));
    }

    @Override
    public int read() throws IOException {
      var one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int at, int most) throws IOException {
      if (position >= item.bytes()) {
        return -1;
      }
      int length = (int) Math.min(most, item.bytes() - position);
      if (position >= endsFrom) {
        System.arraycopy(end, (int) (position - endsFrom), into, at, length);
      } else {
        bucket.read(item.name(), position, ByteBuffer.wrap(into, at, length));
      }
      position += length;
      return length;
    }
  }

  @Override
  public long getLength() {
    return item.bytes();
  }

  @Override
  public SeekableInputStream newStream() throws IOException {
    var ranges = new Ranges();
    return new DelegatingSeekableInputStream(ranges) {
      @Override
      public long getPos() {
        return ranges.position;
      }

      @Override
      public void seek(long position) {
        ranges.position = position;
      }
    };
  }

  @Override
  public String toString() {
    return item.name();
  }
}
