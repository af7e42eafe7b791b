package io.tenure.core.move;

import io.tenure.core.ownership.Owners;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.IfOwned;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks every seat what it has on a name, for when the trail of pointers is broken. */
public final class Survey {
  private static final Comparator<Head> LATEST =
      Comparator.comparingLong(Head::getGeneration)
          .thenComparing(head -> head.getKind() != Head.Kind.MOVED);

  private final Atlas atlas;
  private final Courier courier;
  private final Owners owners;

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

  public Survey(Atlas atlas, Courier courier, SeatRecords records, Owners owners) {
    this.atlas = atlas;
    this.courier = courier;
    this.owners = owners;
    courier.serve(
        Errand.KindCase.PEEK,
        (desk, errand) ->
            records.current(desk, errand.getSubject(), errand.getId(), IfOwned.FAIL, this::peek));
  }

  public Async<Sightings> ask(int table, String id) {
    return Async.all(atlas.chains(table).stream().map(c -> ask(table, c.getSubject(), id)).toList())
        .map(Sightings::new);
  }

  private Async<Sighting> ask(int table, int seat, String id) {
    return courier
        .askHolder(Courier.errand(table, seat, id).setPeek(Empty.getDefaultInstance()))
        .handle(
            answer -> Async.of(new Sighting(seat, answer, null)),
            refusal -> Async.of(new Sighting(seat, Courier.DONE, refusal)));
  }

  private Async<ErrandAnswer> peek(SeatRecord record) {
    Sessions.Session owner = owners.of(record);
    var answer =
        ErrandAnswer.newBuilder()
            .setHead(record.head().toBuilder().setOwned(owner != null))
            .setOwnerLabel(owner == null ? "" : owner.label())
            .setVersion(atlas.version())
            .build();
    return record.desk().confirm().map(confirmed -> answer);
  }
}
