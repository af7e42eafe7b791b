package io.tenure.client;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * A call that nobody waits for, which frees an object that the session may own by accident. If it
 * fails too, the next {@code wanted} notice starts another.
 */
abstract class Tidying extends Call {
  private static final long EFFORT_NANOS = 120_000_000_000L;

  /** If it undoes a mint. Then nobody else could do its work, so a close waits for it. */
  final @Nullable Orphan orphan;

  Tidying(Slot slot, @Nullable Orphan orphan) {
    super(slot.session(), slot.name(), slot.session().context().now() + EFFORT_NANOS);
    this.orphan = orphan;
  }

  final boolean unfinished(Response verdict) {
    return verdict.hasFailure() && Claimant.mayPass(lastFailure());
  }

  /** Releases or deletes a known grant. */
  static final class LetGo extends Tidying {
    private final Slot slot;
    private final Hold hold;

    LetGo(Slot slot, long epoch, @Nullable Orphan orphan) {
      super(slot, orphan);
      this.slot = slot;
      this.hold = slot.proof(epoch);
    }

    @Override
    Request.Builder request() {
      return orphan != null
          ? Request.newBuilder().setDelete(hold)
          : Request.newBuilder().setRelease(hold);
    }

    @Override
    void finish(Response verdict) {
      slot.vacate(unfinished(verdict));
    }
  }

  /** Withdraws an activation that ended unknown, and lets go of any grant that it already has. */
  static final class Undo extends Tidying {
    private final Slot slot;
    private final Activate.Builder activate;
    private final Claimant claimant;

    Undo(Slot slot, Activate.Builder activate, Claimant claimant) {
      super(slot, claimant.mints() ? claimant.orphan(slot.name()) : null);
      this.slot = slot;
      this.activate = activate;
      this.claimant = claimant;
    }

    /** The host will find no grant, though there was one. */
    void noteRevoked() {
      claimant.withdrawn(false);
    }

    @Override
    Request.Builder request() {
      return Request.newBuilder().setActivate(activate);
    }

    @Override
    void finish(Response verdict) {
      // A session that has lapsed may have missed a revocation.
      claimant.withdrawn(
          lastFailure().getCode() == ErrorCode.STALE_EPOCH && slot.session().valid());
      if (verdict.hasGrant()) {
        slot.noteWithdrawn(verdict.getGrant(), claimant);
        // Nobody learned a minted id, so nobody else could ever delete its object.
        slot.leave(new LetGo(slot, verdict.getGrant().getEpoch(), orphan));
      } else {
        slot.vacate(unfinished(verdict));
      }
    }
  }
}
