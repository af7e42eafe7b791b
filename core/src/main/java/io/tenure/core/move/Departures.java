package io.tenure.core.move;

import com.google.protobuf.ByteString;
import io.tenure.core.ownership.Announcements;
import io.tenure.core.ownership.Claimant;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Owners;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Fetch;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import java.util.function.Supplier;

/**
 * The holder's side of a move. It commits a pointer at the next generation, and keeps the state
 * under it until the receiver says that it has installed it. A move is never undone.
 *
 * <p>So an object goes only in answer to a call that has just come. A claim that has stood in line
 * is told to ask again, which shows that its claimant is still there.
 */
public final class Departures {
  /** The claimant's own fetch may bring the state a second time, so a scout carries little. */
  private static final int MAX_SCOUTED_BYTES = 64 << 10;

  private static final ClusterAnswer ASK_AGAIN =
      ClusterAnswer.newBuilder().setAskAgain(true).build();

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Grants grants;
  private final Owners owners;
  private final Waiters waiters;
  private final Arrivals arrivals;
  private final Salvage salvage;
  private final Announcements announcements;

  public Departures(
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Grants grants,
      Owners owners,
      Waiters waiters,
      Arrivals arrivals,
      Salvage salvage,
      Announcements announcements) {
    this.announcements = announcements;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.grants = grants;
    this.owners = owners;
    this.waiters = waiters;
    this.arrivals = arrivals;
    this.salvage = salvage;
  }

  public void serve() {
    rpc.serve(
        ClusterRequest.KindCase.FETCH,
        (served, request) -> fetch(served, request, EraFence.of(configView, request)));
    rpc.serve(ClusterRequest.KindCase.SCOUT, this::scout);
    rpc.serve(ClusterRequest.KindCase.RECEIVED, this::received);
  }

  /**
   * A pointer led to a seat with no such generation. Only a deleted minted id is ever forgotten.
   */
  static Refusal nothingArrived(ConfigView configView, String id) {
    return configView.minted(id).isPresent() ? Refusals.notFound() : Refusals.onItsWay();
  }

  private Async<ClusterAnswer> fetch(ServedShard served, ClusterRequest request, EraFence fence) {
    Fetch fetch = request.getFetch();
    return answer(served, request, fence)
        .then(
            answer -> {
              if (leadsOnHere(served, fetch, answer.getHead())) {
                return fetchOnward(served, request, fence, answer.getHead());
              }
              if (settles(answer) || !fetch.hasClaim()) {
                return Async.of(answer);
              }
              if (salvage.applies(served, request)) {
                return salvage
                    .locate(served, request)
                    .then(found -> orAgain(found, served, request, fence));
              }
              if (fetch.getCarrier() == 0) {
                return served.refuse(nothingArrived(configView, request.getId()));
              }
              return arrivals
                  .collect(served, request.getSubject(), request.getId(), fetch.getCarrier())
                  .then(collected -> orAgain(ClusterRpc.DONE, served, request, fence));
            });
  }

  private static boolean settles(ClusterAnswer answer) {
    return answer.hasHead() || answer.getAskAgain();
  }

  /** A move between two seats of one cluster raises no hint, so the way on is followed here. */
  private boolean leadsOnHere(ServedShard served, Fetch fetch, Head head) {
    return fetch.getFromAnySeat()
        && head.getKind() == Head.Kind.MOVED
        && head.getMovedTo() != fetch.getForSeat()
        && head.getGeneration() > fetch.getGeneration()
        && arrivals.holds(served.table(), head.getMovedTo());
  }

  private Async<ClusterAnswer> fetchOnward(
      ServedShard served, ClusterRequest request, EraFence fence, Head pointer) {
    Lead next = Lead.from(request.getSubject(), pointer);
    ClusterRequest.Builder onward = request.toBuilder().setSubject(next.seat());
    onward.getFetchBuilder().setGeneration(next.generation()).setCarrier(next.carrier());
    return fetch(served, onward.build(), fence)
        .map(
            answer ->
                answer.getSeat() != 0 ? answer : answer.toBuilder().setSeat(next.seat()).build());
  }

