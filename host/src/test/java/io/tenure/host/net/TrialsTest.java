package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TrialsTest {
  private static final long MILLIS = 1_000_000;
  private static final int CYCLE = (int) Trials.CYCLE_MILLIS;

  /** Calls in a millisecond, and the loop's busy share, without rests and with them. */
  private record Load(double calls, double busy, double restingCalls, double restingBusy) {
    static final Load PLAYERS = new Load(10, 0.8, 10, 0.45);
    static final Load WAITING_CALLERS = new Load(12, 0.8, 5, 0.25);
  }

  private final FakeLoop loop = new FakeLoop(0);

  @Test
  void aStrainedLoopRestsForPlayersExceptInItsTrials() {
    loop.run(Load.PLAYERS, 3 * CYCLE);
    assertThat(loop.run(Load.PLAYERS, 100 * CYCLE)).isBetween(0.95, 0.97);
  }

  @Test
  void callersWhoWaitForEachAnswerMeetRestsOnlyInTrials() {
    assertThat(loop.run(Load.WAITING_CALLERS, 100 * CYCLE)).isLessThan(0.04);
  }

  @Test
  void callersWhoWouldLoseAFifthAreSparedToo() {
    assertThat(loop.run(new Load(10, 0.9, 8, 0.7), 100 * CYCLE)).isLessThan(0.04);
  }

  @Test
  void waitingCallersWhoGainByRestsGetThem() {
    assertThat(loop.run(new Load(10, 1, 12, 0.9), 100 * CYCLE)).isGreaterThan(0.9);
  }

  @Test
  void aLoopWithRoomNeverEvenTries() {
    assertThat(loop.run(new Load(10, 0.4, 10, 0.2), 10 * CYCLE)).isZero();
  }

  @Test
  void aBusyLoopWhoseBackupsAnswerQuicklyNeverEvenTries() {
    loop.answerMillis = 2;
    assertThat(loop.run(Load.PLAYERS, 10 * CYCLE)).isZero();
  }

  @Test
  void answersThatOnlyTheRestsMakeSlowDoNotKeepThemUp() {
    loop.run(Load.PLAYERS, 10 * CYCLE);
    loop.answerMillis = 2;
    loop.run(Load.PLAYERS, 2 * CYCLE);
    assertThat(loop.run(Load.PLAYERS, 10 * CYCLE)).isLessThan(0.01);
  }

  @Test
  void aLoopThatIsFullOfOtherWorkDoesNotRestForAFewCalls() {
    assertThat(loop.run(new Load(0.5, 1, 0.5, 1), 10 * CYCLE)).isZero();
  }

  @Test
  void theRestsEndWithinTwoTrialsOnceTheLoadHasFallen() {
    loop.run(Load.PLAYERS, 10 * CYCLE);
    var lighter = new Load(3, 0.4, 3, 0.2);
    loop.run(lighter, 2 * CYCLE);
    assertThat(loop.run(lighter, 10 * CYCLE)).isZero();
  }

  @Test
  void theRestsEndWithinTwoTrialsOnceCallersWait() {
    loop.run(Load.PLAYERS, 10 * CYCLE);
    loop.run(Load.WAITING_CALLERS, 2 * CYCLE);
    assertThat(loop.run(Load.WAITING_CALLERS, 10 * CYCLE)).isLessThan(0.04);
  }

  @Test
  void theRestsPauseAtOnceWhileFarFewerCallsComeThanWereTried() {
    loop.run(Load.PLAYERS, 10 * CYCLE + 1_000);
    var few = new Load(4, 0.4, 2, 0.1);
    loop.run(few, 400);
    assertThat(loop.run(few, 2_000)).isZero();
    loop.run(Load.PLAYERS, 400);
    assertThat(loop.run(Load.PLAYERS, 1_000)).isEqualTo(1);
  }

  @Test
  void oneTrialThatMeetsABurstChangesNothing() {
    loop.run(Load.PLAYERS, 10 * CYCLE);
    loop.run(new Load(30, 1, 10, 0.45), 400);
    assertThat(loop.run(Load.PLAYERS, CYCLE - 400)).isEqualTo(1);
  }

  @Test
  void threeTrialsInARowThatMeetSmallBurstsChangeNothing() {
    loop.run(Load.PLAYERS, 10 * CYCLE);
    for (int trial = 0; trial < 3; trial++) {
      loop.run(new Load(12, 0.9, 10, 0.45), 400);
      assertThat(loop.run(Load.PLAYERS, CYCLE - 400)).isEqualTo(1);
    }
  }

  @Test
  void hostsThatStartedAtDifferentTimesTryTogether() {
    var later = new FakeLoop(1_234);
    loop.run(Load.WAITING_CALLERS, 4 * CYCLE);
    later.run(Load.WAITING_CALLERS, 4 * CYCLE - 1_234);
    assertThat(later.restedAtMillis).isNotEmpty().isEqualTo(loop.restedAtMillis);
  }

  /** Were each to try the opposite of its own way, their effects on the callers would cancel. */
  @Test
  void aHostThatRestsAndOneThatDoesNotTryTheSameWayAtOnce() {
    var other = new FakeLoop(0);
    loop.run(Load.PLAYERS, 10 * CYCLE);
    other.run(Load.WAITING_CALLERS, 10 * CYCLE);
    loop.restedAtMillis.clear();
    other.restedAtMillis.clear();
    loop.run(Load.PLAYERS, 300);
    other.run(Load.WAITING_CALLERS, 300);
    assertThat(loop.restedAtMillis).containsAll(other.restedAtMillis).hasSizeBetween(150, 170);
    assertThat(other.restedAtMillis).hasSizeBetween(150, 170);
  }

  private static final class FakeLoop {
    final List<Long> restedAtMillis = new ArrayList<>();
    long answerMillis = 5;
    private final Random random = new Random(1);
    private final Trials trials;
    private long wallMillis;
    private long nowNanos;
    private long busyNanos;

    FakeLoop(long startMillis) {
      wallMillis = startMillis;
      trials = new Trials(() -> wallMillis, () -> busyNanos, nowNanos);
    }

    /** Returns the share of the time for which it rested. */
    double run(Load load, int millis) {
      int before = restedAtMillis.size();
      for (int left = millis; left > 0; left--) {
        wallMillis++;
        nowNanos += MILLIS;
        boolean rests = trials.wantsRest(nowNanos);
        if (rests) {
          restedAtMillis.add(wallMillis);
        }
        trials.noteCalls(arrivals(rests ? load.restingCalls : load.calls));
        trials.noteAnswer((answerMillis + (rests ? 3 : 0)) * MILLIS);
        busyNanos += (long) (MILLIS * (rests ? load.restingBusy : load.busy));
      }
      return (double) (restedAtMillis.size() - before) / millis;
    }

    /** Those of a Poisson process. */
    private int arrivals(double mean) {
      int count = 0;
      for (double at = random.nextExponential(); at < mean; at += random.nextExponential()) {
        count++;
      }
      return count;
    }
  }
}
