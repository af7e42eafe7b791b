package io.tenure.core;

import io.tenure.core.catalog.Placements;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.Countersigns;
import io.tenure.core.controller.Strain;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.layout.Gatekeeper;
import io.tenure.core.layout.Layout;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.service.ShardService;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Logs;
import io.tenure.core.view.Control;
import io.tenure.core.view.ViewedVoters;
import io.tenure.core.view.Views;
import io.tenure.core.wire.FeedPages;
import io.tenure.core.wire.FeedPull;
import io.tenure.core.work.Timings;
import io.tenure.core.work.WorkScheduler;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * All that runs on one of the threads which serve a host's shards. It reads views, and sends
 * control and the other loops tasks. With those loops it shares only the counts of heap and disk.
 */
public final class ShardLoop {
  private final Ports ports;
  private final Hop toLoop;
  private final Views views;
  private final Control control;
  private final Messenger messenger;
  private final Strain strain;
  private final Runnable noteGrace;
  private final List<ShardLoop> all;
  private final WorkScheduler work;
  private final LogStore store;
  private final ShardService shards;
  private final Gatekeeper gatekeeper;
  private final ShardPaths paths;
  private final Countersigns countersigns;
  private final ObjectService objects;
  private volatile long toldGraceNanos;

  /** No thread runs a task meanwhile. */
  ShardLoop(Ports ofHost, Settings settings, Node node, Views published, Logs logs) {
    ports = ofHost.with(ofHost.disk(), ofHost.heapBytes() / logs.count());
    all = node.loops();
    int index = ports.self().address().loop();
    ClusterController controller = node.controller();
    toLoop = new Hop(node.ports().scheduler(), ports.scheduler());
    views = published.followedBy(ports.scheduler(), toLoop);
    var sessions = new RemoteControl.RemoteSessions(toControl(), node.sessions());
    control = new RemoteControl(views, toControl(), node, sessions);
    strain = new Strain(ports.scheduler());
    noteGrace = () -> toControl().tell(() -> controller.noteShardsGrace(longestGraceNanos()));
    var voters = new ViewedVoters(views, strain, node.ports().scheduler(), controller);

    messenger = node.messenger().forShards(ports, toLoop);
    messenger.allowGrace(voters::graceNanos);
    messenger.screenOtherClusters(
        packet -> views.current().group().reach().whyRefused(packet.clusterId()));
    if (logs.count() > 1) {
      boolean wasUpgraded = Logs.mayRedeal(ports.disk());
      messenger.allowForOlderHosts(
          () -> !wasUpgraded && !views.current().clusterRuns(Release.V0_5),
          () -> !views.current().group().runs(Release.V0_5));
    }

    work = new WorkScheduler(ports.scheduler(), ports.probe(), ofHost.heapBytes());
    work.memory().shareAmong(logs.count());
    store =
        new LogStore(
            ofHost,
            work,
            () -> {
              // Asked only as the store opens, so control has it before it answers anyone.
              var noted = new Async<Done>();
              toLoop.forward(controller.noteLostReplicas(), noted);
              return noted;
            },
            logs,
            index);
    views.onChange(
        (last, next) -> {
          if (!next.floor().equals(last.floor())) {
            store.noteFloor(next.floor());
          }
        });
    shards =
        node.shards().serveOn(toLoop, ports, messenger, work, views, store, strain::ownGraceNanos);
    gatekeeper = new Gatekeeper(ports, messenger, views, work.memory(), store);
    if (index > 0) {
      gatekeeper.deferTo(all.getFirst().gatekeeper, messenger.hopTo(0));
    }
    shards.setPolicy(gatekeeper);
    paths = new ShardPaths(ports, messenger, views, gatekeeper, controller.paths(), toLoop);
    countersigns = new Countersigns(ports, messenger, voters);
    Layout layout = node.layout();
    objects =
        new ObjectService(
            ports.with(logs.diskOf(index, ports.disk()), ports.heapBytes()),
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
      noteGrace.run();
    }
  }

  private long longestGraceNanos() {
    return all.stream().mapToLong(loop -> loop.toldGraceNanos).max().orElseThrow();
  }

  /** On this loop's thread: has each of the host's loops take a step, and gives the outcomes. */
  public <T> Async<List<T>> askAll(Function<ShardLoop, Async<T>> step) {
    return Async.all(
        all.stream()
            .map(
                loop ->
                    loop.equals(this)
                        ? Async.attempt(() -> step.apply(this))
                        : messenger.hopTo(all.indexOf(loop)).ask(() -> step.apply(loop)))
            .toList());
  }

  /**
   * The same for an archiver's pull. Its times are from before any page, and its era from after.
   */
  public Async<FeedPages> pullAll(FeedPull pull) {
    return askAll(loop -> loop.objects.feeds().pull(pull))
        .map(
            answers -> {
              FeedPages.Builder sum = answers.getFirst().toBuilder();
              for (FeedPages more : answers.subList(1, answers.size())) {
                sum.addAllPages(more.getPagesList()).setEra(Math.max(sum.getEra(), more.getEra()));
              }
              return sum.build();
            });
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
