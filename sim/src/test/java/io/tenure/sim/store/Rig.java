package io.tenure.sim.store;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.work.WorkScheduler;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.Random;
import java.util.function.Supplier;

/** One store on a simulated disk. A small disk makes small segments, and so many compactions. */
final class Rig {
  final World world;
  final Machine<Store> machine;
  final Random random;
  Supplier<Async<Done>> noteLoss = () -> Async.DONE;

  Rig(long seed, long diskBytes) {
    world = new World(seed);
    random = new Random(seed);
    machine =
        world.machine(
            "use",
            "h1",
            ports ->
                new LogStore(
                    ports,
                    new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes()),
                    () -> noteLoss.get()));
    machine.disk().capacity(diskBytes);
    machine.start();
  }

  static ByteString key(int number) {
    return ByteString.copyFromUtf8("key-" + number);
  }

  Store store() {
    return machine.get();
  }

  Store.Replica replica(long id) {
    return store().replica(id);
  }

  ByteString bytes(int count) {
    var bytes = new byte[count];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  ShardEntry entry(ShardEntry.Kind kind, long position, ByteString key, int bodyBytes) {
    var entry = ShardEntry.newBuilder().setKind(kind).setPosition(position).setKey(key);
    if (kind != ShardEntry.Kind.TOMBSTONE) {
      entry.setHead(bytes(16));
    }
    return entry.setBody(bytes(kind == ShardEntry.Kind.PUT ? bodyBytes : 0)).build();
  }

  ShardEntry commit(long id, ShardEntry.Kind kind, int key, int bodyBytes) {
    Store.Replica replica = replica(id);
    ShardEntry entry = entry(kind, replica.last() + 1, key(key), bodyBytes);
    replica.append(entry);
    replica.commit(replica.last());
    return entry;
  }

  ShardEntry put(long id, int key, int bodyBytes) {
    return commit(id, ShardEntry.Kind.PUT, key, bodyBytes);
  }

  void sync() {
    var synced = new Async<Done>();
    store().sync(() -> synced.complete(Done.DONE));
    world.await(synced);
  }

  /** Long enough for the roll call that follows the last change. */
  void rest() {
    world.runFor(Duration.ofSeconds(4));
  }

  /** Restarts, and commits again what the restart may have put back in the tails. */
  void restart() {
    machine.restart();
    store().replicas().forEach(replica -> replica.commit(replica.last()));
  }

  /** In one bit, which is enough for a body. */
  void flip(ByteString bytes) {
    machine.disk().flip(bytes);
  }

  void corrupt(ByteString bytes) {
    machine.disk().corrupt(bytes);
  }
}
