package io.tenure.archive.files;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputDecompressor;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;

/** Parquet's own codecs go through Hadoop's. */
final class ZstdPages
    implements CompressionCodecFactory, BytesInputCompressor, BytesInputDecompressor {
  private static final int LEVEL = 1;

  @Override
  public BytesInputCompressor getCompressor(CompressionCodecName name) {
    return this;
  }

  @Override
  public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
    return this;
  }

  @Override
  public CompressionCodecName getCodecName() {
    return CompressionCodecName.ZSTD;
  }

  @Override
  public BytesInput compress(BytesInput page) throws IOException {
    return BytesInput.from(Zstd.compress(bytes(page), LEVEL));
  }

  @Override
  public BytesInput decompress(BytesInput page, int size) throws IOException {
    return BytesInput.from(Zstd.decompress(bytes(page), size));
  }

  @Override
  public void decompress(ByteBuffer in, int inSize, ByteBuffer out, int size) {
    var page = new byte[inSize];
    in.get(page);
    out.put(Zstd.decompress(page, size));
  }

  @Override
  public void release() {}

  @SuppressWarnings("deprecation") // Its successor needs an allocator.
  private static byte[] bytes(BytesInput page) throws IOException {
    return page.toByteArray();
  }
}
