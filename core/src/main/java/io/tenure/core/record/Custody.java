package io.tenure.core.record;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Memory;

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

  /** Completes once the record is on the full number of replicas. The turn must wait for it. */
  public static Async<Done> secure(SeatRecord record) {
    ServedShard served = record.served();
    return record.head().getKind() == Head.Kind.NONE || served.primary().isFullyReplicated()
        ? served.confirm()
        : Refusals.harmless(
            served.commit(record.keyBytes(), record.head(), record.body(Memory.Use.ARRIVING)));
  }
}
