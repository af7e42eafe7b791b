package io.tenure.sim.shard;

import io.tenure.core.Settings;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.shard.service.ShardControl;
import io.tenure.core.shard.service.ShardService;
import io.tenure.core.store.LogStore;
import io.tenure.core.view.ViewPublisher;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.work.WorkScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A real controller, store and shard layer, under a policy that the test sets. */
final class ShardHost implements HostPolicy {
  final ClusterController controller;
  final LogStore store;
  final WorkScheduler work;
  final ViewPublisher publisher;
  final ShardControl control;
  final ShardService shards;
  private final BooleanSupplier mayCopy;
  @Nullable String objection;
  int reservations;

  ShardHost(Ports ports, String rack, List<Address> seeds, BooleanSupplier mayCopy) {
    this.mayCopy = mayCopy;
    var messenger = new Messenger(ports);
    controller =
        new ClusterController(ports, Settings.DEFAULTS, messenger, Map.of("rack", rack), seeds);
    work = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
    store = new LogStore(ports, work, controller::noteLostReplicas);
    controller.onUpgrade(() -> store.noteFloor(controller.leastRelease()));
    publisher = new ViewPublisher(ports.scheduler(), controller, controller.roster());
    control = new ShardControl(ports, messenger, controller, controller.roster(), publisher);
    var hop = new Hop(ports.scheduler(), ports.scheduler());
    shards =
        control.serveOn(
            hop, ports, messenger, work, publisher.views(), store, controller::graceNanos);
    shards.setPolicy(this);
    ports.scheduler().every(Duration.ofSeconds(1).toNanos(), this::endRebuild);
  }

  /** There is no group here to record it. */
  private void endRebuild() {
    PendingRebuild pending = controller.rebuild().pending();
    if (pending != null && controller.leading()) {
      controller.endRebuild(pending.getEra());
    }
  }

  ShardHost start() {
    controller.start();
    shards.start();
    return this;
  }

  @Override
  public @Nullable String objection(int table) {
    return objection;
  }

  @Override
  public @Nullable String breach(int table, ShardTerm term) {
    return null;
  }

  @Override
  public long wantedFreeBytes(long reachableBytes) {
    return 0;
  }

  @Override
  public @Nullable Reservation reserve(ShardState shard, long bytes) {
    if (!mayCopy.getAsBoolean()) {
      return null;
    }
    reservations++;
    return new Reservation() {
      @Override
      public Async<Done> pace(long stored) {
        return Async.DONE;
      }

      @Override
      public void release() {
        reservations--;
      }
    };
  }
}
