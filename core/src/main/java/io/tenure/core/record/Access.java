package io.tenure.core.record;

import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why work {@linkplain SeatRecords#enter enters} a record. That picks every check that is made
 * before, around and during its turn, so that no caller has to remember one.
 *
 * <p>Only an {@link Owner} and {@link Left} take the record as it lies. All others are for the
 * seat's present holder, and meet the <b>true</b> record: inherited if need be, and committed on
 * all its replicas and on a standby, if its list has any.
 */
public sealed interface Access {
  /** The true record, waiting for no owner that a retired holder still has. */
  Current CURRENT = Current.of(IfOwned.FAIL, null);

  /**
   * Null unless the work saves or shows a state on an owner's behalf. Then its host must be allowed
   * to save, and the voters must countersign; this is its answer if they do not.
   */
  static @Nullable ErrorCode ifUnsigned(Access access) {
    if (access == Owner.READ) {
      return ErrorCode.UNAVAILABLE;
    }
    return access == Owner.SAVE || access instanceof Step ? ErrorCode.UNKNOWN : null;
  }

  /** The era in which the work must still be when its turn comes, if any. */
  static @Nullable EraFence fence(Access access) {
    if (access instanceof Current current) {
      return current.fence();
    }
    return access instanceof Step step ? step.fence() : null;
  }

  /**
   * Work that a client or another cluster waits for.
   *
   * @param claim what to do about an owner that a retired holder still has, and for whom
   * @param onward a change that the turn would make next, which can share an inheritance's commit
   */
  record Current(Activate claim, UnaryOperator<Head> onward, @Nullable EraFence fence)
      implements Access {
    private static final List<Activate> BARE_CLAIMS =
        Stream.of(IfOwned.values())
            .filter(each -> each != IfOwned.UNRECOGNIZED)
            .map(each -> Activate.newBuilder().setIfOwned(each).build())
            .toList();

    public static Current of(IfOwned ifOwned, @Nullable EraFence fence) {
      return new Current(BARE_CLAIMS.get(ifOwned.getNumber()), UnaryOperator.identity(), fence);
    }
  }

  /** A step that a host takes for an owner, with all the checks of a write. */
  record Step(EraFence fence) implements Access {}

  /** An owner's call. Objects are granted only by a seat's first holder, retired or not. */
  enum Owner implements Access {
    SAVE,
    READ,
    RELEASE
  }

  /** Background work, whose cluster requests go in bundles. */
  enum Sweep implements Access {
    ORDINARY,
    /** It has no use for the state, which may be damaged, or not yet at a standby. */
    RESTORE
  }

  /** A survey, which sees for itself whatever a seat's lack of a record may hide. */
  enum Look implements Access {
    AT_VERDICT,
    /** For a judge, who would wait for itself: a {@link SeatRecord#doubt} is left standing. */
    AT_CANDIDATE
  }

  /**
   * For a holder that may have been superseded.
   *
   * @param holderSince its first list
   */
  record Left(int holderSince) implements Access {}
}
