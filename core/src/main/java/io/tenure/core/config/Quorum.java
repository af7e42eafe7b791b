package io.tenure.core.config;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.function.Predicate;

/**
 * Counts the joined clusters' promises, votes or grants of standing, some of which {@linkplain
 * ColdStart#mayBeCopy may be a copy's}. Those count only among one more than a majority. The rest
 * then still meet every half that the original can have been in.
 */
final class Quorum {
  private Quorum() {}

  static int half(List<?> answers) {
    return (answers.size() + 1) / 2;
  }

  static int withCopy(List<?> answers) {
    return Math.min(answers.size() / 2 + 2, answers.size());
  }

  static <T> Async<List<T>> of(int needed, List<Async<T>> answers, Predicate<T> mayBeCopy) {
    var doubt = new Refusal(ErrorCode.UNAVAILABLE, "too few clusters answer", 1_000);
    List<Async<T>> sure =
        answers.stream()
            .map(each -> each.then(given -> mayBeCopy.test(given) ? Async.<T>refused(doubt) : each))
            .toList();
    return Async.first(
            1, List.of(Async.first(needed, sure), Async.first(withCopy(answers), answers)))
        .map(List::getFirst);
  }
}