  private Async<ClusterAnswer> scout(ServedShard served, ClusterRequest request) {
    var fence = EraFence.of(configView, request);
    return records.enter(
        served,
        request,
        Access.CURRENT,
        record -> {
          if (record.head().getKind() != Head.Kind.HELD
              || owners.of(record) != null
              || waiters.hasClaimant(served, record.seat(), record.id())
              || record.bodyBytes() > MAX_SCOUTED_BYTES) {
            return Async.of(ClusterRpc.DONE);
          }
          records.countersign(record, ErrorCode.UNAVAILABLE);
          return depart(record, request.getScout(), fence);
        });
  }

  private Async<ClusterAnswer> orAgain(
      ClusterAnswer found, ServedShard served, ClusterRequest request, EraFence fence) {
    return found.hasHead()
        ? Async.of(found)
        : answer(served, request, fence)
            .then(
                answer ->
                    settles(answer)
                        ? Async.of(answer)
                        : served.refuse(nothingArrived(configView, request.getId())));
  }

  /** The answer has no head if this seat lacks the generation that the claimant was promised. */
  private Async<ClusterAnswer> answer(ServedShard served, ClusterRequest request, EraFence fence) {
    Fetch fetch = request.getFetch();
    return waiters.claim(
        served,
        request.getSubject(),
        fetch.getClaim(),
        (ifOwned, waited) -> {
          fence.check();
          // An older host cannot be told to ask again.
          boolean mayGo = !waited || !fetch.getAsksAgain();
          return records
              .enter(
                  served,
                  request,
                  new Access.Current(
                      Claimant.of(fetch.getClaim()).toWire(ifOwned),
                      head -> mayGo ? straightOn(head, served, request, fence) : head,
                      fence),
                  record -> decide(record, fetch, fence, ifOwned, mayGo))
              .map(
                  answer ->
                      answer.getAskAgain()
                          ? answer
                          : answer.toBuilder().setContended(waited).build());
        },
        fetch.getAsksAgain() ? ASK_AGAIN : null);
  }

  /** A claimed object that is only now inherited has no owner, and is committed as having left. */
  private Head straightOn(
      Head inherited, ServedShard served, ClusterRequest request, EraFence fence) {
    Fetch fetch = request.getFetch();
    fence.check();
    return fetch.hasClaim()
            && inherited.getKind() == Head.Kind.HELD
            && inherited.getGeneration() >= fetch.getGeneration()
            && isThere(fetch.getForSeat())
            && waiters.isTurnOf(served, request.getSubject(), fetch.getClaim())
        ? pointerFor(inherited, request.getSubject(), request.getId(), fetch).build()
        : inherited;
  }

  private Async<ClusterAnswer> decide(
      SeatRecord record, Fetch fetch, EraFence fence, IfOwned ifOwned, boolean mayGo) {
    if (!sharesLog(record, fetch)) {
      records.countersign(record, ErrorCode.UNAVAILABLE);
    }
    Head head = record.head();
    if (head.getGeneration() < fetch.getGeneration() || Salvage.mayBeLost(record)) {
      return record.confirm().map(confirmed -> ClusterRpc.DONE);
    }
    if (head.getKind() == Head.Kind.MOVED) {
      // A claim from another cluster has asked its own standby for room.
      if (fetch.hasClaim()
          && configView.isOurs(fetch.getForSeat())
          && head.getMovedTo() == fetch.getForSeat()) {
        record.countersignAtStandby();
      }
      return Async.of(pointer(record, record.head(), fetch).build());
    }
    if (!fetch.hasClaim()) {
      return Async.of(ClusterRpc.DONE);
    }
    if (Announcements.isPrefetch(fetch.getClaim())) {
      requireUnwanted(record);
    }
    if (fetch.getMayRepeatErasure()) {
      Grants.spareLaterObject(head);
    }
    Grants.spareUnseenObject(head, fetch.getClaim(), false);
    Supplier<Async<ClusterAnswer>> go =
        () -> {
          waiters.requireTurn(record.served(), record.seat(), fetch.getClaim());
          return mayGo ? depart(record, fetch, fence) : Async.of(ASK_AGAIN);
        };
    if (head.getKind() != Head.Kind.HELD) {
      Refusal bar = grants.barToCreating(head, fetch.getClaim());
      return bar == null ? go.get() : record.refuse(bar);
    }
    return owners.ifFree(record, fetch.getClaim(), ifOwned, go);
  }

