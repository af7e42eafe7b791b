package io.tenure.core.record;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.work.Agenda;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.Empty;
import java.util.List;

/**
 * Takes a damaged state back from a standby, for when no replica of this cluster has it any more.
 *
 * <p>The record's own head must be sound. It alone knows the owner and the epoch, and its sequence
 * number shows whether a standby's state is the very one that was lost. A standby's own copy may
 * also give way to a later one, as it would if the holder had sent that.
 */
public final class StateRepair {
  /** Lets the shard's other replicas, which are nearer, supply the record first. */
  private static final long DELAY_NANOS = SECONDS.toNanos(2);

  private static final Agenda.Terms TERMS = new Agenda.Terms(Work.OWED, 64, SECONDS.toNanos(64));

  private final Ports ports;
  private final ConfigView configView;
  private final ServedShards servedShards;
  private final ClusterRpc rpc;
  private final Agenda<PrimaryHandle> damagedShards;

  public StateRepair(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      ServedShards servedShards,
      ClusterRpc rpc) {
    this.ports = ports;
    this.configView = configView;
    this.servedShards = servedShards;
    this.rpc = rpc;
    damagedShards = new Agenda<>(ports.scheduler(), work, TERMS, this::mend);
  }

  /** Lends this cluster's copies to others, and mends the shards that this host comes to serve. */
  public void serve(Shards shards) {
    rpc.serve(ClusterRequest.KindCase.LEND_COPY, StateRepair::lend);
    shards.onServe(this::watch);
  }

  private void watch(PrimaryHandle primary) {
    primary.onDamage(() -> damagedShards.add(primary, DELAY_NANOS));
  }

  private Async<Done> mend(PrimaryHandle primary) {
    if (!primary.serving()) {
      return Async.DONE;
    }
    Async<Done> pass = Async.DONE;
    for (ShardEntry damaged : primary.headsOfDamaged()) {
      pass = pass.then(_ -> Async.attempt(() -> mend(primary, damaged)).recover(_ -> Async.DONE));
    }
    return pass.then(_ -> mendKeyless(primary))
        .map(
            done -> {
              if (primary.hasUnreadable() || !primary.headsOfDamaged().isEmpty()) {
                throw Refusals.unavailable("the shard still has damage");
              }
              watch(primary);
              return done;
            });
  }

  private Async<Done> mendKeyless(PrimaryHandle primary) {
    ServedShard served = servedShards.at(primary.shard());
    if (served == null || served.table() == ShardId.DIRECTORY) {
      return Async.DONE;
    }
    List<Ruin> ruins = primary.ruins().stream().limit(KeylessCopies.MOST_AT_ONCE).toList();
    return new KeylessCopies(ports.probe(), configView, servedShards, rpc, served, ruins).mend();
  }

  private Async<Done> mend(PrimaryHandle primary, ShardEntry damaged) {
    Key key = Key.parse(damaged.getKey());
    ServedShard served = servedShards.at(primary.shard());
    if (served == null || (key.kind() != Key.Kind.HOME && key.kind() != Key.Kind.COPY)) {
      return Async.DONE;
    }
    Head head = ServedShard.parse(damaged.getHead(), Head.getDefaultInstance());
    KeeperList list =
        ConfigView.list(configView.chain(served.table(), key.subject()), head.getList());
    if (list == null || ConfigView.standbys(list).isEmpty()) {
      return Async.DONE;
    }
    ClusterRequest.Builder request =
        ClusterRpc.request(served.table(), key.subject(), key.id())
            .setList(head.getList())
            .setLendCopy(Empty.getDefaultInstance());
    List<Async<ClusterAnswer>> offers =
        ConfigView.standbys(list).stream()
            .map(standby -> rpc.ask(standby, request).map(copy -> ifItMends(key, head, copy)))
            .toList();
    return Async.first(1, offers)
        .map(List::getFirst)
        .then(
            copy ->
                rpc.memory()
                    .hold(
                        Memory.Use.ARRIVING,
                        copy.getBody().size(),
                        () ->
                            served.withKeyLock(
                                damaged.getKey(), () -> restore(served, damaged, copy))));
  }

  private Async<Done> restore(ServedShard served, ShardEntry damaged, ClusterAnswer copy) {
    // Another replica may have mended the record meanwhile, and its owner gone on from there.
    if (!served.primary().headsOfDamaged().contains(damaged)) {
      return Async.DONE;
    }
    ports.probe().count("record_mended_from_standby");
    boolean isCopy = Key.parse(damaged.getKey()).kind() == Key.Kind.COPY;
    Head head =
        isCopy ? copy.getHead() : ServedShard.parse(damaged.getHead(), Head.getDefaultInstance());
    return served.commit(ServedShard.saving(damaged.getKey(), head, copy.getBody()));
  }

  private static ClusterAnswer ifItMends(Key key, Head head, ClusterAnswer copy) {
    int order = Standby.COPY_ORDER.compare(copy.getHead(), head);
    boolean same = order == 0 && copy.getHead().getKind() == head.getKind();
    if (!same && !(order > 0 && key.kind() == Key.Kind.COPY)) {
      throw Refusals.unavailable("the standby has another change of the record");
    }
    return copy;
  }

  private static Async<ClusterAnswer> lend(ServedShard served, ClusterRequest request) {
    ByteString key =
        new Key(Key.Kind.COPY, request.getSubject(), request.getList(), request.getId()).bytes();
    return Async.of(
        ClusterAnswer.newBuilder()
            .setHead(served.read(key, Head.getDefaultInstance()))
            .setBody(served.primary().body(key, Permit.WITHIN_STEP))
            .build());
  }
}
