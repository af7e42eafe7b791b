package io.tenure.core.handover;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Directory;
import io.tenure.core.record.Access;
import io.tenure.core.record.Debt;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import org.jspecify.annotations.Nullable;

/**
 * Drops a state that was set aside once its object is erased. The object's trail does not lead to
 * it, so it asks the directory now and then. An erasure of the hosts' logs waits for that.
 */
public final class AsideStates {
  private static final long REVIEW_NANOS = MINUTES.toNanos(1);
  private static final int MOST_AT_ONCE = 16;

  private final SeatRecords records;
  private final Directory directory;
  private @Nullable Debt reviewing;

  public AsideStates(SeatRecords records, Directory directory) {
    this.records = records;
    this.directory = directory;
  }

  public void serve(OwedWork owed) {
    reviewing =
        owed.open(
            Debt.Stake.AWAITED,
            MOST_AT_ONCE,
            (_, head) -> head.hasSetAside() ? REVIEW_NANOS : Debt.NEVER,
            this::review);
    records.onChange(
        record -> {
          if (record.head().hasSetAside()) {
            requireNonNull(reviewing).review(record);
          }
        });
  }

  private Async<Done> review(ServedShard served, Key key) {
    Head head = served.read(key.bytes(), Head.getDefaultInstance());
    if (!head.hasSetAside()) {
      return Async.DONE;
    }
    return directory
        .hasErased(served.table(), key.id(), head.getSetAside())
        .then(
            erased -> {
              if (erased) {
                return records.enter(served, key.subject(), key.id(), Access.CURRENT, this::drop);
              }
              requireNonNull(reviewing).owe(served, key, REVIEW_NANOS);
              return Async.DONE;
            });
  }

  private Async<Done> drop(SeatRecord record) {
    return record.head().hasSetAside()
        ? record.change(record.head().toBuilder().clearSetAside(), ByteString.EMPTY)
        : Async.DONE;
  }
}
