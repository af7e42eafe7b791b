package io.tenure.host.api;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.api.HistoryRoutes.Answer;
import io.tenure.host.api.HistoryRoutes.Question;
import io.tenure.host.api.HistoryRoutes.Questions;
import io.tenure.host.api.HistoryRoutes.Versions;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Holds readers' questions until an archiver collects them. So archivers open no port, hosts need
 * no access to the archive, and the hosts' roles decide who may ask.
 */
final class ArchiveDesk {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();
  private static final long POLL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MOST_OPEN = 64;

  private final Scheduler scheduler;
  private final Map<Long, Async<Versions>> open = new HashMap<>();
  private final List<Question> uncollected = new ArrayList<>();

  /** Shared by all that wait, since any of them may be dead by now. */
  private Async<Questions> poll = Async.of(new Questions(List.of()));

  private long lastNumber;

  ArchiveDesk(Scheduler scheduler) {
    this.scheduler = scheduler;
    // An answer may come for this host's last process.
    lastNumber = ThreadLocalRandom.current().nextLong(1L << 52);
  }

  Async<Versions> ask(String className, String id) {
    if (open.size() >= MOST_OPEN) {
      throw new Refusal(ErrorCode.OVERLOADED, "too many questions wait for an archiver", 1000);
    }
    var question = new Question(++lastNumber, className, id);
    var answer = new Async<Versions>();
    open.put(question.number(), answer);
    uncollected.add(question);
    answer.always(
        () -> {
          open.remove(question.number());
          uncollected.remove(question);
        });
    scheduler.after(
        PATIENCE_NANOS,
        () ->
            answer.refuse(
                Refusals.unavailable(
                    "no archiver has answered; is `tenure archive` running for this cluster?")));
    if (!poll.isDone()) {
      poll.complete(collect());
    }
    return answer;
  }

  Async<Questions> awaitQuestions() {
    if (!uncollected.isEmpty()) {
      return Async.of(collect());
    }
    if (poll.isDone()) {
      var next = new Async<Questions>();
      scheduler.after(POLL_NANOS, () -> next.complete(new Questions(List.of())));
      poll = next;
    }
    return poll;
  }

  Async<Done> answer(Answer answer) {
    Async<Versions> asked = open.get(answer.number());
    if (asked != null) {
      asked.complete(answer.found());
    }
    return Async.DONE;
  }

  private Questions collect() {
    var questions = new Questions(List.copyOf(uncollected));
    uncollected.clear();
    return questions;
  }
}
