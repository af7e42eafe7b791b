package io.tenure.sim.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.Node;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.ReplicaObserver;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.ReplicaMeta;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.world.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks, whenever a host throws away a copy of a shard, that the complete copies which remain meet
 * the class's rules. It goes by the stores and the machines' true racks, and not by what the shard
 * map calls complete or settled.
 *
 * <p>A copy that a fault has destroyed still counts, since the other hosts need not know of that.
 */
final class DropWatch {
  private static final String ONE_PER_RACK = "at most 1 per rack";

  private record Shard(String cluster, long id) {}

  private final SimGroup group;

  /** The latest term in which each host has had a copy with no gaps. */
  private final Map<Shard, Map<Machine<Node>, Long>> completeIn = new HashMap<>();

  DropWatch(SimGroup group) {
    this.group = group;
  }

  void watch(Machine<Node> host, Node node) {
    node.loops().forEach(loop -> watch(host, node, loop.store()));
  }

  private void watch(Machine<Node> host, Node node, LogStore store) {
    store.observe(
        new ReplicaObserver() {
          @Override
          public void metaChanged(Store.Replica copy) {
            ReplicaMeta meta = parse(copy.meta());
            if (meta.getGapsCount() == 0) {
              holders(host, copy).merge(host, meta.getTerm(), Math::max);
            }
          }

          @Override
          public void discarding(Store.Replica copy, long through) {
            // What such a disk throws away is not the copy that the others count on.
            if (!host.disk().tampered()) {
              holders(host, copy).remove(host);
              check(host, node, copy, termAt(parse(copy.meta()), through));
            }
          }
        });
  }

  private void check(Machine<Node> host, Node node, Store.Replica copy, long term) {
    ShardId shard = ShardId.unpack(copy.id());
    List<ObjectClass> forms =
        group.configurations().decided().stream()
            .flatMap(configuration -> configuration.getClassesList().stream())
            .filter(form -> form.getTable() == shard.table())
            .toList();
    if (forms.isEmpty() || copy.records() == 0 || goesOnAfterALoss(node, shard)) {
      return;
    }
    group.world().count("dropped_copy_checked");
    List<Machine<Node>> left =
        holders(host, copy).entrySet().stream()
            .filter(holder -> holder.getValue() >= term)
            .map(Map.Entry::getKey)
            .toList();
    // A host may act under any form that the class has had, so the laxest counts.
    int replicas = forms.stream().mapToInt(ObjectClass::getReplicas).min().orElseThrow();
    boolean apart = forms.stream().allMatch(form -> form.getRulesList().contains(ONE_PER_RACK));
    long racks = left.stream().map(each -> group.tags(each).get("rack")).distinct().count();
    if ((apart ? racks : left.size()) < replicas) {
      throw new BrokenInvariant(
          "DROPPED_ONLY_ONCE_REPLACED",
          "%s drops its copy of shard %s from term %d. %d must remain, and only these do, in %d racks: %s"
              .formatted(
                  host,
                  shard,
                  term,
                  replicas,
                  racks,
                  left.stream().map(Machine::toString).sorted().toList()));
    }
  }

  /** The latest term whose writes the copy may have, up to that position. */
  private static long termAt(ReplicaMeta meta, long position) {
    return meta.getHistoryList().stream()
        .filter(span -> span.getFirst() <= position)
        .mapToLong(span -> Math.min(span.getTerm(), meta.getTerm()))
        .max()
        .orElse(0);
  }

  /**
   * After a rebuild or a give-up the shard may do without changes that this copy has. A member must
   * then start again, on the operator's word.
   */
  private static boolean goesOnAfterALoss(Node node, ShardId shard) {
    ShardState state = node.shards().map().state(shard);
    return state != null
        && state.getGivenUpIn() > 0
        && state.getPlacement().getHostsList().contains(node.ports().self().name());
  }

  private Map<Machine<Node>, Long> holders(Machine<Node> host, Store.Replica copy) {
    return completeIn.computeIfAbsent(new Shard(host.cluster(), copy.id()), _ -> new HashMap<>());
  }

  private static ReplicaMeta parse(ByteString meta) {
    try {
      return ReplicaMeta.parseFrom(meta);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