  /** A prefetch waits for everyone else, and none of them hears of it. Nobody sees its refusals. */
  private void requireUnwanted(SeatRecord record) {
    // A tombstone sent in its place would make a name that was never created look used.
    if (record.head().getKind() == Head.Kind.NONE) {
      throw Refusals.notFound();
    }
    if (owners.of(record) != null
        || waiters.hasClaimant(record.served(), record.seat(), record.id())
        || arrivals.isExpected(record.served(), record.id())
        || announcements.awaitsClaimant(record)) {
      throw new Refusal(ErrorCode.OWNED, "the object is owned, claimed or announced where it is");
    }
  }

  private Async<ClusterAnswer> depart(SeatRecord record, Fetch fetch, EraFence fence) {
    fence.check();
    if (!isThere(fetch.getForSeat())) {
      throw Refusals.unavailable(
          "the claimant's cluster has been retired, or seems dark from the object's home");
    }
    grants.rememberLast(record);
    Head head = record.head();
    Head.Builder moved = pointerFor(head, record.seat(), record.id(), fetch);
    ClusterAnswer answer =
        pointer(record, moved.build(), fetch)
            .setTakenOver(head.getOwned())
            .addAllLine(
                waiters.leftBehind(record.served(), record.seat(), record.id(), fetch.getClaim()))
            .build();
    Async<Done> committed = record.changeHead(moved);
    return !committed.isDone() && sharesLog(record, fetch) && head.getKind() == Head.Kind.HELD
        ? Async.of(answer)
        : committed.map(done -> answer);
  }

  /**
   * Whether the claimant will install the object in this very log, behind the pointer. It then need
   * not wait for the pointer, which commits first in any case, and the two share one sync. With
   * standbys it must wait: each seat's may outlive this cluster without the other's.
   */
  private static boolean sharesLog(SeatRecord record, Fetch fetch) {
    return fetch.getSpell() == record.served().primary().firstTerm()
        && record.list().getMembersCount() == 1;
  }

  /** A call may have been held up on its way for longer than its cluster has lasted. */
  private boolean isThere(int seat) {
    return configView.seat(seat).getRemovedVersion() == 0 && !rpc.seemsDark(seat);
  }

  private Head.Builder pointerFor(Head head, int from, String id, Fetch fetch) {
    Head.Builder moved =
        Heads.departed(head, fetch.getForSeat()).setLost(grants.isLost(head, fetch.getClaim()));
    if (configView.minted(id).isPresent()) {
      head.getTrailList().stream().filter(s -> s != fetch.getForSeat()).forEach(moved::addTrail);
      moved.addTrail(from);
    }
    return moved;
  }

  private static ClusterAnswer.Builder pointer(SeatRecord record, Head moved, Fetch fetch) {
    var answer = ClusterAnswer.newBuilder().setHead(moved);
    return moved.getMovedTo() == fetch.getForSeat()
        ? answer.setBody(record.body(Memory.Use.LEAVING))
        : answer;
  }

  private Async<ClusterAnswer> received(ServedShard served, ClusterRequest request) {
    return records.enter(
        served,
        request,
        Access.CURRENT,
        record -> {
          Head head = record.head();
          if (head.getCarrying() == Head.Kind.NONE
              || head.getGeneration() > request.getReceived()) {
            return Async.of(ClusterRpc.DONE);
          }
          return record
              .change(
                  head.toBuilder().clearCarrying().clearVersion().clearTrail().clearStamp(),
                  ByteString.EMPTY)
              .map(done -> ClusterRpc.DONE);
        });
  }
}
