package io.tenure.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsyncTest {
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
