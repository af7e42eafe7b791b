package io.tenure.archive.bucket;

import io.tenure.cli.CommandFailure;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Named files that never change. Names have slashes. */
public interface Bucket {
  /** Where a writer that dies may leave a file. */
  String PARTIAL = "partial/";

  /** A file, as a listing shows it. */
  record Item(String name, long bytes, long madeMs) {}

  /** A folder, or {@code s3://BUCKET/PREFIX}. */
  static Bucket at(String place) throws IOException {
    if (place.startsWith(S3Bucket.SCHEME)) {
      return new S3Bucket(place);
    }
    if (place.isEmpty() || place.contains("://")) {
      throw CommandFailure.badInput("'" + place + "' is neither a folder nor s3://BUCKET/PREFIX");
    }
    return new FolderBucket(Path.of(place).toAbsolutePath());
  }

  /** All under a prefix that is empty or ends in a slash, in no order. */
  List<Item> list(String prefix) throws IOException;

  /** Durable and whole once it returns. False if the name is taken. */
  boolean create(String name, Spool contents) throws IOException;

  default boolean create(String name, byte[] contents) throws IOException {
    try (Spool spool = Spool.open()) {
      try (OutputStream out = spool.output()) {
        out.write(contents);
      }
      return create(name, spool);
    }
  }

  /** Fills the buffer. Throws {@code NoSuchFileException} if the file has gone. */
  void read(String name, long offset, ByteBuffer into) throws IOException;

  default byte[] read(Item item) throws IOException {
    var all = ByteBuffer.allocate(Math.toIntExact(item.bytes()));
    read(item.name(), 0, all);
    return all.array();
  }

  /** A power cut may undo it, until {@link #sync}. */
  void delete(String name) throws IOException;

  /** Makes every deletion so far durable, whichever process made it. */
  void sync() throws IOException;
}
