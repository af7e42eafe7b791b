package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LingerTest implements Scheduler {
  private final List<Runnable> timers = new ArrayList<>();
  private final Linger linger = new Linger(this);
  private final List<String> flushed = new ArrayList<>();
  private final Linger.Connection link = linger.connection(() -> flushed.add("link"));
  private long now;

  @BeforeEach
  void beBusy() {
    now += Linger.PERIOD_NANOS;
    useOthers(Linger.MANY_CONNECTIONS);
    now += Linger.PERIOD_NANOS;
  }

  @Test
  void aHostWithFewPeersHoldsNothing() {
    learnThatWaitingPays(link);
    useOthers(Linger.MANY_CONNECTIONS - 2);
    now += Linger.PERIOD_NANOS;
    assertThat(link.holds(true, 100)).isFalse();
  }

  @Test
  void aPatientFrameLeavesWithAHurriedOneOrAtTheDeadline() {
    learnThatWaitingPays(link);
    assertThat(link.holds(true, 100)).isTrue();
    assertThat(link.holds(false, 100)).isFalse();
    deadline();
    assertThat(flushed).isEmpty();

    assertThat(link.holds(true, 100)).isTrue();
    deadline();
    assertThat(flushed).containsExactly("link");
  }

  @Test
  void connectionsShareOneTimer() {
    Linger.Connection other = linger.connection(() -> flushed.add("other"));
    List.of(link, other).forEach(this::learnThatWaitingPays);
    link.holds(true, 100);
    other.holds(true, 100);
    assertThat(timers).hasSize(1);
    deadline();
    assertThat(flushed).containsExactly("link", "other");
  }

  @Test
  void aFullPacketDoesNotWait() {
    learnThatWaitingPays(link);
    assertThat(link.holds(true, Linger.FULL_BYTES)).isTrue();
    assertThat(link.holds(true, 1)).isFalse();
  }

  @Test
  void callersThatWaitForEachAnswerAreRarelyHeldUp() {
    learnThatWaitingPays(link);
    int waits = 0;
    for (int round = 0; round < 1000; round++) {
      useOthers(Linger.MANY_CONNECTIONS);
      if (link.holds(true, 100)) {
        waits++;
        now += Linger.WAIT_NANOS / 20;
        link.holds(true, 100);
        deadline();
      }
    }
    assertThat(waits).isBetween(25, 60);
  }

  private void useOthers(int connections) {
    for (int each = 0; each < connections; each++) {
      linger.connection(() -> {}).holds(true, 100);
    }
  }

  private void learnThatWaitingPays(Linger.Connection connection) {
    for (int frame = 0; frame < 100; frame++) {
      connection.holds(frame % 2 == 0, 100);
    }
    deadline();
  }

  private void deadline() {
    now += Linger.WAIT_NANOS;
    List<Runnable> due = List.copyOf(timers);
    timers.clear();
    due.forEach(Runnable::run);
  }

  @Override
  public Timer after(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public long nowNanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public void soon(Runnable task) {
    task.run();
  }
}
