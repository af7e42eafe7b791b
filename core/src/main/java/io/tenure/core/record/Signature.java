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

  Signature and(Async<?> standby) {
    return new Signature(voters, round.then(_ -> standby).map(_ -> Done.DONE), ifUnsigned);
  }

  /** Gives the outcome to the answer, as soon as it may be told. */
  <T> void tell(Countersigns countersigns, Async<T> outcome, Async<T> answer) {
    // Other refusals say nothing of the object, and are as true from a lost host.
    Refusal refusal = outcome.refusal();
    if (round.succeeded() || (refusal != null && refusal.code() != ErrorCode.NOT_FOUND)) {
      outcome.forwardTo(answer);
      return;
    }
    Refusal unsigned = round.refusal();
    if (unsigned != null) {
      answer.refuse(
          new Refusal(refusal == null ? ifUnsigned : ErrorCode.UNAVAILABLE, unsigned.reason()));
    } else {
      // The answer now waits for the round alone.
      countersigns.hurry(voters);
      round.always(() -> tell(countersigns, outcome, answer));
    }
  }
}
