package io.tenure.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AgendaTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1_000 * MILLI;

  private final Turns thread = new Turns();
  private final List<String> started = new ArrayList<>();

  @Test
  void eachKeyIsDoneOnceAtItsEarliestTimeUnlessItIsRemoved() {
    Agenda<String> agenda = agenda(_ -> Async.DONE);
    agenda.add("late", 9 * SECOND);
    agenda.add("hurried", 8 * SECOND);
    agenda.add("hurried", SECOND);
    agenda.add("hurried", 5 * SECOND);
    agenda.add("removed", 2 * SECOND);
    agenda.remove("removed");

    thread.run(20 * SECOND, MILLI);

    assertThat(started).containsExactly("hurried at 1", "late at 9");
    assertThat(agenda.unfinished()).isEmpty();
  }

  @Test
  void aTaskThatKeepsFailingIsTriedLessOftenUpToTheLongestPause() {
    agenda(_ -> Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "not yet"))).add("it", 0);

    thread.run(60 * SECOND, MILLI);

    assertThat(started)
        .containsExactlyElementsOf(
            IntStream.of(0, 2, 4, 6, 8, 10, 12, 15, 19, 24, 30, 38, 46, 54)
                .mapToObj(second -> "it at " + second)
                .toList());
  }

  @Test
  void onlySoManyRunAtOnceAndAllCountAsUnfinished() {
    var outcomes = new ArrayList<Async<Done>>();
    Agenda<String> agenda =
        agenda(
            _ -> {
              outcomes.add(new Async<>());
              return outcomes.getLast();
            });
    List.of("a", "b", "c").forEach(key -> agenda.add(key, 0));
    thread.run(SECOND, MILLI);
    assertThat(agenda.unfinished()).containsExactly("a", "b", "c");

    outcomes.getFirst().complete(Done.DONE);
    thread.run(SECOND, MILLI);

    assertThat(started).containsExactly("a at 0", "b at 0", "c at 1");
    assertThat(agenda.unfinished()).containsExactly("b", "c");
  }

  private Agenda<String> agenda(Function<String, Async<?>> task) {
    return new Agenda<>(
        thread,
        new WorkScheduler(thread, _ -> {}, 1L << 30),
        new Agenda.Terms(Work.OWED, 2, 8 * SECOND),
        key -> {
          started.add(key + " at " + thread.now / SECOND);
          return task.apply(key);
        });
  }
}
