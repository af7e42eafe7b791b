package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;

/**
 * What it takes to tell a sender that a record is here, upon which it drops its own copy. Seeing
 * the record is not enough: a save whose outcome was unknown may have reached too few replicas.
 */
public final class Custody {
  private Custody() {}

  /** For a batch, which leaves any other record to be {@linkplain #secure secured} alone. */
  public static boolean isSecure(SeatRecord record) {
    return !record.head().getUnconfirmed() && record.served().primary().isFullyReplicated();
  }

  /**
   * Whether committing the record again would add no copy here. A repeat must not do that for
   * nothing: where a commit outlasts an attempt, none would ever be answered in time.
   */
  static boolean needsNoCommit(ServedShard served, ByteString key) {
    return served.primary().isFullyReplicated(key) && !served.primary().isShort(key);
  }

  /**
   * Comes before a record is shown or built on. Only one that committed short-handed needs
   * anything, so all others are served while a replica is missing.
   */
  public static Async<Done> secureIfShort(SeatRecord record) {
    if (record.head().getKind() == Head.Kind.NONE
        || !record.served().primary().isShort(record.keyBytes())) {
      return Async.DONE;
    }
    return secure(record)
        .recover(
            refusal -> {
              throw new Refusal(
                  ErrorCode.UNAVAILABLE,
                  "the object's last write was cut short and may be on too few replicas, so it is"
                      + " served once a missing host is back or another can take its place: "
                      + refusal.reason(),
                  200);
            });
  }

  /**
   * Comes before a creation is told of whose first answer went unheard. One that committed on all
   * replicas stays as safe as any other save when one of them is lost.
   */
  public static Async<Done> secureCreation(SeatRecord record) {
    ServedShard served = record.served();
    return served.primary().lacksOnlyAReplica() && !served.primary().isShort(record.keyBytes())
        ? served.confirm()
        : secure(record);
  }

  /** Completes once the record is on the full number of replicas. The turn must wait for it. */
  public static Async<Done> secure(SeatRecord record) {
    ServedShard served = record.served();
    return record.head().getKind() == Head.Kind.NONE
            || served.primary().isFullyReplicated(record.keyBytes())
        ? served.confirm()
        : Refusals.harmless(
            served.commit(
                ServedShard.saving(
                    record.keyBytes(), record.head(), record.body(Memory.Use.ARRIVING))));
  }
}
