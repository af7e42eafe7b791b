package io.tenure.core.ownership;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Access;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.DueTimes;
import io.tenure.core.record.Heads;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.view.ClusterView;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Mint;
import java.util.function.Function;

/**
 * Creates the objects whose ids derive from a session and a request number.
 *
 * <p>A session's mints use rising numbers, unless it has <b>reserved</b> one. A tombstone then
 * shows that the id is unused, however many later ones have been forgotten.
 */
public record Mints(SeatRecords records, Grants grants) {
  public Async<Grant.Builder> mint(ServedShard served, String id, Mint call) {
    Activate claim = claimOf(id, call);
    return atHome(
        served,
        id,
        call,
        record -> {
          Head head = record.head();
          if (wasMinted(head)) {
            return repeat(record, call, claim);
          }

          requireNotForgotten(record, call);
          Wrapped first = DueTimes.firstBody(call);
          Head.Builder fresh = Heads.fresh(head).setVersion(call.hasState() ? 1 : 0);
          return grants.install(
              record, fresh.setWrapping(first.wrapping()).build(), first.body(), claim);
        });
  }

  /** Gives the grant that this very mint already has, and creates nothing. */
  public Async<Grant.Builder> repeatOr(
      Refusal otherwise, ServedShard served, String id, Mint call) {
    return atHome(
        served,
        id,
        call,
        record ->
            wasMinted(record.head())
                ? repeat(record, call, claimOf(id, call))
                : served.refuse(otherwise));
  }

  /** Does nothing if the id has a record. */
  public Async<Done> reserve(ServedShard served, String id, Mint call) {
    return atHome(
        served,
        id,
        call,
        record -> {
          if (record.head().getKind() != Head.Kind.NONE) {
            return Async.DONE;
          }
          requireNotForgotten(record, call);
          var reservation =
              Head.newBuilder()
                  .setKind(Head.Kind.DELETED)
                  .setReserved(true)
                  .setGeneration(1)
                  .setSession(call.getSession())
                  .setRequest(call.getRequest());
          return record.change(reservation, ByteString.EMPTY);
        });
  }

  private <T> Async<T> atHome(
      ServedShard served, String id, Mint call, Function<SeatRecord, Async<T>> work) {
    return records.enter(
        served,
        grants.admit(call.getSession()),
        id,
        Access.CURRENT,
        record -> {
          grants.admit(call.getSession());
          records.countersign(record, ErrorCode.UNKNOWN);
          return work.apply(record);
        });
  }

  private Async<Grant.Builder> repeat(SeatRecord record, Mint call, Activate claim) {
    record.countersignAtStandby();
    return grants
        .repeat(record, claim)
        .then(
            grant ->
                call.hasState() && grant.getVersion() == 1
                    ? record.saveAgain(grant.getState()).map(saved -> grant)
                    : Grants.secured(record, grant));
  }

  private static boolean wasMinted(Head head) {
    return head.getKind() != Head.Kind.NONE && !head.getReserved();
  }

  private static Activate claimOf(String id, Mint call) {
    return Activate.newBuilder()
        .setId(id)
        .setSession(call.getSession())
        .setRequest(call.getRequest())
        .build();
  }

  /** Whether no mint can make the id from now on. The record is that of its first home. */
  public static boolean isSpent(ConfigView configView, SeatRecord record) {
    Ids.Minted minted = configView.minted(record.id()).orElseThrow();
    ClusterView view = configView.view();
    return wasMinted(record.head())
        || isForgotten(record, minted.session(), minted.request())
        || configView.seat(record.seat()).getRemovedVersion() != 0
        || (Ids.positionOf(minted.session()) <= view.position()
            && view.sessions().live(minted.session()) == null);
  }

  private static boolean isForgotten(SeatRecord record, long session, long request) {
    ShardMark mark = record.served().mark(ServedShard.sessionMark(session));
    return record.head().getKind() == Head.Kind.NONE
        && mark.hasForgottenRequest()
        && Long.compareUnsigned(request, mark.getForgottenRequest()) <= 0;
  }

  private static void requireNotForgotten(SeatRecord record, Mint call) {
    if (isForgotten(record, call.getSession(), call.getRequest())) {
      throw new Refusal(
          ErrorCode.INVALID,
          "this session has already minted and deleted an object under this request number or a"
              + " higher one; request numbers must rise");
    }
  }
}
