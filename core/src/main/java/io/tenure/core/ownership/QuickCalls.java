package io.tenure.core.ownership;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Ownership;
import io.tenure.core.record.QuickTurn;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.session.Sessions;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import org.jspecify.annotations.Nullable;

/**
 * The usual activation, write and release, each in one {@link QuickTurn}, for a session that is
 * known to live. These only say yes. Anything else gives null before it has changed anything, and
 * goes the full way, so each refusal is made in one place. See journal/quick-calls.md.
 */
public record QuickCalls(
    Ports ports,
    ConfigView configView,
    SeatRecords records,
    Waiters waiters,
    EndedActivations ended) {

  /** Of a free object, for which nobody waits. */
  public @Nullable Async<Grant.Builder> activate(
      ServedShard served, Activate claim, long position) {
    int seat = Ids.seatOf(claim.getSession());
    if (claim.getWithdraw()
        || claim.getErase()
        || !configView.active()
        || waiters.hasLine(served, seat, claim.getId())
        || !ended.isKnownOpen(served, claim.getId(), Claimant.of(claim), position)) {
      return null;
    }
    QuickTurn<Grant.Builder> turn = records.enterQuickly(served, seat, claim.getId());
    if (turn == null) {
      return null;
    }
    Ownership last = turn.ownership();
    Ownership next = last.grantedTo(claim.getSession(), claim.getRequest(), false);
    boolean usual =
        !last.owned()
            && (last.session() != claim.getSession() || Grants.follows(last.request(), claim))
            && next.generation() == last.generation();
    ByteString state = usual ? turn.smallState() : null;
    if (state == null || !isDrawn()) {
      return leave(turn);
    }
    turn.countersign(false);
    ended.rememberLast(served, claim.getId(), last);
    turn.grant(
        next, Grant.newBuilder().setEpoch(next.epoch()).setVersion(next.version()).setState(state));
    return turn;
  }

  /** Of the next version, in a class with no history. */
  public @Nullable Async<Written.Builder> write(
      ServedShard served, Write write, Sessions.Session writer) {
    if (served.feed() != null
        || !configView.group().maySave(configView.nowNanos())
        || records.asksVotersFirst()) {
      return null;
    }
    QuickTurn<Written.Builder> turn = asOwner(served, write.getHold());
    if (turn == null) {
      return null;
    }
    Ownership last = turn.ownership();
    boolean owesHint = turn.needsHint() && configView.minted(write.getHold().getId()).isEmpty();
    if (write.getVersion() != last.version() + 1 || owesHint || !isDrawn()) {
      return leave(turn);
    }
    turn.countersign(served.isCrowded());
    turn.save(
        last.written(write.getVersion(), write.getRelease()),
        Stamps.written(turn.stamp(), ports.scheduler().wallMillis(), writer),
        write.getState(),
        OwnerCalls.written(write));
    return write.getRelease() ? letGo(served, write.getHold(), turn) : turn;
  }

  public @Nullable Async<Done> release(ServedShard served, Hold hold) {
    QuickTurn<Done> turn = asOwner(served, hold);
    if (turn == null) {
      return null;
    }
    if (!isDrawn()) {
      return leave(turn);
    }
    turn.amend(turn.ownership().released(), Done.DONE);
    return letGo(served, hold, turn);
  }

  private <T> @Nullable QuickTurn<T> asOwner(ServedShard served, Hold hold) {
    QuickTurn<T> turn = records.enterQuickly(served, Ids.seatOf(hold.getSession()), hold.getId());
    return turn == null || (turn.ownership().owned() && turn.ownership().isNamedBy(hold))
        ? turn
        : leave(turn);
  }

  private <T> Async<T> letGo(ServedShard served, Hold hold, Async<T> turn) {
    waiters.freed(served, Ids.seatOf(hold.getSession()), hold.getId());
    return turn;
  }

  private boolean isDrawn() {
    return ports.probe().takesQuickPath();
  }

  private static <T> @Nullable QuickTurn<T> leave(QuickTurn<T> turn) {
    turn.leave();
    return null;
  }
}
