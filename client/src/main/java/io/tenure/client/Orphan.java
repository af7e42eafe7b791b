package io.tenure.client;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.util.concurrent.TimeUnit;

/**
 * The object of a mint that was given up. The application never learned its id, so this deletes it,
 * through any number of sessions and holds.
 *
 * @param mintedVersion a later one shows that somebody has found the object and saved it
 */
record Orphan(Context context, SessionKeeper keeper, ObjectName name, long mintedVersion) {
  void claim() {
    keeper.unwantedMints().add(name);
    Callback<Holding> granted = Callback.of(this::delete, this::tryAgain);
    new Claimant(context, keeper, name.className(), name.id(), null, Claim.WAIT, granted).submit();
  }

  void delete(Holding held) {
    keeper.unwantedMints().add(name);
    if (held.contents().getVersion() > mintedVersion) {
      held.release(Callback.of(released -> forget(), keepsTrying -> forget()));
    } else {
      held.delete(Callback.of(deleted -> forget(), this::tryAgain));
    }
  }

  private void tryAgain(Failure failure) {
    if (Claimant.mayPass(failure)
        || failure.getCode() == ErrorCode.SESSION_EXPIRED
        || failure.getCode() == ErrorCode.STALE_EPOCH) {
      context.ports().after(TimeUnit.SECONDS.toNanos(1), this::claim);
    } else {
      forget();
    }
  }

  private void forget() {
    keeper.unwantedMints().remove(name);
  }
}
