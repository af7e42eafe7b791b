package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Owners;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.HostNote;
import io.tenure.core.wire.Peek;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Asks every seat what it has on a name, for when the trail of pointers is broken. */
public final class Survey {
  private static final Comparator<Head> LATEST =
      Comparator.comparingLong(Head::getGeneration)
          .thenComparing(head -> head.getKind() != Head.Kind.MOVED);

  private static final long FRESH_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MAX_REMEMBERED = 50_000;

  private final Atlas atlas;
  private final Courier courier;
  private final Owners owners;
  private final Function<ShardId, Async<List<HostNote>>> placement;

  private final Allowance allowance = new Allowance();

  /** The names whose searches have just failed, the earliest first. */
  private final LinkedHashMap<String, DeadEnd> deadEnds = new LinkedHashMap<>();

  private record DeadEnd(Lead lead, long atNanos) {}

  /** One seat's answer, or why there is none. */
  public record Sighting(int seat, ErrandAnswer answer, @Nullable Refusal refusal) {
    public Head head() {
      return answer.getHead();
    }
  }

  /** Every seat's answer. */
  public record Sightings(List<Sighting> all) {
    /** The record with the highest generation, the object itself beating a pointer to it. */
    public Optional<Sighting> latest() {
      return all.stream()
          .filter(sighting -> sighting.head().getKind() != Head.Kind.NONE)
          .max(Comparator.comparing(Sighting::head, LATEST));
    }

    Lead lead() {
      return latest().map(s -> Lead.from(s.seat(), s.head())).orElse(Lead.firstHome(0));
    }
  }

  /**
   * @param placement says where a shard's replicas are, and why
   */
  public Survey(
      Atlas atlas,
      Courier courier,
      SeatRecords records,
      Owners owners,
      Function<ShardId, Async<List<HostNote>>> placement) {
    this.atlas = atlas;
    this.courier = courier;
    this.owners = owners;
    this.placement = placement;
    courier.serve(
        Errand.KindCase.PEEK,
        (desk, errand) ->
            records.current(desk, errand, record -> answer(record, errand.getPeek())));
  }

  public Async<Sightings> ask(int table, String id, Peek peek) {
    return ask(table, id, peek, _ -> true);
  }

  Async<Sightings> ask(int table, String id) {
    return ask(table, id, Peek.getDefaultInstance());
  }

  /** The best lead that any seat has, but for the one that is known not to answer. */
  Async<Lead> findWayRound(int table, String id, int blocked) {
    Peek glance = Peek.newBuilder().setGlance(true).build();
    return ask(table, id, glance, seat -> seat != blocked).map(Sightings::lead);
  }

  void earn() {
    allowance.earn();
  }

  /** Whether to ask the seats although the directory has been heard. Not in a rush. */
  boolean canAfford(int table) {
    return allowance.trySpend(atlas.chains(table).size());
  }

  void noteDeadEnd(int table, String id, Lead lead, long nowNanos) {
    deadEnds.putLast(Directory.name(table, id), new DeadEnd(lead, nowNanos));
    while (deadEnds.size() > MAX_REMEMBERED
        || nowNanos - deadEnds.firstEntry().getValue().atNanos() > FRESH_NANOS) {
      deadEnds.pollFirstEntry();
    }
  }

  /** Where a search for the name has just failed, with no way round; null if none has. */
  @Nullable Lead deadEnd(int table, String id, long nowNanos) {
    DeadEnd last = deadEnds.get(Directory.name(table, id));
    return last != null && nowNanos - last.atNanos() <= FRESH_NANOS ? last.lead() : null;
  }

  private Async<Sightings> ask(int table, String id, Peek peek, IntPredicate seats) {
    return Async.all(
            atlas.chains(table).stream()
                .filter(chain -> seats.test(chain.getSubject()))
                .map(chain -> ask(Courier.errand(table, chain.getSubject(), id).setPeek(peek)))
                .toList())
        .map(Sightings::new);
  }

  private Async<Sighting> ask(Errand.Builder errand) {
    int seat = errand.getSubject();
    return courier
        .askHolder(errand)
        .handle(
            answer -> Async.of(new Sighting(seat, answer, null)),
            refusal -> Async.of(new Sighting(seat, Courier.DONE, refusal)));
  }

  private Async<ErrandAnswer> answer(SeatRecord record, Peek peek) {
    Sessions.Session owner = owners.of(record);
    var answer =
        ErrandAnswer.newBuilder()
            .setHead(record.head().toBuilder().setOwned(owner != null))
            .setOwnerLabel(owner == null ? "" : owner.label())
            .setVersion(atlas.version());
    if (peek.getState()) {
      answer.setBody(record.body());
    }
    Async<List<HostNote>> notes =
        peek.getPlacement() && record.head().getKind() == Head.Kind.HELD
            ? placement.apply(record.desk().primary().shard())
            : Async.of(List.of());
    return (peek.getGlance() ? Async.DONE : record.desk().confirm())
        .then(confirmed -> notes)
        .map(all -> answer.addAllPlacement(all).build());
  }
}
