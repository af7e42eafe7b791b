package io.tenure.core.record;

import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Loss;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LossRule;
import io.tenure.core.wire.LostEntryRange;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardLoss;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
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
            rules
                .ofSeats()
                .map(
                    rule ->
                        rule.setTable(table)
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
            .orElseGet(() -> rule.hasEntries() && hasEntryOf(rule.getEntries(), id))
        && (rule.getDigestsCount() == 0
            || rule.getSeatsList().stream().anyMatch(seat -> hasDigestOf(rule, seat, id)));
  }

  private static boolean hasDigestOf(LossRule rule, int seat, String id) {
    MissingRecord.KeyTest keys = MissingRecord.keysOf(seat, id);
    long kinds =
        Stream.of(Key.Kind.HOME, Key.Kind.COPY)
            .map(kind -> keys.upTo(kind, rule.getLastList()))
            .filter(isOfIt -> rule.getDigestsList().stream().anyMatch(isOfIt))
            .count();
    return kinds >= (rule.getNeedsBoth() ? 2 : 1);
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

  /** For each seat's minted ids, and for the names that have lost their entries too. */
  private Stream<LossRule.Builder> ofSeats() {
    // One number for all seats, so that they can share their rules.
    int lastList =
        configView.chains(table).stream()
            .mapToInt(chain -> ConfigView.current(chain).getIndex())
            .max()
            .orElse(0);
    var shared = new LinkedHashMap<LossRule, LossRule.Builder>();
    for (ListChain chain : configView.chains(table)) {
      int seat = chain.getSubject();
      List<LossRule> lost = lostAt(chain, lastList);
      List<LostEntryRange> entries =
          lost.isEmpty()
              ? List.of()
              : entriesLostAfter(configView.seat(seat).getJoinedVersion()).toList();
      for (LossRule mints : lost) {
        Stream<LossRule> names =
            entries.stream().map(range -> mints.toBuilder().setEntries(range).build());
        Stream.concat(Stream.of(mints), names)
            .forEach(rule -> shared.computeIfAbsent(rule, LossRule::toBuilder).addSeats(seat));
      }
    }
    return shared.values().stream();
  }

  /** The ranges that the seat may have lost whole, and then each give-up's damaged records. */
  private List<LossRule> lostAt(ListChain chain, int lastList) {
    List<Long> whole = bounds(table, hash -> isLost(chain, hash));
    LongPredicate byOne =
        hash -> isLost(chain, hash, Key.Kind.HOME) || isLost(chain, hash, Key.Kind.COPY);
    List<Long> inPart = bounds(table, hash -> !within(whole, hash) && byOne.test(hash));
    LongPredicate byTwo = hash -> isLost(chain, hash, Key.Kind.HOME, Key.Kind.COPY);
    LossRule.Builder ofBoth =
        LossRule.newBuilder()
            .addAllBounds(bounds(table, byTwo.and(byOne.negate())))
            .setLastList(lastList)
            .setNeedsBoth(true);
    var rules = new ArrayList<>(List.of(LossRule.newBuilder().addAllBounds(whole).build()));
    long joinedIn = configView.seat(chain.getSubject()).getJoinedVersion();
    for (ShardLoss loss : configuration.getLossesList()) {
      for (LostShards lost : loss.getTablesList()) {
        if (lost.getTable() == table && loss.getVersion() > joinedIn) {
          List<Ruin> digests =
              lost.getRuinedList().stream()
                  .flatMap(each -> each.getDigestsList().stream())
                  .toList();
          ofBoth.addAllDigests(digests);
          LongPredicate covered =
              hash -> !digests.isEmpty() && within(inPart, hash) && Gone.covers(loss, lost, hash);
          rules.add(
              LossRule.newBuilder()
                  .addAllBounds(bounds(table, covered))
                  .addAllDigests(digests)
                  .setLastList(lastList)
                  .build());
        }
      }
    }
    rules.add(ofBoth.build());
    rules.removeIf(rule -> rule.getBoundsCount() == 0);
    return rules;
  }

  /** For an id of that hash whose records of those kinds were damaged. */
  private boolean isLost(ListChain chain, long hash, Key.Kind... damaged) {
    MissingRecord.KeyTest keys = (_, kind, _) -> List.of(damaged).contains(kind);
    return new MissingRecord(configuration, chain, hash, keys).atSeat() != Loss.NOTHING;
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
