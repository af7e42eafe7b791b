package io.tenure.core.move;

import com.google.protobuf.ByteString;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Owners;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Fetch;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.IfOwned;

/**
 * The holder's side of a move. It commits a pointer at the next generation, and keeps the state
 * under it until the receiver says that it has installed it. A move is never undone.
 */
public final class Departures {
  /** The claimant's own fetch may bring the state a second time, so a scout carries little. */
  private static final int MAX_SCOUTED_BYTES = 64 << 10;

  private final Atlas atlas;
  private final SeatRecords records;
  private final Grants grants;
  private final Owners owners;
  private final Waiters waiters;
  private final Arrivals arrivals;
  private final Salvage salvage;

  public Departures(
      Atlas atlas,
      SeatRecords records,
      Grants grants,
      Owners owners,
      Waiters waiters,
      Arrivals arrivals,
      Salvage salvage) {
    this.atlas = atlas;
    this.records = records;
    this.grants = grants;
    this.owners = owners;
    this.waiters = waiters;
    this.arrivals = arrivals;
    this.salvage = salvage;
  }

  public void serve(Courier courier) {
    courier.serve(Errand.KindCase.FETCH, this::fetch);
    courier.serve(Errand.KindCase.SCOUT, this::scout);
    courier.serve(Errand.KindCase.RECEIVED, this::received);
  }

  /**
   * A pointer led to a seat with no such generation. Only a deleted minted id is ever forgotten.
   */
  static Refusal nothingArrived(Atlas atlas, String id) {
    return atlas.minted(id).isPresent() ? Refusals.notFound() : Refusals.onItsWay();
  }

  private Async<ErrandAnswer> fetch(Desk desk, Errand errand) {
    Fetch fetch = errand.getFetch();
    return answer(desk, errand)
        .then(
            answer -> {
              if (answer.hasHead() || !fetch.hasClaim()) {
                return Async.of(answer);
              }
              if (salvage.applies(desk, errand)) {
                return salvage.locate(desk, errand).then(found -> orAgain(found, desk, errand));
              }
              if (fetch.getCarrier() == 0) {
                return desk.refuse(nothingArrived(atlas, errand.getId()));
              }
              return arrivals
                  .collect(desk, errand.getSubject(), errand.getId(), fetch.getCarrier())
                  .then(collected -> orAgain(Courier.DONE, desk, errand));
            });
  }

  private Async<ErrandAnswer> scout(Desk desk, Errand errand) {
    return records.current(
        desk,
        errand,
        record ->
            record.head().getKind() == Head.Kind.HELD
                    && owners.of(record) == null
                    && record.body().size() <= MAX_SCOUTED_BYTES
                ? depart(record, errand.getScout()).map(ErrandAnswer.Builder::build)
                : Async.of(Courier.DONE));
  }

  private Async<ErrandAnswer> orAgain(ErrandAnswer found, Desk desk, Errand errand) {
    return found.hasHead()
        ? Async.of(found)
        : answer(desk, errand)
            .then(
                answer ->
                    answer.hasHead()
                        ? Async.of(answer)
                        : desk.refuse(nothingArrived(atlas, errand.getId())));
  }

  /** The answer has no head if this seat lacks the generation that the claimant was promised. */
  private Async<ErrandAnswer> answer(Desk desk, Errand errand) {
    return waiters.claim(
        desk,
        errand.getSubject(),
        errand.getFetch().getClaim(),
        (ifOwned, waited) ->
            records
                .current(
                    desk,
                    errand.getSubject(),
                    errand.getId(),
                    ifOwned,
                    record -> decide(record, errand.getFetch(), ifOwned))
                .map(answer -> answer.setContended(waited).build()));
  }

  private Async<ErrandAnswer.Builder> decide(SeatRecord record, Fetch fetch, IfOwned ifOwned) {
    Head head = record.head();
    if (head.getGeneration() < fetch.getGeneration() || Salvage.mayBeLost(record)) {
      return record.confirm().map(confirmed -> ErrandAnswer.newBuilder());
    }
    if (head.getKind() == Head.Kind.MOVED) {
      return Async.of(pointer(record, fetch));
    }
    if (!fetch.hasClaim()) {
      return Async.of(ErrandAnswer.newBuilder());
    }
    if (head.getKind() != Head.Kind.HELD) {
      Refusal bar = grants.barToCreating(head, fetch.getClaim());
      return bar == null ? depart(record, fetch) : record.refuse(bar);
    }
    return owners.ifFree(record, ifOwned, () -> depart(record, fetch));
  }

  private Async<ErrandAnswer.Builder> depart(SeatRecord record, Fetch fetch) {
    if (atlas.seat(fetch.getForSeat()).getRemovedVersion() != 0) {
      throw Refusals.unavailable("the claimant's cluster has been retired");
    }
    grants.rememberLast(record);
    Head head = record.head();
    var moved =
        Head.newBuilder()
            .setKind(Head.Kind.MOVED)
            .setGeneration(head.getGeneration() + 1)
            .setMovedTo(fetch.getForSeat())
            .setCarrying(head.getKind() == Head.Kind.HELD ? Head.Kind.HELD : Head.Kind.DELETED)
            .setVersion(head.getVersion())
            .setLost(head.getLost());
    if (atlas.minted(record.id()).isPresent()) {
      head.getTrailList().stream().filter(s -> s != fetch.getForSeat()).forEach(moved::addTrail);
      moved.addTrail(record.seat());
    }
    return record
        .changeHead(moved)
        .map(done -> pointer(record, fetch).setTakenOver(head.getOwned()));
  }

  private static ErrandAnswer.Builder pointer(SeatRecord record, Fetch fetch) {
    var answer = ErrandAnswer.newBuilder().setHead(record.head());
    return record.head().getMovedTo() == fetch.getForSeat()
        ? answer.setBody(record.body())
        : answer;
  }

  private Async<ErrandAnswer> received(Desk desk, Errand errand) {
    return records.current(
        desk,
        errand,
        record -> {
          Head head = record.head();
          if (head.getCarrying() == Head.Kind.NONE || head.getGeneration() > errand.getReceived()) {
            return Async.of(Courier.DONE);
          }
          return record
              .change(
                  head.toBuilder().clearCarrying().clearVersion().clearTrail(), ByteString.EMPTY)
              .map(done -> Courier.DONE);
        });
  }
}
