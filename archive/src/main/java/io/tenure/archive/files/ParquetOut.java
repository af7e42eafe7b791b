package io.tenure.archive.files;

import static java.util.Objects.requireNonNull;

import io.tenure.archive.bucket.Bucket;
import io.tenure.archive.bucket.Spool;
import java.io.IOException;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;

/** Writes changes as a Parquet file. */
final class ParquetOut extends WriteSupport<Change> {
  /** In the order of {@link Change}'s components. */
  static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType(
          """
          message change {
            required binary id (STRING);
            required int64 generation;
            required int64 sequence;
            required int64 version;
            required binary kind (STRING);
            required boolean deleted;
            required int64 time (TIMESTAMP(MILLIS, true));
            required binary writer (STRING);
            required binary certificate (STRING);
            required binary cluster (STRING);
            required int64 batch;
            required int64 feed;
            required int64 serial;
            required binary previous_cluster (STRING);
            required int64 previous_time (TIMESTAMP(MILLIS, true));
            required int64 previous_feed;
            required int64 previous_serial;
            required int64 seat;
            required binary envelope;
            required binary state;
          }
          """);

  static final String NOTE = "tenure";

  /** A look-up reads one row group of a file, and a merge holds one of each. */
  private static final long ROW_GROUP_BYTES = 4 << 20;

  private static final int ROW_GROUP_ROWS = 20_000;

  private final String note;
  private @Nullable RecordConsumer consumer;

  private ParquetOut(String note) {
    this.note = note;
  }

  private record SpoolFile(Spool spool) implements OutputFile {
    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return new DelegatingPositionOutputStream(spool.output()) {
        @Override
        public long getPos() throws IOException {
          flush();
          return spool.file().position();
        }
      };
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return create(blockSizeHint);
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return -1;
    }
  }

  private static final class Builder extends ParquetWriter.Builder<Change, Builder> {
    private final String note;

    Builder(Spool file, String note) {
      super(new SpoolFile(file));
      this.note = note;
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // It is abstract too.
    protected WriteSupport<Change> getWriteSupport(Configuration unused) {
      return new ParquetOut(note);
    }
  }

  /** False if the name is taken. The note goes into the footer. */
  static boolean create(Bucket bucket, String name, Changes changes, String note)
      throws IOException {
    try (Spool file = Spool.open()) {
      try (ParquetWriter<Change> out =
          new Builder(file, note)
              .withCodecFactory(new ZstdPages())
              .withCompressionCodec(CompressionCodecName.ZSTD)
              .withRowGroupSize(ROW_GROUP_BYTES)
              .withRowGroupRowCountLimit(ROW_GROUP_ROWS)
              .withMinRowCountForPageSizeCheck(1)
              .withMaxRowCountForPageSizeCheck(32)
              .withDictionaryEncoding("id", false)
              .withDictionaryEncoding("state", false)
              .withStatisticsEnabled("state", false)
              .withStatisticsEnabled("envelope", false)
              .build()) {
        for (Change change = changes.next(); change != null; change = changes.next()) {
          out.write(change);
        }
      }
      Checksums.addToFooter(file.file());
      return bucket.create(name, file);
    }
  }

  @Override
  @SuppressWarnings("deprecation") // It is abstract too.
  public WriteContext init(Configuration unused) {
    return new WriteContext(SCHEMA, Map.of(NOTE, note));
  }

  @Override
  public void prepareForWrite(RecordConsumer next) {
    consumer = next;
  }

  @Override
  public void write(Change row) {
    Object[] values = {
      row.id(),
      row.generation(),
      row.sequence(),
      row.version(),
      row.kind(),
      row.deleted(),
      row.timeMs(),
      row.writer(),
      row.certificate(),
      row.cluster(),
      row.batch(),
      row.feed(),
      row.serial(),
      row.previousCluster(),
      row.previousMs(),
      row.previousFeed(),
      row.previousSerial(),
      row.seat(),
      row.envelope(),
      row.state()
    };
    RecordConsumer out = requireNonNull(consumer);
    out.startMessage();
    for (int column = 0; column < values.length; column++) {
      out.startField(SCHEMA.getFieldName(column), column);
      switch (values[column]) {
        case Long number -> out.addLong(number);
        case Boolean flag -> out.addBoolean(flag);
        case String text -> out.addBinary(Binary.fromString(text));
        case Object bytes -> out.addBinary(Binary.fromConstantByteArray((byte[]) bytes));
      }
      out.endField(SCHEMA.getFieldName(column), column);
    }
    out.endMessage();
  }
}
