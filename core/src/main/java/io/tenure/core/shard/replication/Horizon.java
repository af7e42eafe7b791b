package io.tenure.core.shard.replication;

import io.tenure.core.shard.Replica;

/** Decides when a shard that this host leads forgets its tombstones. */
final class Horizon {
  private static final int TICKS = 15;

  /** While a former member may return, its copy is worth more than the tombstones' space. */
  private static final int PATIENT_TICKS = 600;

  private final Replica replica;
  private int ticks;
  private long next;

  Horizon(Replica replica) {
    this.replica = replica;
  }

  /**
   * Runs about once a second.
   *
   * @param mayRise whether every member has the tombstones, and no other copy is needed. An absent
   *     member would have to give up its records, which may be needed to rebuild from
   */
  void tick(boolean mayRise, boolean hasFormerMembers) {
    long committed = replica.disk().committed();
    if (next <= replica.coverage().horizon() && committed <= next) {
      return;
    }
    if (!mayRise) {
      ticks = 0;
    } else if (++ticks % TICKS == 0 && (ticks >= PATIENT_TICKS || !hasFormerMembers)) {
      replica.coverage().raiseHorizon(next);
      next = committed;
      ticks = 0;
    }
  }
}
