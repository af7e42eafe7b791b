package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ChoreTest {
  @Test
  void anErrorThatEndsItIsHandedOn() throws InterruptedException {
    var error = new ExceptionInInitializerError("no room for a library");
    var fatal = new CopyOnWriteArrayList<Throwable>();
    Chore.Step step =
        () -> {
          throw error;
        };
    try (var chore = new Chore("storing", _ -> {}, fatal::add, step)) {
      chore.awaitEnd();
    }
    assertThat(fatal).containsExactly(error);
  }
}
