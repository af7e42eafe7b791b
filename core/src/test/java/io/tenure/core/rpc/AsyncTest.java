package io.tenure.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsyncTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutcomeGoesDownAChainOfAnyLength(boolean refused) {
    var first = new Async<Integer>();
    Async<Integer> last = first;
    var told = new ArrayList<Integer>();
    for (int i = 0; i < 100_000; i++) {
      var next = new Async<Integer>();
      last.map(count -> count + 1).then(Async::of).forwardTo(next);
      int link = i;
      last.always(() -> told.add(link));
      last = next;
    }
    Async<Integer> outcome = last.recover(_ -> Async.of(-1));
    if (refused) {
      first.refuse(new Refusal(ErrorCode.UNAVAILABLE, "no"));
    } else {
      first.complete(0);
    }
    assertThat(outcome.now()).isEqualTo(refused ? -1 : 100_000);
    assertThat(told.reversed()).as("depth first").hasSize(100_000).isSorted();
  }

  /** All of a host's open calls may be waiting for one shard's new primary. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 100_000})
  void anyNumberOfListenersRunInTheOrderAdded(int count) {
    List<Integer> numbers = IntStream.range(0, count).boxed().toList();
    var shared = new Async<Done>();
    var ran = new ArrayList<Integer>();
    numbers.forEach(number -> shared.always(() -> ran.add(number)));
    shared.complete(Done.DONE);
    assertThat(ran).isEqualTo(numbers);
  }
}
