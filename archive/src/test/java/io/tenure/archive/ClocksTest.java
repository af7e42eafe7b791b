package io.tenure.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.FeedPages;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClocksTest {
  private static final long EPOCH_MS = 1_800_000_000_000L;
  private static final List<String> JOINED = List.of("a", "b");

  private final Clocks clocks = new Clocks();

  @Test
  void slowAnswersShowNoSkew() {
    answer("a", 1000, 1001, 1900);
    answer("b", 1000, 1899, 1900);
    assertThat(clocks.skewMsSince(nanos(1000))).isZero();
  }

  @Test
  void aClockThatIsAheadShowsLessTheRoundTrips() {
    answer("a", 1000, 1001, 1002);
    answer("b", 1000, 1151, 1002);
    assertThat(clocks.skewMsSince(nanos(1000))).isEqualTo(148);
  }

  @Test
  void aStepOfEveryClockShowsUntilItIsPast() {
    answer("a", 20_000, 20_000, 20_000);
    answer("a", 21_000, 11_000, 21_000);
    answer("a", 30_000, 20_000, 30_000);
    assertThat(clocks.skewMsSince(nanos(21_000))).isEqualTo(10_000);
    assertThat(clocks.skewMsSince(nanos(30_000))).isZero();
  }

  @Test
  void aStampFromTheFutureShowsAJumpThatNobodyWatched() {
    answer("a", 1000, 1000, 1000);
    clocks.noteStamp(EPOCH_MS + 61_000, nanos(1000));
    assertThat(clocks.skewMsSince(nanos(1000))).isEqualTo(60_000);
  }

  @Test
  void aSpareClustersClockDoesNotCount() {
    answer("a", 1000, 1000, 1000);
    answer("spare", 1000, 9000, 1000);
    assertThat(clocks.skewMsSince(nanos(1000))).isZero();
  }

  @Test
  void aSilentClusterOrAPauseLeavesTheClocksUnwatched() {
    answer("a", 1000, 1000, 1000);
    assertThat(clocks.hasWatchedSince(nanos(1000), JOINED)).isFalse();
    answer("b", 2000, 2000, 2000);
    assertThat(clocks.hasWatchedSince(nanos(1000), JOINED)).isTrue();
    answer("a", 60_000, 60_000, 60_000);
    assertThat(clocks.hasWatchedSince(nanos(1000), JOINED)).isFalse();
  }

  private void answer(String cluster, long askedMs, long clockMs, long answeredMs) {
    var pages = FeedPages.newBuilder().addAllJoined(JOINED).setNowMs(EPOCH_MS + clockMs).build();
    clocks.noteAnswer(cluster, pages, nanos(askedMs), nanos(answeredMs));
  }

  private static long nanos(long ms) {
    return Duration.ofMillis(ms).toNanos();
  }
}
