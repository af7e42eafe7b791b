package io.tenure.check;

import io.tenure.check.Call.Op;
import java.util.List;
import java.util.function.Predicate;

/** What operators have let a group undo with {@code --keep-older}. No history shows that. */
public interface OlderCopies {
  OlderCopies NONE = (kept, undone, answer) -> false;

  /** Whether the answer may show the state of {@code kept}, as if {@code undone} had never been. */
  boolean mayUndo(Call kept, Call undone, Call answer);

  /**
   * Whether disks may have been put back. A snapshot can end in the midst of an owner's writes, and
   * what goes on in their place may be another cluster's copy, which begins no era.
   */
  default boolean followPutBacks() {
    return false;
  }

  /**
   * Whether the answer shows the state that some owner left, and all that later owners did may be
   * undone. Only a put-back undoes an owner's calls in part.
   *
   * @param precedes picks the calls that the answer should otherwise reflect
   */
  default boolean explain(Call answer, List<Call> calls, Predicate<Call> precedes) {
    List<Call> acknowledged =
        calls.stream()
            .filter(call -> call.showsState() || call.ok(Op.DELETE))
            .filter(precedes)
            .toList();
    return calls.stream()
        .filter(call -> call.showsState() || (call.saves() && call.mayHaveHappened()))
        .filter(call -> call.version() == answer.version() && call.state() == answer.state())
        .filter(precedes)
        .anyMatch(kept -> mayUndoAllAfter(kept, acknowledged, answer));
  }

  private boolean mayUndoAllAfter(Call kept, List<Call> acknowledged, Call answer) {
    List<Call> later = acknowledged.stream().filter(call -> supersedes(call, kept)).toList();
    return !later.isEmpty()
        && later.stream()
            .allMatch(
                call ->
                    (followPutBacks() || call.epoch() > kept.epoch())
                        && mayUndo(kept, call, answer));
  }

  private static boolean supersedes(Call call, Call kept) {
    return call.epoch() == kept.epoch()
        ? call.op() == Op.DELETE || call.version() > kept.version()
        : call.epoch() > kept.epoch();
  }
}
