package io.tenure.core.record;

import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LossRule;
import io.tenure.core.wire.LostEntryRange;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Describes the lost ids of which no record may be left, so that a backup can carry them. */
public final class LossRules {
  private static final long HASH_END = 1L << 32;

  private final ConfigView configView;
  private final Configuration configuration;
  private final int table;

  private LossRules(ConfigView configView, int table) {
    this.configView = configView;
    this.table = table;
    configuration = configView.group().configuration();
  }

  /** Covers the ids that are {@link Losses#isLostUnlessRecorded}. */
  public static List<LossRule> of(ConfigView configView, int table) {
    var rules = new LossRules(configView, table);
    return Stream.concat(
            Stream.concat(rules.ofMints(), rules.ofNames())
                .map(
                    rule ->
                        rule.toBuilder()
                            .setTable(table)
                            .setGroup((int) rules.configuration.getGroup())
                            .build()),
            rules.configuration.getLossRulesList().stream()
                .filter(rule -> rule.getTable() == table))
        .toList();
  }

  /** Whether any of the rules covers the id, which is not a name if this group minted it. */
  public static boolean cover(ConfigView configView, List<LossRule> all, int table, String id) {
    for (LossRule rule : all) {
      if (rule.getTable() == table
          && covers(rule, id)
          && !(rule.hasEntries() && configView.minted(id).isPresent())) {
        return true;
      }
    }
    return false;
  }

  public static boolean covers(LossRule rule, String id) {
    return within(rule.getBoundsList(), Ids.hash(id))
        && Ids.minted(rule.getGroup(), id)
            .map(minted -> rule.getSeatsList().contains(Ids.seatOf(minted.session())))
            .orElseGet(() -> rule.hasEntries() && hasEntryOf(rule.getEntries(), id));
  }

  private static boolean hasEntryOf(LostEntryRange range, String id) {
    long hash = Ids.hash(Key.inDirectory(range.getTable(), id));
    return range.getSlotsList().contains(ConfigView.slot(hash, range.getSlotCount()))
        && within(range.getBoundsList(), hash);
  }

  private static boolean within(List<Long> bounds, long hash) {
    int found = Collections.binarySearch(bounds, hash);
    int boundsPassed = found < 0 ? -found - 1 : found + 1;
    return boundsPassed % 2 == 1;
  }

  private Stream<LossRule> ofMints() {
    var byBounds = new LinkedHashMap<List<Long>, LossRule.Builder>();
    for (ListChain chain : configView.chains(table)) {
      int seat = chain.getSubject();
      List<Long> bounds =
          bounds(table, hash -> configView.losses().mayHaveTaken(table, seat, hash));
      if (!bounds.isEmpty()) {
        byBounds
            .computeIfAbsent(bounds, _ -> LossRule.newBuilder().addAllBounds(bounds))
            .addSeats(seat);
      }
    }
    return byBounds.values().stream().map(LossRule.Builder::build);
  }

  private Stream<LossRule> ofNames() {
    var rules = new LinkedHashSet<LossRule>();
    for (ListChain chain : configView.chains(table)) {
      int seat = chain.getSubject();
      List<Long> bounds = bounds(table, hash -> configView.losses().wroteOff(table, seat, hash));
      if (!bounds.isEmpty()) {
        entriesLostAfter(configView.seat(seat).getJoinedVersion())
            .map(range -> LossRule.newBuilder().addAllBounds(bounds).setEntries(range).build())
            .forEach(rules::add);
      }
    }
    return rules.stream();
  }

  private Stream<LostEntryRange> entriesLostAfter(long version) {
    var byBounds = new LinkedHashMap<List<Long>, LostEntryRange.Builder>();
    List<ListChain> slots = configView.chains(ShardId.DIRECTORY);
    for (ListChain chain : slots) {
      int slot = chain.getSubject();
      List<Long> bounds =
          bounds(ShardId.DIRECTORY, hash -> configView.losses().entryLostIn(slot, hash) > version);
      if (!bounds.isEmpty()) {
        byBounds
            .computeIfAbsent(bounds, _ -> LostEntryRange.newBuilder().addAllBounds(bounds))
            .addSlots(slot);
      }
    }
    return byBounds.values().stream()
        .map(range -> range.setTable(table).setSlotCount(slots.size()).build());
  }

  /** The ranges that pass a test, whose answer changes only at the edge of a lost shard. */
  private List<Long> bounds(int ofTable, LongPredicate test) {
    var edges = new TreeSet<>(List.of(0L, HASH_END));
    for (ShardLoss loss : configuration.getLossesList()) {
      loss.getTablesList().stream()
          .filter(lost -> lost.getTable() == ofTable)
          .flatMap(lost -> lost.getIndexesList().stream())
          .flatMap(index -> Stream.of(index, index + 1))
          .forEach(index -> edges.add(Math.ceilDiv(index * HASH_END, loss.getShardCount())));
    }
    var bounds = new ArrayList<Long>();
    for (long edge : edges) {
      if ((edge < HASH_END && test.test(edge)) == (bounds.size() % 2 == 0)) {
        bounds.add(edge);
      }
    }
    return bounds;
  }
}
