package io.tenure.experiments.rocksdb;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** RocksDB with group commit: changes gather in one batch, and another thread syncs its log. */
final class Rocks implements AutoCloseable {
  private static final long MEMTABLE_BYTES = 64 << 20;

  private interface Call<T extends @Nullable Object> {
    T run() throws RocksDBException;
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  private final Path folder;
  private final Executor core;
  private final ExecutorService syncer = Executors.newSingleThreadExecutor();
  private final RocksDB db;
  private final WriteOptions unsynced;
  private final WriteBatch batch;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean dirty;
  private boolean syncing;

  Rocks(Path folder, Executor core) {
    RocksDB.loadLibrary();
    this.folder = folder;
    this.core = core;
    // States are incompressible, and blob files spare them most of compaction's copying.
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setManualWalFlush(true)
            .setRecycleLogFileNum(4)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(4)
            .setMaxBackgroundJobs(4)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setEnableBlobFiles(true)
            .setMinBlobSize(512)
            .setEnableBlobGarbageCollection(true)
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)));
    db = call(() -> RocksDB.open(options, folder.toString()));
    unsynced = new WriteOptions();
    batch = new WriteBatch();
  }

  void put(byte[] key, byte[] value) {
    dirty = true;
    run(() -> batch.put(key, value));
  }

  void delete(byte[] key) {
    dirty = true;
    run(() -> batch.delete(key));
  }

  byte @Nullable [] get(byte[] key) {
    write();
    return call(() -> db.get(key));
  }

  /** What the visitor changes stays in one batch, so long as it does not read. */
  void scan(byte[] prefix, BiConsumer<byte[], byte[]> visitor) {
    write();
    try (RocksIterator rows = db.newIterator()) {
      for (rows.seek(prefix); rows.isValid(); rows.next()) {
        byte[] key = rows.key();
        if (!Arrays.equals(key, 0, Math.min(key.length, prefix.length), prefix, 0, prefix.length)) {
          break;
        }
        visitor.accept(key, rows.value());
      }
      run(rows::status);
    }
  }

  void sync(Runnable synced) {
    waiting.add(synced);
    if (!syncing) {
      syncing = true;
      core.execute(this::syncWaiting);
    }
  }

  boolean hasRoom() {
    return folder.toFile().getUsableSpace() > 8 * MEMTABLE_BYTES;
  }

  long memoryBytes() {
    return call(
        () ->
            db.getLongProperty("rocksdb.estimate-table-readers-mem")
                + db.getLongProperty("rocksdb.size-all-mem-tables")
                + db.getLongProperty("rocksdb.block-cache-usage"));
  }

  @Override
  public void close() {
    syncer.close();
    db.close();
  }

  private void syncWaiting() {
    List<Runnable> covered = waiting;
    waiting = new ArrayList<>();
    syncing = !covered.isEmpty();
    if (syncing) {
      write();
      syncer.execute(
          () -> {
            run(() -> db.flushWal(true));
            core.execute(
                () -> {
                  syncWaiting();
                  covered.forEach(Runnable::run);
                });
          });
    }
  }

  private void write() {
    if (dirty) {
      dirty = false;
      run(() -> db.write(unsynced, batch));
      batch.clear();
    }
  }

  private static void run(Action action) {
    try {
      action.run();
    } catch (RocksDBException failed) {
      throw new IllegalStateException(failed);
    }
  }

  private static <T extends @Nullable Object> T call(Call<T> call) {
    try {
      return call.run();
    } catch (RocksDBException failed) {
      throw new IllegalStateException(failed);
    }
  }
}
