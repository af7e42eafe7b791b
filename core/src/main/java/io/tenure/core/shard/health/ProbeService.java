package io.tenure.core.shard.health;

import io.tenure.core.port.Disk;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers probes. It writes to a file of its own, since the store of a host that has left its
 * shards has nothing to sync, and would answer at once however slow its disk is.
 */
public final class ProbeService {
  private static final String FILE = "health.probe";
  private static final int BLOCK_BYTES = 4096;

  /** A write to a full disk would wait for room, and fullness is the planner's business. */
  private static final long LEAST_FREE_BYTES = 1 << 20;

  private final Ports ports;
  private Disk.@Nullable File file;
  private @Nullable Async<Long> syncing;

  public ProbeService(Ports ports) {
    this.ports = ports;
  }

  /** A probe passes through the shard loops, as a host is of no use if one stands still. */
  public void serve(
      Messenger messenger, Function<HealthProbe, Async<List<HealthProbeReply>>> askLoops) {
    messenger.serve(
        HealthProbe.class,
        Messenger.Scope.CLUSTER,
        (_, probe) -> {
          long came = ports.scheduler().nowNanos();
          return askLoops.apply(probe).then(ofLoops -> answer(probe, ofLoops, came));
        });
  }

  private Async<HealthProbeReply> answer(
      HealthProbe probe, List<HealthProbeReply> ofLoops, long cameNanos) {
    var reply = HealthProbeReply.newBuilder().setIncarnation(ports.self().incarnation());
    ofLoops.forEach(reply::mergeFrom);
    if (probe.getOfLoad()) {
      reply.setQueuedNanos(ports.scheduler().nowNanos() - cameNanos);
    }
    if (probe.getSyncs() == 0 || ports.disk().freeBytes() < LEAST_FREE_BYTES) {
      return Async.of(reply.build());
    }
    // Probes share the syncs under way, or they would pile up behind a stuck disk.
    Async<Long> done = syncing;
    if (done == null || done.isDone()) {
      done = new Async<>();
      syncing = done;
      sync(probe.getSyncs(), new AnswerTimes(), done);
    }
    return done.map(nanos -> reply.setSyncNanos(nanos).build());
  }

  private void sync(int times, AnswerTimes took, Async<Long> done) {
    if (times == 0) {
      // The longest may have waited for this thread, which is no fault of the disk.
      done.complete(took.longest(2));
      return;
    }
    if (file == null) {
      file = ports.disk().open(FILE);
    }
    long began = ports.scheduler().nowNanos();
    file.write(
        0,
        ByteBuffer.allocate(BLOCK_BYTES),
        () -> {
          took.add(ports.scheduler().nowNanos() - began);
          sync(times - 1, took, done);
        });
  }
}
