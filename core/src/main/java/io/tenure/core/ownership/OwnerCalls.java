package io.tenure.core.ownership;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.Custody;
import io.tenure.core.record.Heads;
import io.tenure.core.record.Ownership;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Stamp;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What an owner may do with its object. Each call proves its epoch against the record. */
public record OwnerCalls(ClosableSessions sessions, SeatRecords records, Waiters waiters) {

  public Async<Written.Builder> write(ServedShard served, Write write) {
    return atEpoch(
        served,
        write.getHold(),
        Access.Owner.SAVE,
        record -> {
          requireBare(record);
          boolean repeat =
              write.getVersion() == record.head().getVersion() && record.hasBody(write.getState());
          Refusal objection = objection(record, write, repeat);
          return objection != null
              ? served.refuse(objection)
              : save(record, write, repeat, record.head().toBuilder(), write.getState());
        });
  }

  /**
   * Why the record cannot take the write; null if it can.
   *
   * @param repeat whether it made the record's present version
   */
  public static @Nullable Refusal objection(SeatRecord record, Write write, boolean repeat) {
    if (!record.head().getOwned() && !(repeat && write.getRelease() && isAtRest(record))) {
      return stale();
    }
    long last = record.head().getVersion();
    return write.getVersion() == last + 1 || repeat
        ? null
        : new Refusal(
            ErrorCode.WRONG_VERSION,
            "the object is at version " + last + ", so the next write is " + (last + 1));
  }

  /** Commits a write to which there is no objection. */
  public Async<Written.Builder> save(
      SeatRecord record, Write write, boolean repeat, Head.Builder next, ByteString body) {
    Written.Builder written = written(write);
    Ownership.of(next).written(write.getVersion(), write.getRelease()).applyTo(next);
    Async<Done> commit =
        repeat && record.head().getOwned() != write.getRelease()
            ? record.saveAgain(body)
            : record.change(repeat ? next : Stamps.version(record, next, Stamp.Cause.WRITE), body);
    return (write.getRelease() ? letGo(record, commit) : commit).map(_ -> written);
  }

  static Written.Builder written(Write write) {
    return Written.newBuilder().setVersion(write.getVersion());
  }

  public Async<Contents> read(ServedShard served, Hold hold) {
    return atEpoch(
        served,
        hold,
        Access.Owner.READ,
        record -> {
          if (!record.head().getOwned()) {
            return served.refuse(stale());
          }

          requireBare(record);
          var contents =
              Contents.newBuilder()
                  .setVersion(record.head().getVersion())
                  .setState(record.body(Memory.Use.READING));
          return record.confirm().map(confirmed -> contents.build());
        });
  }

  public Async<Done> release(ServedShard served, Hold hold) {
    return atEpoch(
        served,
        hold,
        Access.Owner.RELEASE,
        record ->
            record.head().getOwned()
                ? letGo(record, record.changeAtHome(Heads.released(record.head())))
                : served.confirm());
  }

  /** Gives the tombstone. */
  public Async<Head> delete(ServedShard served, Hold hold) {
    return atEpoch(
        served,
        hold,
        Access.Owner.SAVE,
        record -> {
          if (hold.hasVersion()) {
            throw Refusals.WRAPPED;
          }
          requireBare(record);
          return bury(record, hold, record.head().getPostsAfterMs(), record.head().getPostsAhead());
        });
  }

  /**
   * Deletes the object, unless this is a repeat.
   *
   * @param postsAfterMs for the next object of its name, as is {@code postsAhead}
   */
  public Async<Head> bury(SeatRecord record, Hold hold, long postsAfterMs, ByteString postsAhead) {
    Head head = record.head();
    if (head.getKind() == Head.Kind.DELETED
        && (!hold.getErase() || Stamps.of(head).getCause() == Stamp.Cause.ERASE)) {
      return Custody.secure(record).map(_ -> head);
    }
    if (!head.getOwned()) {
      return record.served().refuse(stale());
    }
    // It makes room, so full disks do not hold it up; but it is a write like any other.
    Refusal misplaced = record.served().primary().whyMisplaced();
    if (misplaced != null) {
      throw misplaced;
    }
    var last = head.toBuilder().setPostsAfterMs(postsAfterMs).setPostsAhead(postsAhead);
    return letGo(record, commitTombstone(record, last, hold.getErase())).map(_ -> record.head());
  }

  static Async<Done> commitTombstone(SeatRecord record, Head.Builder last, boolean erase) {
    Heads.deleted(last);
    return record.change(
        erase
            ? Stamps.version(record, last.clearPostsAhead(), Stamp.Cause.ERASE)
            : Stamps.version(record, last, Stamp.Cause.DELETE),
        ByteString.EMPTY);
  }

  private static void requireBare(SeatRecord record) {
    if (record.head().getWrapping() != Head.Wrapping.BARE) {
      throw Refusals.WRAPPED;
    }
  }

  /** Whether a released object is still here, and no heir has read it. */
  private static boolean isAtRest(SeatRecord record) {
    return record.head().getKind() == Head.Kind.HELD && record.head().getReadByCount() == 0;
  }

  /** Wakes the first waiter now, so that its turn comes right after the commit. */
  private Async<Done> letGo(SeatRecord record, Async<Done> commit) {
    waiters.freed(record.served(), record.seat(), record.id());
    return commit;
  }

  /**
   * Runs the work in the record's turn, if the hold names its latest grant. That may be released.
   */
  public <T> Async<T> atEpoch(
      ServedShard served, Hold hold, Access.Owner access, Function<SeatRecord, Async<T>> work) {
    return records.enter(
        served,
        Ids.seatOf(hold.getSession()),
        hold.getId(),
        access,
        record -> {
          if (!Ownership.of(record.head()).isNamedBy(hold)) {
            return served.refuse(stale());
          }
          // The session may have died while this call waited for its turn.
          if (sessions.live(hold.getSession()) == null) {
            throw Refusals.sessionExpired();
          }
          return work.apply(record);
        });
  }

  public static Refusal stale() {
    return new Refusal(
        ErrorCode.STALE_EPOCH, "this session does not own the object at that epoch any more");
  }
}
