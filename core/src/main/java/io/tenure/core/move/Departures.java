package io.tenure.core.move;

import com.google.protobuf.ByteString;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Owners;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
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

  private final ConfigView configView;
  private final SeatRecords records;
  private final Grants grants;
  private final Owners owners;
  private final Waiters waiters;
  private final Arrivals arrivals;
  private final Salvage salvage;

  public Departures(
      ConfigView configView,
      SeatRecords records,
      Grants grants,
      Owners owners,
      Waiters waiters,
      Arrivals arrivals,
      Salvage salvage) {
    this.configView = configView;
    this.records = records;
    this.grants = grants;
    this.owners = owners;
    this.waiters = waiters;
    this.arrivals = arrivals;
    this.salvage = salvage;
  }

  public void serve(ClusterRpc rpc) {
    rpc.serve(ClusterRequest.KindCase.FETCH, this::fetch);
    rpc.serve(ClusterRequest.KindCase.SCOUT, this::scout);
    rpc.serve(ClusterRequest.KindCase.RECEIVED, this::received);
  }

  /**
   * A pointer led to a seat with no such generation. Only a deleted minted id is ever forgotten.
   */
  static Refusal nothingArrived(ConfigView configView, String id) {
    return configView.minted(id).isPresent() ? Refusals.notFound() : Refusals.onItsWay();
  }

  private Async<ClusterAnswer> fetch(ServedShard served, ClusterRequest request) {
    Fetch fetch = request.getFetch();
    return answer(served, request)
        .then(
            answer -> {
              if (answer.hasHead() || !fetch.hasClaim()) {
                return Async.of(answer);
              }
              if (salvage.applies(served, request)) {
                return salvage
                    .locate(served, request)
                    .then(found -> orAgain(found, served, request));
              }
              if (fetch.getCarrier() == 0) {
                return served.refuse(nothingArrived(configView, request.getId()));
              }
              return arrivals
                  .collect(served, request.getSubject(), request.getId(), fetch.getCarrier())
                  .then(collected -> orAgain(ClusterRpc.DONE, served, request));
            });
  }

  private Async<ClusterAnswer> scout(ServedShard served, ClusterRequest request) {
    return records.current(
        served,
        request,
        record ->
            record.head().getKind() == Head.Kind.HELD
                    && owners.of(record) == null
                    && record.body().size() <= MAX_SCOUTED_BYTES
                ? depart(record, request.getScout()).map(ClusterAnswer.Builder::build)
                : Async.of(ClusterRpc.DONE));
  }

  private Async<ClusterAnswer> orAgain(
      ClusterAnswer found, ServedShard served, ClusterRequest request) {
    return found.hasHead()
        ? Async.of(found)
        : answer(served, request)
            .then(
                answer ->
                    answer.hasHead()
                        ? Async.of(answer)
                        : served.refuse(nothingArrived(configView, request.getId())));
  }

  /** The answer has no head if this seat lacks the generation that the claimant was promised. */
  private Async<ClusterAnswer> answer(ServedShard served, ClusterRequest request) {
    return waiters.claim(
        served,
        request.getSubject(),
        request.getFetch().getClaim(),
        (ifOwned, waited) ->
            records
                .current(
                    served,
                    request.getSubject(),
                    request.getId(),
                    ifOwned,
                    record -> decide(record, request.getFetch(), ifOwned))
                .map(answer -> answer.setContended(waited).build()));
  }

  private Async<ClusterAnswer.Builder> decide(SeatRecord record, Fetch fetch, IfOwned ifOwned) {
    Head head = record.head();
    if (head.getGeneration() < fetch.getGeneration() || Salvage.mayBeLost(record)) {
      return record.confirm().map(confirmed -> ClusterAnswer.newBuilder());
    }
    if (head.getKind() == Head.Kind.MOVED) {
      return Async.of(pointer(record, fetch));
    }
    if (!fetch.hasClaim()) {
      return Async.of(ClusterAnswer.newBuilder());
    }
    if (head.getKind() != Head.Kind.HELD) {
      Refusal bar = grants.barToCreating(head, fetch.getClaim());
      return bar == null ? depart(record, fetch) : record.refuse(bar);
    }
    return owners.ifFree(record, ifOwned, () -> depart(record, fetch));
  }

  private Async<ClusterAnswer.Builder> depart(SeatRecord record, Fetch fetch) {
    if (configView.seat(fetch.getForSeat()).getRemovedVersion() != 0) {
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
    if (configView.minted(record.id()).isPresent()) {
      head.getTrailList().stream().filter(s -> s != fetch.getForSeat()).forEach(moved::addTrail);
      moved.addTrail(record.seat());
    }
    return record
        .changeHead(moved)
        .map(done -> pointer(record, fetch).setTakenOver(head.getOwned()));
  }

  private static ClusterAnswer.Builder pointer(SeatRecord record, Fetch fetch) {
    var answer = ClusterAnswer.newBuilder().setHead(record.head());
    return record.head().getMovedTo() == fetch.getForSeat()
        ? answer.setBody(record.body())
        : answer;
  }

  private Async<ClusterAnswer> received(ServedShard served, ClusterRequest request) {
    return records.current(
        served,
        request,
        record -> {
          Head head = record.head();
          if (head.getCarrying() == Head.Kind.NONE
              || head.getGeneration() > request.getReceived()) {
            return Async.of(ClusterRpc.DONE);
          }
          return record
              .change(
                  head.toBuilder().clearCarrying().clearVersion().clearTrail(), ByteString.EMPTY)
              .map(done -> ClusterRpc.DONE);
        });
  }
}
