package io.tenure.core.handover;

import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Loss;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.FinishedMark;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.ListChain;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Duties of one table that this host took up together. They are swept together and reported in one
 * message, so that a cluster with a thousand inherited seats is retired like one with a single
 * seat.
 */
final class Cohort {
  /** What a cohort's duties share. */
  record Kind(int table, int member, List<Integer> readFrom, boolean partial) {
    static Kind of(Duty duty) {
      return new Kind(duty.table(), duty.member(), duty.readFrom(), duty.partial());
    }
  }

  private final Kind kind;
  private final Int2ObjectLinkedOpenHashMap<List<Duty>> bySubject =
      new Int2ObjectLinkedOpenHashMap<>();
  private final List<Duty> withOwners = new ArrayList<>(0);
  private final BitSet swept = new BitSet();

  /** The highest of the swept shards' marks, for each duty to a class. */
  private final Map<Duty, FinishedMark> marks = new HashMap<>();

  Cohort(Kind kind) {
    this.kind = kind;
  }

  /** The duty that passes a record on; null if none does. A chain's newest covers its others. */
  static @Nullable Duty covering(List<Cohort> cohorts, Key key) {
    Duty newest = null;
    for (Cohort cohort : cohorts) {
      for (Duty duty : cohort.bySubject.getOrDefault(key.subject(), List.of())) {
        if (duty.covers(key) && (newest == null || duty.index() > newest.index())) {
          newest = duty;
        }
      }
    }
    return newest;
  }

  boolean covers(Key key) {
    return covering(List.of(this), key) != null;
  }

  void add(Duty duty) {
    bySubject.computeIfAbsent(duty.subject(), _ -> new ArrayList<>(1)).add(duty);
    // Only a seat's first holder grants.
    if (duty.role() == Duty.Role.BEQUEATH && duty.holderSince() == 0) {
      withOwners.add(duty);
    }
  }

  int table() {
    return kind.table();
  }

  List<Integer> readFrom() {
    return kind.readFrom();
  }

  /** The duties whose records may still be owned here. */
  List<Duty> withOwners() {
    return withOwners;
  }

  /** Drops the duties that have ended. */
  void retain(Set<Duty> standing) {
    bySubject.values().forEach(duties -> duties.retainAll(standing));
    bySubject.values().removeIf(List::isEmpty);
    withOwners.retainAll(standing);
  }

  boolean isEmpty() {
    return bySubject.isEmpty();
  }

  List<Duty> duties() {
    return bySubject.values().stream().flatMap(List::stream).toList();
  }

  /**
   * Whether the shard has yet to be swept. One that was given up counts only in a partial sweep.
   */
  boolean awaits(ConfigView configView, ShardId shard) {
    return !isEmpty()
        && !swept.get(shard.index())
        && (kind.partial() || !isGivenUp(configView, shard));
  }

  /** False of a shard that was given up, unless it is a class's and has kept its other records. */
  boolean passesOn(ConfigView configView, ShardId shard) {
    Loss loss = loss(configView, shard);
    return loss == Loss.NOTHING || (loss == Loss.RECORD && kind.table() != ShardId.DIRECTORY);
  }

  boolean isGivenUp(ConfigView configView, ShardId shard) {
    return loss(configView, shard).isWrittenOff();
  }

  private Loss loss(ConfigView configView, ShardId shard) {
    return configView
        .losses()
        .gone()
        .gaveUp(kind.member(), kind.table(), Part.shard(shard.index()));
  }

  void noteSwept(ServedShard served) {
    swept.set(served.index());
    for (Duty duty : duties()) {
      if (duty.table() != ShardId.DIRECTORY) {
        marks.merge(
            duty,
            FinishedMark.of(served.mark(ServedShard.seatMark(duty.subject()))),
            FinishedMark::and);
      }
    }
  }

  BitSet swept() {
    return swept;
  }

  /** What will be true once every shard of the cluster has been swept. */
  List<Drained> facts(ConfigView configView) {
    return duties().stream()
        .filter(duty -> !mustOutlastEarlier(configView, duty))
        .map(
            duty ->
                Drained.newBuilder()
                    .setTable(duty.table())
                    .setSubject(duty.subject())
                    .setIndex(duty.index())
                    .setMember(duty.member())
                    .setPartial(duty.partial())
                    .setCoversEarlier(coversEarlier(duty))
                    .setVersion(configView.version())
                    .build())
        .toList();
  }

  /**
   * Once this list has gone, an heir must not find what its shards have forgotten in an earlier
   * one.
   */
  private boolean coversEarlier(Duty duty) {
    FinishedMark mark = marks.get(duty);
    return duty.role() == Duty.Role.SHIP || (mark != null && mark.below() >= duty.index());
  }

  /**
   * A standby's mark that may be false can neither finish an earlier list, nor go before it does. A
   * holder's can: its sweep meets the records of all its lists.
   */
  private boolean mustOutlastEarlier(ConfigView configView, Duty duty) {
    FinishedMark mark = marks.get(duty);
    ListChain chain = configView.chain(duty.table(), duty.subject());
    return duty.role() == Duty.Role.STAND_IN
        && mark != null
        && configView.unfinished(chain).stream()
            .filter(list -> list.getIndex() < duty.index() && !list.getAbandoned())
            .anyMatch(list -> mark.onlyClaims(chain, list));
  }
}
