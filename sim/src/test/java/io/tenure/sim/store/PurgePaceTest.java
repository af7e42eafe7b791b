package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PurgePaceTest {
  private final World world = new World(1);

  /** On a noisy machine all background work seems to be felt. */
  @Test
  void besideClientsThatFeelAllWorkAPurgeMovesTenMegabytesASecond() {
    Machine<Store> host =
        world.machine(
            "use",
            "h1",
            ports -> {
              var work = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
              ports.scheduler().every(100_000_000, () -> work.noteClientsAfar(true));
              return new LogStore(ports, work, () -> Async.DONE);
            });
    host.disk().capacity(1L << 30);
    host.start();
    Store.Replica replica = host.get().replica(1);
    var put = ShardEntry.newBuilder().setBody(ByteString.copyFrom(new byte[4_000]));
    for (int key = 1; key <= 10_000; key++) {
      replica.append(
          put.setKind(ShardEntry.Kind.PUT).setKey(Rig.key(key)).setPosition(key).build());
      replica.commit(key);
    }
    var synced = new Async<Done>();
    host.get().sync(() -> synced.complete(Done.DONE));
    world.await(synced);
    world.runFor(Duration.ofSeconds(30));
    var purged = new AtomicBoolean();

    host.get().purge(() -> purged.set(true));

    assertThat(world.pollWithin(Duration.ofSeconds(4), purged::get)).isTrue();
  }
}
