package io.tenure.core.shard.service;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.Backlog;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.shard.Loops;
import io.tenure.core.shard.Outage;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.shard.Terms;
import io.tenure.core.shard.copying.Copier;
import io.tenure.core.shard.copying.CopySteps;
import io.tenure.core.shard.copying.DiskService;
import io.tenure.core.shard.copying.Gathering;
import io.tenure.core.shard.health.Lookout;
import io.tenure.core.shard.replication.Backup;
import io.tenure.core.shard.replication.Declines;
import io.tenure.core.shard.replication.Loans;
import io.tenure.core.shard.replication.Outbox;
import io.tenure.core.shard.replication.Primaries;
import io.tenure.core.shard.replication.Reports;
import io.tenure.core.store.Store;
import io.tenure.core.view.Views;
import io.tenure.core.wire.CopyFinished;
import io.tenure.core.wire.DiskInquiry;
import io.tenure.core.wire.DiskReports;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.work.Memory;
import io.tenure.core.work.WorkScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The shard loop's part in keeping the cluster's shards: its replicas and primaries. */
public final class ShardService implements Shards {
  private static final long TICK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FAILOVER_NANOS = Duration.ofSeconds(2).toNanos();

  /** A host that started thousands of terms in one go would seem silent meanwhile. */
  private static final int SHARDS_AT_A_TIME = 128;

  private final Ports ports;
  private final Messenger messenger;

  private final Views views;
  private final Store store;
  private final DiskService disks;
  private final Replicas replicas;
  private final Primaries primaries;
  private final Copier copier;
  private final PlacementCheck placementCheck;
  private final FailoverWaits failoverWaits;
  private long rosterChangedNanos;

  ShardService(
      Ports ports,
      Messenger messenger,
      WorkScheduler work,
      Views views,
      Store store,
      Lookout lookout,
      DueReceipts receipts,
      Function<PlacementCheck, Reports> reports) {
    this.ports = ports;
    this.messenger = messenger;
    this.views = views;
    this.store = store;
    placementCheck = new PlacementCheck(ports.scheduler(), store, work.memory());
    work.memory().keep(() -> views.current().shards().size() * Memory.MAPPED_SHARD_BYTES);
    replicas = new Replicas(store, ports.probe());

    var outbox = new Outbox(ports, messenger, views, store, lookout);
    primaries =
        new Primaries(
            ports,
            views,
            replicas,
            outbox,
            placementCheck,
            reports.apply(placementCheck),
            new Declines(ports, views),
            new Loans(ports.scheduler(), messenger, views, placementCheck),
            new Gathering(ports, messenger, views, placementCheck)::before);

    primaries.onCommit(receipts::add);
    failoverWaits = new FailoverWaits(ports.scheduler());
    primaries.onServe(handle -> failoverWaits.end(handle.shard()));
    rosterChangedNanos = ports.scheduler().nowNanos() - FAILOVER_NANOS;
    views.onHostsChange(() -> rosterChangedNanos = ports.scheduler().nowNanos());
    work.watch(primaries::uncommitted);
    work.watchDisk(primaries::diskWaitNanos);
    var steps = new CopySteps(ports.self(), work, views);
    copier = new Copier(ports, messenger, views, replicas, placementCheck, steps, this::copied);
    new Backup(
        ports, messenger, store, views, replicas, primaries, placementCheck, copier::consider);
    disks = new DiskService(ports.self(), replicas, primaries, steps);
    disks.serve(messenger, store::isPlaceOf);

    var changed =
        new Backlog<ShardId>(ports.scheduler(), SHARDS_AT_A_TIME, all -> all.forEach(this::follow));
    views.onShardChange(
        packed -> {
          ShardId shard = ShardId.unpack(packed);
          if (concerns(shard)) {
            changed.add(shard);
          }
        });
    store.onDamage(disk -> damaged(disk.id()));
    messenger.on(
        CopyFinished.class,
        Messenger.Scope.CLUSTER,
        (_, news) -> primaries.pollBackups(news.getShard()));
  }

  /** Must be called before {@link #start}. */
  public void setPolicy(HostPolicy hostPolicy) {
    placementCheck.setPolicy(hostPolicy);
  }

  public void start() {
    ports.scheduler().every(TICK_NANOS, primaries::tick);
  }

  DiskReports reports(DiskInquiry inquiry, long declaredCurrentAfter) {
    return disks.reports(inquiry, declaredCurrentAfter);
  }

  void doubtAgeOfReplicas(boolean surely) {
    replicas.doubtTheirAge(surely);
  }

