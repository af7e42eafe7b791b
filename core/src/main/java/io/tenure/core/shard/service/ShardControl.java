package io.tenure.core.shard.service;

import io.tenure.core.config.change.Classes;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.controller.UnfitHost;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.Outage;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.health.Complainant;
import io.tenure.core.shard.health.Judge;
import io.tenure.core.shard.health.Lookout;
import io.tenure.core.shard.health.ProbeService;
import io.tenure.core.shard.replication.Reports;
import io.tenure.core.shard.terms.Receipts;
import io.tenure.core.shard.terms.TermIssuer;
import io.tenure.core.store.Store;
import io.tenure.core.view.ClusterView;
import io.tenure.core.view.ViewPublisher;
import io.tenure.core.view.Views;
import io.tenure.core.wire.DiskInquiry;
import io.tenure.core.wire.DiskReports;
import io.tenure.core.wire.ShardState;
import io.tenure.core.work.Memory;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Control's part in keeping the cluster's shards: their map, their terms, and hosts' health. */
public final class ShardControl {
  private final Ports ports;
  private final Controller controller;
  private final Views views;
  private final ShardMap map;
  private final HostHealth health;
  private final Receipts receipts;
  private final Complainant complainant;
  private final List<Served> loops = new ArrayList<>();
  private long replayedBytes;

  private record Served(Hop hop, ShardService service, Lookout lookout) {}

  public ShardControl(
      Ports ports,
      Messenger messenger,
      Controller controller,
      Roster roster,
      ViewPublisher publisher) {
    this.ports = ports;
    this.controller = controller;
    map = new ShardMap(controller);
    map.onChange(
        shards -> shards.forEach(shard -> publisher.put(shard.packed(), map.state(shard))));
    publisher.followSeals(map::recoveredAt);
    views = publisher.views();
    health = new Judge(ports, messenger, controller, roster, map).health();
    health.onChange(
        () ->
            publisher.putSetAside(
                roster.hosts().stream()
                    .map(host -> host.peer().name())
                    .filter(name -> health.verdict(name) != null)
                    .collect(Collectors.toUnmodifiableSet())));
    receipts = new Receipts(ports, messenger, controller, roster);
    new TermIssuer(ports, messenger, controller, roster, map, health, receipts).listen();
    complainant = new Complainant(ports, messenger, controller, roster, health);
    map.onMove(this::requireRoom);
    new ProbeService(ports).serve(messenger, probe -> askAll(loop -> loop.lookout().reply(probe)));
    controller.reportUnsureTables(
        () ->
            askAll(loop -> loop.service().unsureTables())
                .map(all -> all.stream().flatMap(List::stream).distinct().toList()));
    messenger.serve(
        DiskInquiry.class,
        Messenger.Scope.CLUSTER,
        (_, asked) -> controller.catchUp(asked.getPosition()).then(_ -> reports(asked)));
  }

  private <T> Async<List<T>> askAll(Function<Served, T> question) {
    return Async.all(
        loops.stream().map(loop -> loop.hop().ask(() -> Async.of(question.apply(loop)))).toList());
  }

  private Async<DiskReports> reports(DiskInquiry asked) {
    long after = controller.diskDeclaredCurrentAfter();
    return askAll(loop -> loop.service().reports(asked, after))
        .map(
            all -> all.stream().reduce((a, b) -> a.toBuilder().mergeFrom(b).build()).orElseThrow());
  }

  /** The map may be loaded only in part, so the heap that is named has room for the largest. */
  private void requireRoom() {
    long kept = replayedBytes + map.states().size() * Memory.MAPPED_SHARD_BYTES;
    if (kept > Memory.startableBytes(ports.heapBytes())) {
      long most = (Classes.MAX_CLASSES + 1L) * controller.shardCount();
      throw new UnfitHost(
          Memory.tooSmall(ports.heapBytes(), replayedBytes + most * Memory.MAPPED_SHARD_BYTES));
    }
  }

  /**
   * Makes a shard loop's part from that loop's own things, with all that the two ask each other.
   */
  public ShardService serveOn(
      Hop toLoop,
      Ports loop,
      Messenger ofLoop,
      WorkScheduler work,
      Views seen,
      Store store,
      LongSupplier ownGraceNanos) {
    replayedBytes = work.memory().keptBytes();
    Hop back = toLoop.back();
    var lookout =
        new Lookout(
            loop, seen, ownGraceNanos, work, said -> back.tell(() -> complainant.send(said)));
    var service =
        new ShardService(
            loop,
            ofLoop,
            work,
            seen,
            store,
            lookout,
            new DueReceipts(loop.scheduler(), seen, due -> back.tell(() -> receipts.spread(due))),
            check ->
                new Reports(loop.scheduler(), seen, check, all -> back.ask(() -> map.report(all))));
    // The controller forgets this at its first lease, long before the replicas are refilled.
    if (controller.diskWasPutBack() || controller.diskIsCopy()) {
      service.doubtAgeOfReplicas(controller.diskWasPutBack());
    }
    loops.add(new Served(toLoop, service, lookout));
    return service;
  }

  public ShardMap map() {
    return map;
  }

  public Receipts receipts() {
    return receipts;
  }

  public HostHealth health() {
    return health;
  }

  /**
   * Has other hosts take this process's shards and offices, for good. Completes, within seconds and
   * never refused, when it can end unfelt or waiting longer would not help.
   */
  public Async<Done> handOver() {
    complainant.announceStopping();
    return new Retreat(ports, controller, map).await();
  }

  /** The cluster's shards that refuse all requests, in order. Any thread may ask. */
  public List<Outage> unavailable() {
    ClusterView view = views.current();
    var outages = new ArrayList<Outage>();
    for (ShardState state : view.shards().values()) {
      String reason = Outage.reason(state, view.hosts());
      if (reason != null) {
        outages.add(new Outage(ShardId.of(state.getPlacement()), state.getLost(), reason));
      }
    }
    return outages;
  }
}
