package io.tenure.archive.files;

import io.tenure.archive.bucket.Bucket;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.statistics.LongStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.SeekableInputStream;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file of changes, a row group at a time. */
final class ParquetIn implements Changes {
  /** The columns that files from before 0.5.0 or 0.5.1 lack. */
  private static final List<String> ADDED = List.of("previous_feed", "previous_serial", "seat");

  private final String name;
  private final ParquetFileReader file;
  private final MessageType columns;
  private final byte @Nullable [] onlyId;
  private List<ColumnReader> readers = List.of();
  private int nextGroup;
  private long rowsLeft;

  private interface Reading<T extends @Nullable Object> {
    T get() throws IOException;
  }

  /** Without {@code bodies}, states and envelopes are empty. */
  ParquetIn(Bucket bucket, Bucket.Item item, @Nullable String onlyId, boolean bodies)
      throws IOException {
    name = item.name();
    this.onlyId = onlyId == null ? null : onlyId.getBytes(StandardCharsets.UTF_8);
    var options =
        ParquetReadOptions.builder(new PlainParquetConfiguration())
            .withCodecFactory(new ZstdPages())
            .usePageChecksumVerification()
            .build();
    var source = new BucketFile(bucket, item);
    SeekableInputStream in = source.newStream();
    Checksums.checkFooter(source, in);
    file = orDamaged(name, () -> ParquetFileReader.open(source, options, in));
    var all = ParquetOut.SCHEMA.getFields();
    MessageType written = file.getFileMetaData().getSchema();
    columns =
        new MessageType(
            "change",
            (bodies ? all : all.subList(0, all.size() - 2))
                .stream()
                    .filter(
                        each ->
                            !ADDED.contains(each.getName())
                                || written.containsField(each.getName()))
                    .toList());
    file.setRequestedSchema(columns);
  }

  String note() {
    return file.getFileMetaData().getKeyValueMetaData().getOrDefault(ParquetOut.NOTE, "");
  }

  long earliestMs() {
    int time = ParquetOut.SCHEMA.getFieldIndex("time");
    return file.getRowGroups().stream()
        .mapToLong(
            group -> ((LongStatistics) group.getColumns().get(time).getStatistics()).getMin())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public @Nullable Change next() throws IOException {
    while (rowsLeft > 0 || orDamaged(name, this::openGroup)) {
      Optional<Change> row = orDamaged(name, this::advance);
      if (row.isPresent()) {
        return row.get();
      }
    }
    return null;
  }

  private boolean openGroup() throws IOException {
    List<BlockMetaData> groups = file.getRowGroups();
    while (nextGroup < groups.size() && !mayHaveId(groups.get(nextGroup))) {
      nextGroup++;
    }
    readers = List.of();
    if (nextGroup == groups.size()) {
      return false;
    }
    // A footer of 0.4.0 has no checksum.
    BlockMetaData group = groups.get(nextGroup);
    if (group.getRowCount() != group.getColumns().getFirst().getValueCount()) {
      throw new DamagedFile(name, "its counts of rows differ");
    }
    PageReadStore pages = file.readRowGroup(nextGroup++);
    var store =
        new ColumnReadStoreImpl(
            pages,
            new DummyRecordConverter(columns).getRootConverter(),
            columns,
            file.getFileMetaData().getCreatedBy());
    readers = columns.getColumns().stream().map(store::getColumnReader).toList();
    rowsLeft = pages.getRowCount();
    return true;
  }

  private boolean mayHaveId(BlockMetaData group) {
    Statistics<?> ids = group.getColumns().getFirst().getStatistics();
    return onlyId == null
        || !ids.hasNonNullValue()
        || (Arrays.compareUnsigned(ids.getMinBytes(), onlyId) <= 0
            && Arrays.compareUnsigned(onlyId, ids.getMaxBytes()) <= 0);
  }

  private Optional<Change> advance() {
    rowsLeft--;
    boolean wanted = onlyId == null || Arrays.equals(onlyId, bytes(0));
    Optional<Change> row = wanted ? Optional.of(row()) : Optional.empty();
    for (ColumnReader reader : readers) {
      reader.skip();
      reader.consume();
    }
    return row;
  }

  private Change row() {
    return new Change(
        text(0),
        number(1),
        number(2),
        number(3),
        text(4),
        readers.get(5).getBoolean(),
        number(6),
        text(7),
        text(8),
        text(9),
        number(10),
        number(11),
        number(12),
        text(13),
        number(14),
        added("previous_feed"),
        added("previous_serial"),
        added("seat"),
        body("envelope"),
        body("state"));
  }

  private long added(String column) {
    return columns.containsField(column) ? number(columns.getFieldIndex(column)) : 0;
  }

  private byte[] body(String column) {
    return columns.containsField(column) ? bytes(columns.getFieldIndex(column)) : new byte[0];
  }

  private long number(int column) {
    return readers.get(column).getLong();
  }

  private String text(int column) {
    return readers.get(column).getBinary().toStringUsingUTF8();
  }

  private byte[] bytes(int column) {
    return readers.get(column).getBinary().getBytes();
  }

  /** Parquet tells of bad bytes by unchecked exceptions of many kinds. */
  private static <T> T orDamaged(String name, Reading<T> reading) throws IOException {
    try {
      return reading.get();
    } catch (RuntimeException damage) {
      throw new DamagedFile(name, damage);
    }
  }
}
