package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.condition.OS.LINUX;

import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;

class RestsTest {
  private static final long MICROS = 1_000;
  private static final long TURN_NANOS = 1_000 * MICROS;

  private CoreWaits counted = CoreWaits.NONE;
  private final Rests rests = new Rests(() -> counted, () -> this.now / (1_000 * MICROS), 0);
  private long now;
  private long answerMicros = 1_000;
  private boolean crowded = true;
  private double ownShare = 0.25;
  private double running;
  private int changesInATurn = 1;
  private int callsInATurn;
  private long spacingMicros;

  @Test
  void aThreadThatGetsACoreAtOnceNeverRests() {
    assertThat(restAfter(5_000, 100)).isZero();
  }

  @Test
  void theRestFollowsTheWaitForACoreUpToSixMilliseconds() {
    assertThat(restAfter(5_000, 400)).isBetween(2_900 * MICROS, 3_000 * MICROS);
    assertThat(restAfter(5_000, 20_000)).isBetween(5_900 * MICROS, 6_000 * MICROS);
    assertThat(restAfter(15_000, 20)).isZero();
  }

  @Test
  void besideSlowAnswersItIsAThirdOfOneUpToTwelveMilliseconds() {
    answerMicros = 24_000;
    assertThat(restAfter(5_000, 400)).isBetween(7_900 * MICROS, 8_000 * MICROS);
    answerMicros = 500_000;
    assertThat(restAfter(5_000, 400)).isBetween(11_900 * MICROS, 12_000 * MICROS);
    assertThat(restAfter(5_000, 20))
        .as("though the rests have ended the waits")
        .isEqualTo(12_000 * MICROS);
    assertThat(restAfter(10_000, 20)).isZero();
  }

  @Test
  void slowAnswersEarnNoLongerRestThanFillsATurn() {
    answerMicros = 500_000;
    changesInATurn = 8;
    assertThat(restAfter(5_000, 300)).isBetween(3_900 * MICROS, 4_000 * MICROS);
  }

  @Test
  void aLoopThatNeedsRoomRestsTwoMillisecondsAndLongerIfItIsFullEvenSo() {
    running = 0.8;
    answerMicros = 5_000;
    callsInATurn = 10;
    assertThat(restAfter(12_000, 20)).isEqualTo(2_000 * MICROS);
    spacingMicros = 3_000;
    assertThat(restAfter(1, 20)).isEqualTo(5_000 * MICROS);
    crowded = false;
    assertThat(restAfter(200, 20)).as("for a lone caller").isZero();
  }

  @Test
  void slowAnswersAloneStartNoRest() {
    answerMicros = 500_000;
    assertThat(restAfter(5_000, 100)).isZero();
  }

  @Test
  void oneLongWaitStartsOnlyAShortRest() {
    restAfter(1_000, 20);
    restAfter(1, 500_000);
    assertThat(restAfter(100, 20)).isLessThan(1_000 * MICROS);
  }

  @Test
  void aThreadThatWaitsOnlyForItsOwnProcessNeverRests() {
    ownShare = 0.8;
    assertThat(restAfter(5_000, 1_000)).isZero();
  }

  @Test
  void aLoneCallerWaitsForNoRest() {
    restAfter(5_000, 1_000);
    crowded = false;
    assertThat(restAfter(200, 1_000)).isZero();
  }

  @Test
  @EnabledOnOs(LINUX)
  void theKernelCountsEachTimeThatAThreadIsGivenACore() {
    CoreWaits before = CoreWaits.ofThisThread();
    LockSupport.parkNanos(TURN_NANOS);
    LockSupport.parkNanos(TURN_NANOS);
    assertThat(CoreWaits.ofThisThread().runs()).isGreaterThan(before.runs());
  }

  private long restAfter(int turns, long waitMicros) {
    for (int turn = 0; turn < turns; turn++) {
      now += TURN_NANOS;
      counted =
          new CoreWaits(
              counted.ranNanos() + (long) (running * TURN_NANOS),
              counted.waitedNanos() + waitMicros * MICROS,
              counted.runs() + 1,
              counted.processNanos() + (long) (ownShare * TURN_NANOS));
      for (int change = 0; crowded && change < changesInATurn; change++) {
        rests.noteCrowd();
      }
      rests.noteCalls(callsInATurn);
      rests.noteAnswer(answerMicros * MICROS);
      rests.review(now, spacingMicros * MICROS);
    }
    return rests.nanos();
  }
}
