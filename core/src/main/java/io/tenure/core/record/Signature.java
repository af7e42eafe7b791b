package io.tenure.core.record;

import io.tenure.core.controller.Countersigns;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;

/**
 * The word that a turn's answer waits for: the voters', and for some grants a standby's too.
 *
 * @param round completes once all have given it
 * @param ifUnsigned what a success becomes without it
 */
record Signature(Async<Done> voters, Async<Done> round, ErrorCode ifUnsigned) {
  static final Signature NEEDLESS = new Signature(Async.DONE, ErrorCode.UNAVAILABLE);

  Signature(Async<Done> voters, ErrorCode ifUnsigned) {
    this(voters, voters, ifUnsigned);
  }

  static Signature ask(Countersigns countersigns, boolean patient, ErrorCode ifUnsigned) {
    return new Signature(
        patient ? countersigns.patientSignature() : countersigns.signature(), ifUnsigned);
  }

  /** Whether the outcome need wait no longer. */
  boolean isSettledFor(Async<?> outcome) {
    return round.isDone() || !isNeededFor(outcome);
  }

  /** An answer waits for the round alone, which is therefore hurried. */
  void await(Countersigns countersigns, Runnable then) {
    countersigns.hurry(voters);
    round.always(then);
  }

  Signature and(Async<?> standby) {
    return new Signature(voters, round.then(_ -> standby).map(_ -> Done.DONE), ifUnsigned);
  }

  /** Whether the outcome says what the object is. Other refusals are as true from a lost host. */
  private static boolean isNeededFor(Async<?> outcome) {
    Refusal refusal = outcome.refusal();
    return refusal == null || refusal.code() == ErrorCode.NOT_FOUND;
  }

  /** The outcome as it may be told, once the round is over or is not needed. */
  <T> Async<T> applyTo(Async<T> outcome) {
    Refusal unsigned = round.refusal();
    if (unsigned == null || !isNeededFor(outcome)) {
      return outcome;
    }
    return Async.refused(
        new Refusal(outcome.succeeded() ? ifUnsigned : ErrorCode.UNAVAILABLE, unsigned.reason()));
  }
}
