package io.tenure.core.handover;

import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ShardsDrained;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts drained shards on the controller's leader, and announces a list once all are. Hosts repeat
 * their reports, so a new leader needs nothing from the last.
 */
public final class HandoverTally {
  private static final long FORGET_NANOS = Duration.ofMillis(100).toNanos();

  /** How often a long handover shows headway. Every host of the group hears of it. */
  static final long HEADWAY_NANOS = Duration.ofSeconds(20).toNanos();

  private final Messenger messenger;

  private final ConfigView configView;
  private final Coalesced headway;
  private final Map<Membership, Count> counts = new LinkedHashMap<>();

  /**
   * How far this cluster is with one superseded list.
   *
   * @param keeps what the list keeps, for people
   */
  public record Progress(String keeps, int shardsDone, int shards) {}

  /**
   * Sweeps from before a give-up are counted apart, so that an emptied shard cannot fill them up.
   */
  private record Membership(int table, int subject, int index, int member, boolean partial) {}

  private static final class Count {
    final BitSet shards = new BitSet();
    boolean coversEarlier;
    boolean announced;
  }

  public HandoverTally(Scheduler scheduler, Messenger messenger, ConfigView configView) {
    this.messenger = messenger;

    this.configView = configView;
    headway = new Coalesced(scheduler, HEADWAY_NANOS, this::showHeadway);
    messenger.on(ShardsDrained.class, Messenger.Scope.CLUSTER, (from, report) -> count(report));
    var forget =
        new Coalesced(
            scheduler, FORGET_NANOS, () -> counts.keySet().removeIf(list -> !isUnfinished(list)));
    configView.views().onListsChange(forget::request);
    configView.views().onLeaderChange(counts::clear);
  }

  /** Known to the controller's leader only. */
  public List<Progress> progress() {
    return counts.entrySet().stream()
        .map(
            entry ->
                new Progress(
                    describe(entry.getKey()),
                    entry.getValue().shards.cardinality(),
                    configView.view().shardCount()))
        .toList();
  }

  /** Says that these shards have been swept for each of the facts. */
  void report(List<Drained> facts, BitSet shards, boolean advancing) {
    Address leader = configView.view().leader();
    if (leader == null) {
      return;
    }
    var report = ShardsDrained.newBuilder().setAdvancing(advancing);
    shards.stream().forEach(report::addShards);
    report.setFact(facts.getFirst()).addAllMoreFacts(facts.subList(1, facts.size()));
    messenger.send(leader, report.build());
  }

  private void count(ShardsDrained report) {
    var shards = new BitSet();
    report.getShardsList().forEach(shards::set);
    var complete = new ArrayList<Drained>();
    count(report.getFact(), shards, complete);
    report.getMoreFactsList().forEach(fact -> count(fact, shards, complete));
    if (!complete.isEmpty()) {
      configView.control().announce(complete);
    }
    if (report.getAdvancing()) {
      headway.request();
    }
  }

  /** Only the directory has other keepers that go by it. */
  private void showHeadway() {
    if (counts.keySet().stream().anyMatch(list -> list.table() == ShardId.DIRECTORY)) {
      configView.control().announceHeadway();
    }
  }

  private void count(Drained fact, BitSet shards, List<Drained> complete) {
    var list =
        new Membership(
            fact.getTable(),
            fact.getSubject(),
            fact.getIndex(),
            fact.getMember(),
            fact.getPartial());
    if (fact.getVersion() > configView.version() || !isUnfinished(list)) {
      return;
    }
    Count count = counts.computeIfAbsent(list, _ -> new Count());
    count.shards.or(shards);
    count.coversEarlier |= fact.getCoversEarlier();
    if (!count.announced && count.shards.cardinality() == configView.view().shardCount()) {
      count.announced = true;
      complete.add(
          fact.toBuilder()
              .setCoversEarlier(count.coversEarlier)
              .setVersion(configView.version())
              .build());
    }
  }

  private boolean isUnfinished(Membership membership) {
    ListChain chain = configView.findChain(membership.table(), membership.subject());
    return chain != null
        && configView.unfinished(chain).stream()
            .map(KeeperList::getIndex)
            .anyMatch(index -> index == membership.index());
  }

  private String describe(Membership list) {
    return list.table() == 0
        ? "directory slot " + list.subject()
        : configView.objectClass(list.table()).getName()
            + " of "
            + configView.seat(list.subject()).getCluster();
  }
}
