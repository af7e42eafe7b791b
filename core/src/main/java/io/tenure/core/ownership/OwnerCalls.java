package io.tenure.core.ownership;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.ByteBudget;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.Primary;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import java.util.function.Function;

/** What an owner may do with its object. Each call proves its epoch against the record. */
public final class OwnerCalls {
  private final Atlas atlas;
  private final Sessions sessions;
  private final SeatRecords records;
  private final Waiters waiters;
  private final ByteBudget reading = new ByteBudget(32, "states being read");

  public OwnerCalls(Atlas atlas, Sessions sessions, SeatRecords records, Waiters waiters) {
    this.atlas = atlas;
    this.sessions = sessions;
    this.records = records;
    this.waiters = waiters;
  }

  public Async<Written> write(Desk desk, Write write) {
    return asOwner(
        desk,
        write.getHold(),
        record -> {
          long version = write.getVersion();
          long last = record.head().getVersion();
          boolean repeat = version == last && record.body().equals(write.getState());
          if (version != last + 1 && !repeat) {
            return desk.refuse(
                new Refusal(
                    ErrorCode.WRONG_VERSION,
                    "the object is at version " + last + ", so the next write is " + (last + 1)));
          }
          requireMaySave();
          Primary primary = desk.primary();
          // A repeat is committed again: the first try may have reached too few replicas to count.
          return record
              .change(record.head().toBuilder().setVersion(version), write.getState())
              .map(
                  done ->
                      Written.newBuilder()
                          .setVersion(version)
                          .setRelaxed(primary.relaxed())
                          .build());
        });
  }

  public Async<Contents> read(Desk desk, Hold hold) {
    return asOwner(
        desk,
        hold,
        record -> {
          requireMaySave();
          var contents =
              Contents.newBuilder().setVersion(record.head().getVersion()).setState(record.body());
          return reading
              .spend(contents.getState().size(), record::confirm)
              .map(confirmed -> contents.build());
        });
  }

  public Async<Done> release(Desk desk, Hold hold) {
    return atEpoch(
        desk,
        hold,
        record ->
            record.head().getOwned()
                ? letGo(record, record.changeAtHome(record.head().toBuilder().clearOwned().build()))
                : desk.confirm());
  }

  public Async<Done> delete(Desk desk, Hold hold) {
    return atEpoch(
        desk,
        hold,
        record -> {
          Head head = record.head();
          if (head.getKind() == Head.Kind.DELETED) {
            return Async.DONE;
          }
          if (!head.getOwned()) {
            return desk.refuse(stale());
          }
          requireMaySave();
          var tombstone = head.toBuilder().setKind(Head.Kind.DELETED);
          return letGo(
              record,
              record.change(
                  tombstone.clearOwned().clearCreated().clearVersion(), ByteString.EMPTY));
        });
  }

  /** Wakes the first waiter now, so that its turn comes right after the commit. */
  private Async<Done> letGo(SeatRecord record, Async<Done> commit) {
    waiters.freed(record.desk(), record.seat(), record.id());
    return commit;
  }

  private <T> Async<T> asOwner(Desk desk, Hold hold, Function<SeatRecord, Async<T>> work) {
    return atEpoch(
        desk, hold, record -> record.head().getOwned() ? work.apply(record) : desk.refuse(stale()));
  }

  private <T> Async<T> atEpoch(Desk desk, Hold hold, Function<SeatRecord, Async<T>> work) {
    return records.granted(
        desk,
        Ids.seatOf(hold.getSession()),
        hold.getId(),
        record -> {
          Head head = record.head();
          if (head.getSession() != hold.getSession() || Epochs.of(head) != hold.getEpoch()) {
            return desk.refuse(stale());
          }
          // The session may have died while this call waited for its turn.
          if (sessions.live(hold.getSession()) == null) {
            throw Refusals.sessionExpired();
          }
          return work.apply(record);
        });
  }

  private void requireMaySave() {
    if (!atlas.group().maySave()) {
      throw Refusals.unavailable(
          "this host reads and saves nothing until its cluster is back in touch with the others");
    }
  }

  private static Refusal stale() {
    return new Refusal(
        ErrorCode.STALE_EPOCH, "this session does not own the object at that epoch any more");
  }
}
