package io.tenure.experiments.rocksdb;

import io.tenure.core.store.Store;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The {@code Store} on one RocksDB. Where there is a choice it favours RocksDB: it keeps no index
 * by position, and leaves damage to RocksDB, which stops the process at a bad checksum.
 */
final class RocksStore implements Store, AutoCloseable {
  private final Rocks rocks;
  private final Map<Long, RocksReplica> replicas = new TreeMap<>();

  RocksStore(Path folder, Executor core) {
    rocks = new Rocks(folder, core);
    rocks.scan(
        new byte[] {RocksReplica.META}, (key, _) -> replica(ByteBuffer.wrap(key).getLong(1)));
  }

  @Override
  public List<Replica> replicas() {
    return new ArrayList<>(replicas.values().stream().filter(RocksReplica::isOnDisk).toList());
  }

  @Override
  public Replica replica(long id) {
    return replicas.computeIfAbsent(
        id, _ -> new RocksReplica(id, rocks, () -> replicas.remove(id)));
  }

  @Override
  public void sync(Runnable synced) {
    rocks.sync(synced);
  }

  @Override
  public boolean hasRoom() {
    return rocks.hasRoom();
  }

  @Override
  public void onDamage(Consumer<Replica> listener) {}

  Rocks rocks() {
    return rocks;
  }

  @Override
  public void close() {
    rocks.close();
  }
}