  List<Integer> unsureTables() {
    return List.copyOf(replicas.unsureTables());
  }

  /** How many replicas are on this host's disk, former ones included. */
  public int replicasHeld() {
    return replicas.all().size();
  }

  @Override
  public long givenUpIn(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return state == null ? 0 : state.getGivenUpIn();
  }

  @Override
  public @Nullable PrimaryHandle primary(ShardId shard) {
    return primaries.primary(shard.packed());
  }

  @Override
  public @Nullable Address primaryAddress(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    Peer primary =
        state == null ? null : Terms.running(Terms.primary(state), views.current().hosts());
    return primary == null ? null : Loops.address(views.current().hosts(), primary, shard);
  }

  @Override
  public @Nullable Async<Done> failover(ShardId shard) {
    return betweenPrimaries(shard) ? failoverWaits.await(shard) : null;
  }

  private boolean betweenPrimaries(ShardId shard) {
    Address address = primaryAddress(shard);
    if (address == null) {
      // In a lasting outage the caller is better told at once.
      return ports.scheduler().nowNanos() - rosterChangedNanos < FAILOVER_NANOS;
    }
    ShardState state = views.current().shard(shard.packed());
    return address.isSameLoop(ports.self().address())
        && state != null
        && (state.hasNext() || (failoverWaits.isUnderWay(shard) && !state.getPrimaryFilling()));
  }

  @Override
  public String whyUnavailable(ShardId shard) {
    return "shard %s of cluster %s is unavailable: %s"
        .formatted(
            shard,
            ports.self().cluster(),
            Objects.requireNonNullElse(
                Outage.reason(views.current().shard(shard.packed()), views.current().hosts()),
                "its primary waits for its replicas"));
  }

  @Override
  public boolean isVacant(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return state != null && Terms.isVacant(state);
  }

  @Override
  public boolean hasRoom() {
    return placementCheck.hasRoom();
  }

  @Override
  public List<PrimaryHandle> primaries() {
    return primaries.primaries();
  }

  @Override
  public void onServe(Consumer<PrimaryHandle> listener) {
    primaries.onServe(listener);
  }

  /** Most shards are other hosts' business, and must not stand in line before this host's own. */
  private boolean concerns(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return replicas.find(shard.packed()) != null
        || failoverWaits.has(shard)
        || (state != null && Terms.includes(Terms.latest(state), ports.self()));
  }

  private void follow(ShardId shard) {
    if (store.isPlaceOf(shard.packed())) {
      primaries.follow(shard);
    }
    if (!betweenPrimaries(shard)) {
      failoverWaits.end(shard);
    } else if (primaries.leads(shard.packed()) && primary(shard) == null) {
      failoverWaits.begin(shard);
    }
    Replica replica = replicas.find(shard.packed());
    ShardState state = views.current().shard(shard.packed());
    if (replica == null || state == null) {
      return;
    }
    if (isSpare(replica, state)) {
      replicas.drop(replica);
    } else if (replica.damage().forgo(state.getForgoneList())) {
      primaries.coverageChanged(replica);
      copier.consider(replica);
    } else {
      copier.consider(replica);
    }
  }

  /** What was given up waits for the gaps below it, or may come to light only now. */
  private void copied(Replica replica) {
    ShardState state = views.current().shard(replica.id.packed());
    if (state != null && replica.equals(replicas.find(replica.id.packed()))) {
      replica.damage().forgo(state.getForgoneList());
      Address primary = primaryAddress(replica.id);
      if (replica.complete() && primary != null) {
        messenger.send(primary, CopyFinished.newBuilder().setShard(replica.id.packed()).build());
      }
    }
    primaries.coverageChanged(replica);
  }

  /**
   * Whether the shard has a full set of complete members without this copy. That a later term has
   * settled is not enough: the shard may have lost a member since, and a log that an earlier
   * release wrote settles terms that fall short.
   */
  private boolean isSpare(Replica replica, ShardState state) {
    ShardTerm open = state.getOpen();
    return replica.promised() < state.getSettledTerm()
        && !state.getPlacement().getKeepingList().contains(ports.self().name())
        && !state.getRecovering()
        && !state.hasNext()
        && !Terms.hosts(open).contains(ports.self().name())
        && state.getCompleteCount() == open.getMembersCount()
        && placementCheck.isFullSet(state, open);
  }

  private void damaged(long shard) {
    Replica replica = replicas.find(shard);
    if (replica != null) {
      ports.probe().count("shard_record_damaged");
      copier.consider(replica);
      primaries.coverageChanged(replica);
    }
  }
}
