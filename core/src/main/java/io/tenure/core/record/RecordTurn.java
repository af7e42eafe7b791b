package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import java.util.function.Function;

/**
 * One piece of work on its way through a record: it takes the key's lock, has the record prepared
 * as its {@link Access} asks, runs, and gives the lock back. The result is handed out as soon as it
 * is known, though the turn may last a little longer.
 */
final class RecordTurn<T> {
  private final SeatRecords records;
  private final ServedShard served;
  private final int seat;
  private final String id;
  private final Access access;
  private final Function<SeatRecord, Async<T>> work;
  private final Async<T> result = new Async<>();
  private Doubt.Verdict verdict;

  RecordTurn(
      SeatRecords records,
      ServedShard served,
      int seat,
      String id,
      Access access,
      Function<SeatRecord, Async<T>> work) {
    this.records = records;
    this.served = served;
    this.seat = seat;
    this.id = id;
    this.access = access;
    this.work = work;
    verdict = access instanceof Access.Look ? Doubt.BLANK_STANDS : Doubt.UNHEARD;
  }

  Async<T> begin() {
    Key key = records.keyFor(served, seat, id, access);
    ByteString bytes = key.bytes();
    return served.lock(bytes, () -> locked(key, bytes))
        ? result
        : Async.refused(ServedShard.crowded());
  }

  private void locked(Key key, ByteString bytes) {
    SeatRecord record;
    try {
      record = records.read(served, key, bytes, access);
    } catch (Refusal unreadable) {
      served.unlock(bytes);
      result.refuse(unreadable);
      return;
    }
    Async<Done> prepared = Async.attempt(() -> prepare(record));
    prepared.always(() -> prepared(record, prepared));
  }

  /** Whatever this commits is none of the work's, so its failure leaves no doubt about that. */
  private Async<Done> prepare(SeatRecord record) {
    if (access instanceof Access.Left) {
      return Async.DONE;
    }
    if (access instanceof Access.Owner) {
      return record.settle();
    }
    if (record.head().getKind() == Head.Kind.NONE && record.key().list() > 0) {
      Access.Current terms = access instanceof Access.Current given ? given : Access.CURRENT;
      return Refusals.harmless(records.inheritance().inherit(record, terms, verdict))
          .map(record::inherited);
    }
    // A restore replaces any object that it meets, or commits it again.
    Async<Done> secure =
        access == Access.Sweep.RESTORE ? Async.DONE : Custody.secureIfShort(record);
    return secure.then(_ -> record.settle()).then(_ -> madeOurs(record));
  }

  /** A restore's record may be damaged, which cannot be amended. */
  private Async<Done> madeOurs(SeatRecord record) {
    if (!records.inheritance().isOnLoan(record)) {
      return Async.DONE;
    }
    return Refusals.harmless(
        records
            .inheritance()
            .beforeUse(record)
            .then(
                _ ->
                    access == Access.Sweep.RESTORE
                        ? Async.DONE
                        : record.changeAtHome(
                            record.head().toBuilder().clearBorrowedFrom().build())));
  }

  private void prepared(SeatRecord record, Async<Done> prepared) {
    Doubt doubt = record.doubt();
    if (doubt != null && access != Access.Look.AT_CANDIDATE) {
      end(record);
      Async.attempt(() -> records.judge().hear(served.table(), seat, id, doubt))
          .then(this::beginAgain)
          .forwardTo(result);
      return;
    }
    Async<T> outcome = prepared.then(_ -> run(record));
    outcome.always(
        () -> {
          record.lastChange().always(() -> end(record));
          outcome.forwardTo(result);
        });
  }

  private Async<T> beginAgain(Doubt.Verdict reached) {
    var again = new RecordTurn<>(records, served, seat, id, access, work);
    again.verdict = reached;
    return again.begin();
  }

  private Async<T> run(SeatRecord record) {
    if (!(access instanceof Access.Left || access instanceof Access.Owner)) {
      record.list();
    }
    EraFence fence = Access.fence(access);
    if (fence != null) {
      fence.check();
    }
    return work.apply(record);
  }

  private void end(SeatRecord record) {
    record.close().always(() -> served.unlock(record.keyBytes()));
    if (record.wasChanged()) {
      records.changed(record);
    }
  }
}
