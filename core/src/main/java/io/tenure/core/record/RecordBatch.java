package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Changes many of one seat's records at their holder, as {@link SeatRecord} does one: here first,
 * in one commit, and then on a standby, in one parcel.
 */
public final class RecordBatch {
  private final SeatRecords records;
  private final ServedShard served;
  private final KeyBatch keys;
  private final List<RecordChange> changes = new ArrayList<>();
  private final Set<String> left = new HashSet<>();

  RecordBatch(SeatRecords records, ServedShard served, KeyBatch keys) {
    this.records = records;
    this.served = served;
    this.keys = keys;
  }

  /**
   * Has the step look at a record, and change it through this batch. The record is left to be done
   * alone if it is in use, or if the step says no or is refused.
   */
  public void offer(Key key, Predicate<SeatRecord> step) {
    ByteString bytes = key.bytes();
    BooleanSupplier look =
        () -> {
          SeatRecord record = records.read(served, key, bytes, Access.Sweep.ORDINARY);
          keys.onRelease(record::dropBody);
          return step.test(record);
        };
    if (!keys.offer(bytes, look)) {
      left.add(key.id());
    }
  }

  /** As {@link SeatRecord#changeAtHome}. */
  public void changeAtHome(SeatRecord record, Head next) {
    keys.add(record.amendment(next).stored());
  }

  /** As {@link SeatRecord#change}. */
  public void change(SeatRecord record, Head.Builder draft, ByteString body) {
    add(record.saving(draft, body));
  }

  /** As {@link SeatRecord#changeHead}, for a record that exists. */
  public void changeHead(SeatRecord record, Head.Builder draft) {
    add(record.overBody(record.number(draft)));
  }

  private void add(RecordChange change) {
    keys.add(change.stored());
    changes.add(change);
  }

  /** Gives the ids that are left. Every other change is then everywhere that it must be. */
  public Async<Set<String>> commit() {
    return finish(keys.commit());
  }

  /** The same, for changes that nobody waits for. */
  public Async<Set<String>> commitPatiently() {
    return finish(keys.commit(true));
  }

  /** As {@link #commit}, and with no change it confirms what was read. */
  Async<Set<String>> commitOrConfirm() {
    return finish(keys.commitOrConfirm());
  }

  private Async<Set<String>> finish(Async<Done> committed) {
    return committed
        .then(
            _ -> {
              Async<Set<String>> copied = Async.attempt(() -> RecordChange.finish(changes, true));
              changes.forEach(change -> records.changed(change.record()));
              return copied;
            })
        .then(this::storeConfirmations)
        .map(_ -> left);
  }

  private Async<Done> storeConfirmations(Set<String> notCopied) {
    left.addAll(notCopied);
    for (RecordChange change : changes) {
      if (change.record().isConfirmationUnsaved()) {
        changeAtHome(change.record(), change.record().head());
      }
    }
    return keys.commit();
  }
}
