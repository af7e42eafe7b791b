package io.tenure.core.record;

import io.tenure.core.config.change.Loss;
import io.tenure.core.wire.Head;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What became of an object. A claim, a look-up, a backup and a restore all go by this. */
public enum Fate {
  /** Its latest record is the truth. */
  AS_RECORDED,
  /**
   * The state that its sender still carries stands for it, though it may have arrived. That is an
   * older copy, like those that an operator has kept at the receiver.
   */
  KEPT,
  /**
   * The same, but it may also have gone on to a seat that has lost it since the operator's word.
   */
  HELD_BACK,
  LOST;

  /**
   * @param latest of all the seats' records of it
   * @param atSeat what each of them may have lost of it
   * @param lossesAgreed whether the word for the receiver's older copies is later than every loss
   */
  static Fate of(
      Head latest, IntFunction<Loss> atSeat, IntStream seats, BooleanSupplier lossesAgreed) {
    if (latest.getLost()) {
      return LOST;
    }
    Loss atReceiver =
        latest.getKind() == Head.Kind.MOVED ? atSeat.apply(latest.getMovedTo()) : Loss.NOTHING;
    if (atReceiver == Loss.NOTHING) {
      return AS_RECORDED;
    }
    if (atReceiver.isWrittenOff() || latest.getCarrying() == Head.Kind.NONE) {
      return LOST;
    }
    // It may have gone on to any seat, which would show that unless it has lost the record.
    return seats.mapToObj(atSeat).noneMatch(Loss::isWrittenOff) || lossesAgreed.getAsBoolean()
        ? KEPT
        : HELD_BACK;
  }
}
