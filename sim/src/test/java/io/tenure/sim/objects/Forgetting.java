package io.tenure.sim.objects;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.directory.Directory;
import io.tenure.core.record.Key;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Ids;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Steps for stories in which clusters give shards up. A {@link Stage} has two shards to a table,
 * and the ones given up here are just emptied: {@link LostShardsTest} has disks that really fail.
 */
record Forgetting(Stage stage) {
  static final int DIRECTORY = ShardId.DIRECTORY;
  static final int ESCROW = 1;
  static final int INVENTORY = 2;
  private static final int SHARDS = 2;

  /** Longer than the sessions of a cluster that gave shards up are outwaited. */
  static final int OWNERS_STOP_SECONDS = 90;

  void giveUp(String cluster, int table, int shard) {
    stage.run(1);
    PrimaryHandle doomed = primary(cluster, new ShardId(table, shard));
    doomed.scan().next(1_000).forEach(key -> stage.await(doomed.commit(new Change.Remove(key))));
    var shards = new TreeMap<>(Map.of(table, List.of(shard)));
    stage.group.change(
        cluster,
        new ConfigChange.GiveUp(
            cluster, stage.group.node(cluster).controller().clusterId(), SHARDS, shards));
    stage.run(2);
  }

  /** Damages the records of these objects on every replica, and waits until that is noticed. */
  void ruin(String cluster, List<String> ids) {
    ruin(cluster, Key.Kind.HOME, ids);
  }

  void ruin(String cluster, Key.Kind kind, List<String> ids) {
    stage.run(2);
    for (Key key : stage.records(cluster)) {
      if (key.kind() == kind && ids.contains(key.id())) {
        stage.group.hosts(cluster).forEach(host -> host.disk().corrupt(key.bytes()));
      }
    }
    stage.run(90);
  }

  void giveUpRuins(String cluster) {
    stage.await(stage.group.node(cluster).giveUps().giveUp(null, "", "test", false));
  }

  /** An id whose record and directory entry are both in their table's shard of that index. */
  static String idIn(int table, int shard, String prefix) {
    return IntStream.range(0, 1_000)
        .mapToObj(n -> prefix + n)
        .filter(id -> shardOf(id) == shard && shardOf(Directory.name(table, id)) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Keeps standbys from finding the keys of their ruined copies, and so from mending them. */
  SimNetwork.Fault hideNames() {
    return drop(request -> request.hasPage() && request.getSubject() != 0);
  }

  /** Keeps every handover from getting on, but for what claims ask for. */
  SimNetwork.Fault stallSweeps() {
    return drop(request -> request.getPriority() == ClusterRequest.Priority.SWEEP);
  }

  SimNetwork.Fault drop(Predicate<ClusterRequest> which) {
    return stage
        .world
        .network()
        .drop(flight -> flight.body() instanceof ClusterRequest request && which.test(request));
  }

  /** Retires a cluster that has gone dark for good, and abandons it. */
  void lose(String cluster, String heir) {
    stage.darken(cluster);
    stage.retire(heir, cluster, heir);
    stage.abandon(heir, cluster);
  }

  /** What `status` at that cluster says of it. */
  List<String> notesOn(String name) {
    return stage.await(stage.group.node(name).group().operator().status()).clusters().stream()
        .filter(cluster -> cluster.name().equals(name))
        .flatMap(cluster -> cluster.notes().stream())
        .toList();
  }

  /** The bodies that the cluster has set aside in a table's first shard, as its seats' holder. */
  List<String> statesAside(String cluster, int table) {
    PrimaryHandle primary = primary(cluster, new ShardId(table, 0));
    return primary.scan().next(1_000).stream()
        .filter(key -> Key.parse(key).kind() == Key.Kind.HOME)
        .filter(key -> headIn(primary.head(key)).hasSetAside())
        .map(key -> primary.body(key, Permit.WITHIN_STEP).toStringUtf8())
        .distinct()
        .toList();
  }

  PrimaryHandle primary(String cluster, ShardId shard) {
    return stage.group.hosts(cluster).stream()
        .flatMap(host -> Stream.ofNullable(host.get().loop().shards().primary(shard)))
        .findAny()
        .orElseThrow();
  }

  private static Head headIn(ByteString stored) {
    try {
      return Head.parseFrom(stored);
    } catch (InvalidProtocolBufferException unreadable) {
      throw new AssertionError(unreadable);
    }
  }

  static int shardOf(String key) {
    return Ids.shard(Ids.hash(key), SHARDS);
  }
}
