package io.tenure.core;

import io.tenure.core.catalog.Placements;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.Countersigns;
import io.tenure.core.controller.Strain;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.layout.Gatekeeper;
import io.tenure.core.layout.Layout;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.service.ShardService;
import io.tenure.core.store.LogStore;
import io.tenure.core.view.Control;
import io.tenure.core.view.ViewedVoters;
import io.tenure.core.view.Views;
import io.tenure.core.work.Timings;
import io.tenure.core.work.WorkScheduler;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * All that runs on the thread which serves a host's shards. It shares nothing that changes with
 * control: it reads views, and the two send each other tasks.
 */
public final class ShardLoop {
  private final Ports ports;
  private final Hop toLoop;
  private final Views views;
  private final Control control;
  private final Messenger messenger;
  private final Strain strain;
  private final LongConsumer noteGrace;
  private final WorkScheduler work;
  private final LogStore store;
  private final ShardService shards;
  private final Gatekeeper gatekeeper;
  private final ShardPaths paths;
  private final Countersigns countersigns;
  private final ObjectService objects;
  private long toldGraceNanos;

  /** Neither thread runs a task meanwhile. */
  ShardLoop(Ports ports, Settings settings, Node node, Views published, Control local) {
    this.ports = ports;
    ClusterController controller = node.controller();
    toLoop = new Hop(node.ports().scheduler(), ports.scheduler());
    views = published.followedBy(ports.scheduler(), toLoop);
    control = new RemoteControl(views, toLoop.back(), local);
    strain = new Strain(ports.scheduler());
    noteGrace = nanos -> toControl().tell(() -> controller.noteShardsGrace(nanos));
    var voters = new ViewedVoters(views, strain, node.ports().scheduler(), controller);

    messenger = node.messenger().forShards(ports, toLoop);
    messenger.allowGrace(voters::graceNanos);
    messenger.screenOtherClusters(
        packet -> views.current().group().reach().whyRefused(packet.clusterId()));

    work = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
    store =
        new LogStore(
            ports,
            work,
            () -> {
              // Asked only as the store opens, so control has it before it answers anyone.
              var noted = new Async<Done>();
              toLoop.forward(controller.noteLostReplicas(), noted);
              return noted;
            });
    views.onChange(
        (last, next) -> {
          if (!next.floor().equals(last.floor())) {
            store.noteFloor(next.floor());
          }
        });
    shards =
        node.shards().serveOn(toLoop, ports, messenger, work, views, store, strain::ownGraceNanos);
    gatekeeper = new Gatekeeper(ports, messenger, views, work.memory(), store);
    shards.setPolicy(gatekeeper);
    paths = new ShardPaths(ports, messenger, views, gatekeeper, controller.paths(), toLoop);
    countersigns = new Countersigns(ports, messenger, voters);
    Layout layout = node.layout();
    objects =
        new ObjectService(
            ports,
            settings,
            messenger,
            work,
            views,
            control,
            countersigns,
            shards,
            new Placements(shard -> toControl().ask(() -> layout.explain(shard))));
  }

  void start() {
    shards.start();
    objects.start();
    ports
        .scheduler()
        .soon(
            () -> {
              beat();
              ports.scheduler().every(Timings.BEAT_NANOS, this::beat);
            });
  }

  private void beat() {
    strain.beat();
    paths.beat();
    if (strain.ownGraceNanos() != toldGraceNanos) {
      toldGraceNanos = strain.ownGraceNanos();
      noteGrace.accept(toldGraceNanos);
    }
  }

  /** On control's thread: has this loop answer a question. */
  public <T> Async<T> read(Supplier<T> question) {
    return toLoop.ask(() -> Async.of(question.get()));
  }

  public Hop toControl() {
    return toLoop.back();
  }

  public Ports ports() {
    return ports;
  }

  public Control control() {
    return control;
  }

  public Views views() {
    return views;
  }

  public Messenger messenger() {
    return messenger;
  }

  public WorkScheduler work() {
    return work;
  }

  public LogStore store() {
    return store;
  }

  public ShardService shards() {
    return shards;
  }

  public Gatekeeper gatekeeper() {
    return gatekeeper;
  }

  public Countersigns countersigns() {
    return countersigns;
  }

  public ObjectService objects() {
    return objects;
  }
}
