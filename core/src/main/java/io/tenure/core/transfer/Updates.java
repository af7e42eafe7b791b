package io.tenure.core.transfer;

import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Owners;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.TransferStep;
import io.tenure.core.wire.UpdateKey;
import io.tenure.protocol.Tag;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Updated;

/**
 * The rules for writes that no owner makes. Each is a grant, a write and a release in one commit,
 * so it ends the epoch of any owner that was evicted.
 *
 * <p>Until an owner writes, the envelope lists every update whose tag had at least the epoch {@code
 * updates_from}, but for those whose callers have gone on to another. So a repeat learns for
 * certain whether it was made, however many came between.
 */
record Updates(ConfigView configView, Owners owners, Grants grants) {
  private static final int KEYS_KEPT = 64;

  /** Of the object as the steps so far leave it. */
  Tag tag(Draft draft) {
    long scope = Digests.ofScope(configView.group().configuration(), Place.of(draft.record));
    return new Tag(scope, draft.epoch(), draft.version());
  }

  Updated make(Draft draft, TransferStep.Update step) {
    Update update = step.getUpdate();
    Tag seen = CallLimits.tagOf(update);
    long key = Digests.ofKey(update);
    for (UpdateKey made : draft.envelope.getUpdatesList()) {
      if (made.getKey() == key) {
        return answer(seen, made);
      }
    }
    requireUnchangedAndFree(draft, seen);
    draft.requireOpen(configView);
    Tickets.requireSettled(draft);
    Tickets.requireNoDecision(draft);
    requireMayGrant(draft);
    grants.rememberLast(draft.record);
    draft.update(update.getState(), update.getWriter(), step.getPrincipal());
    if (update.hasDueAtMs()) {
      draft.envelope.setDueMs(update.getDueAtMs());
    }
    UpdateKey made =
        UpdateKey.newBuilder()
            .setKey(key)
            .setCaller(Digests.ofCaller(update))
            .setEpoch(draft.epoch())
            .setVersion(draft.version())
            .build();
    remember(draft.envelope, seen, made);
    return answer(seen, made);
  }

  /** The refusal that settles a repeat comes first. An owner's writes end the chance of that. */
  private void requireUnchangedAndFree(Draft draft, Tag seen) {
    Tag present = tag(draft);
    if (!seen.equals(present)
        && seen.scope() == present.scope()
        && draft.envelope.getUpdatesCount() > 0
        && seen.epoch() >= draft.envelope.getUpdatesFrom()) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the object has changed since that look, and this update was not made; look again");
    }
    Refusal owned = owners.obstacle(draft.record, IfOwned.FAIL);
    if (owned != null) {
      throw owned;
    }
    if (!seen.equals(present)) {
      throw new Refusal(
          ErrorCode.WRONG_VERSION,
          "the object has changed since that look, or the tag is another's; look again");
    }
  }

  /** A retired cluster takes steps only for the sake of its last owners. */
  private void requireMayGrant(Draft draft) {
    if (!configView.active()
        || configView.seat(ConfigView.holder(draft.record.list())).getRemovedVersion() != 0) {
      throw Refusals.unavailable("the object's host is retired, or out of touch with the group");
    }
  }

  private static void remember(Envelope.Builder envelope, Tag seen, UpdateKey made) {
    if (envelope.getUpdatesCount() == 0) {
      envelope.setUpdatesFrom(seen.epoch());
    }
    for (int i = envelope.getUpdatesCount() - 1; i >= 0; i--) {
      if (envelope.getUpdates(i).getCaller() == made.getCaller()) {
        envelope.removeUpdates(i);
      }
    }
    if (envelope.addUpdates(made).getUpdatesCount() > KEYS_KEPT) {
      envelope.setUpdatesFrom(envelope.getUpdates(0).getEpoch()).removeUpdates(0);
    }
  }

  /** What this update made, and never what the object has now. */
  private static Updated answer(Tag seen, UpdateKey made) {
    return Updated.newBuilder()
        .setVersion(made.getVersion())
        .setTag(new Tag(seen.scope(), made.getEpoch(), made.getVersion()).text())
        .build();
  }
}
