package io.tenure.host.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Probe.Awaited;
import io.tenure.core.port.Scheduler;
import io.tenure.host.monitor.Top.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class SpotlightTest {
  private static final long HOUR_MS = 3_600_000;

  private final Clock clock = new Clock();
  private final List<String> log = new ArrayList<>();
  private final Spotlight spotlight = spotlight("h1");

  @Test
  void ofWaitsSideBySideTheLastToEndIsNamed() {
    Call save = begin("ann");
    for (int round = 0; round < 2; round++) {
      long since = clock.nanos;
      clock.run(20);
      spotlight.waited(Awaited.DISK, since);
      clock.run(10);
      waited(Awaited.REPLICA, "h2", since, 0);
      clock.run(120);
      waited(Awaited.REPLICA, "h3", since, 0);
    }

    Top.Slow slow = end(save);

    assertThat(slow.stage() + " " + slow.awaited()).isEqualTo("replica h3");
    assertThat(slow.stageMs()).isEqualTo(300);
  }

  @Test
  void aWaitThatConcernedOtherCallsIsNotBlamed() {
    Call save = begin("ann");
    clock.run(200);
    spotlight.waitedLong(new Probe.Wait(Awaited.REPLICA, "h3", save.admittedNanos, 0, _ -> false));

    assertThat(end(save).stage()).isEqualTo(Stage.OBJECT);
  }

  @Test
  void aHostThatStoodStillBlamesNeitherItsDiskNorItsPeers() {
    Call save = begin("ann");
    clock.nanos += MILLISECONDS.toNanos(1_500);
    spotlight.waited(Awaited.DISK, save.admittedNanos);
    waited(Awaited.REPLICA, "h3", save.admittedNanos, 0);

    Top.Slow slow = end(save);

    assertThat(slow.stage() + " " + slow.awaited()).isEqualTo("pause h1");
    assertThat(spotlight.top(HOUR_MS).hosts().getFirst().longestSyncMs()).isLessThan(30);
  }

  @Test
  void aDiskThatHangsIsNamedThoughItsSyncNeverEnds() {
    Call save = begin("ann");
    spotlight.watchDisk(() -> clock.nanos - save.admittedNanos);
    clock.run(4_000);

    assertThat(end(save).stage()).isEqualTo(Stage.DISK);
  }

  @Test
  void distanceAndOwnersRankBelowAShorterStall() {
    Call far = begin("far");
    clock.run(400);
    waited(Awaited.STANDBY, "jpn", far.admittedNanos, 390);
    end(far);
    Call contended = new Call("wanted", "CONTENDED", clock.nanos);
    spotlight.admitted();
    clock.run(5_000);
    end(contended);
    Call stalled = begin("stalled");
    clock.run(150);
    end(stalled);

    assertThat(spotlight.top(HOUR_MS).slowest())
        .extracting(Top.Slow::stage)
        .containsExactlyInAnyOrder(Stage.OBJECT, Stage.STANDBY, Stage.OWNER)
        .startsWith(Stage.OBJECT);
  }

  @Test
  void aFloodOfSlowCallsIsLoggedAtABoundedRateAndKeepsItsWorst() {
    for (int call = 0; call < 20_000; call++) {
      clock.run(1);
      spotlight.admitted();
      long tookNanos = MILLISECONDS.toNanos(call == 12_345 ? 900 : 200);
      spotlight.answered(new Call("p\n" + call, "OK", clock.nanos - tookNanos));
    }

    assertThat(log)
        .hasSizeBetween(3, 5)
        .allMatch(
            line -> line.contains("slow call: WRITE of \"bags\" ended") && !line.contains("\n"));
    assertThat(spotlight.top(HOUR_MS).slowest()).hasSize(Top.SHOWN);
    assertThat(spotlight.top(HOUR_MS).slowest().getFirst().object()).isEqualTo("bags/p\n12345");
  }

  @Test
  void aSlowCallIsKeptForAnHourAndAnIdleHostKeepsNoTimer() {
    Call save = begin("ann");
    clock.run(150);
    end(save);
    clock.run(HOUR_MS - 1_000);

    assertThat(spotlight.top(HOUR_MS).slowest()).hasSize(1);
    assertThat(spotlight.top(60_000).slowest()).isEmpty();
    assertThat(clock.timers).isEmpty();
  }

  @Test
  void theHottestObjectOfTheLastMinuteIsFoundAmongOthers() {
    for (int call = 0; call < 120; call++) {
      spotlight.answered(begin("earlier"));
    }
    clock.run(70_000);
    spotlight.answered(begin("cold"));
    for (int call = 0; call < 120; call++) {
      spotlight.answered(begin("hot"));
    }

    assertThat(spotlight.top(HOUR_MS).hottest())
        .singleElement()
        .satisfies(
            hot -> {
              assertThat(hot.object()).isEqualTo("bags/hot");
              assertThat(hot.calls()).isBetween(100L, 140L);
            });
  }

  @Test
  void aClusterJoinsASlowSaveToTheDiskOfTheReplicaThatItAwaited() {
    Spotlight third = spotlight("h3");
    Call save = begin("ann");
    clock.run(300);
    third.waited(Awaited.DISK, clock.nanos - MILLISECONDS.toNanos(140));
    waited(Awaited.REPLICA, "h3", save.admittedNanos, 0);
    end(save);

    Top all = ClusterTop.join(List.of(spotlight.top(HOUR_MS), third.top(HOUR_MS)));

    assertThat(all.slowest().getFirst().cause()).isEqualTo("its disk took up to 140 ms to sync");
  }

  @Test
  void aPauseInTheSameMinuteDoesNotHideASlowDisk() {
    Call save = begin("ann");
    clock.run(300);
    waited(Awaited.REPLICA, "h3", save.admittedNanos, 0);
    end(save);
    Top own = spotlight.top(HOUR_MS);
    Spotlight third = spotlight("h3");
    third.waited(Awaited.DISK, clock.nanos - MILLISECONDS.toNanos(140));
    clock.nanos += MILLISECONDS.toNanos(400);
    clock.run(50);

    Top all = ClusterTop.join(List.of(own, third.top(HOUR_MS)));

    assertThat(all.slowest().getFirst().cause()).contains("140 ms to sync", "stood still");
  }

  private Spotlight spotlight(String host) {
    return new Spotlight(
        new Peer("eu", host, 1, new Address(host + ":1")), clock, _ -> {}, log::add);
  }

  private Call begin(String id) {
    spotlight.admitted();
    return new Call(id, "OK", clock.nanos);
  }

  private void waited(Awaited what, String whom, long sinceNanos, long roundTripMs) {
    long roundTripNanos = MILLISECONDS.toNanos(roundTripMs);
    spotlight.waitedLong(new Probe.Wait(what, whom, sinceNanos, roundTripNanos, _ -> true));
  }

  private Top.Slow end(Call call) {
    spotlight.answered(call);
    return spotlight.top(HOUR_MS).slowest().getFirst();
  }

  private record Call(
      String className,
      String id,
      String kind,
      String outcome,
      long shard,
      String passedTo,
      long admittedNanos,
      long queuedNanos,
      long untilServedNanos)
      implements Probe.Call {
    Call(String id, String outcome, long admittedNanos) {
      this("bags", id, "WRITE", outcome, 1L << 32, "", admittedNanos, 0, 0);
    }
  }

  private static final class Clock implements Scheduler {
    private record Due(long nanos, Runnable task) {}

    final PriorityQueue<Due> timers = new PriorityQueue<>(Comparator.comparingLong(Due::nanos));
    long nanos = -MILLISECONDS.toNanos(100);

    void run(long ms) {
      long end = nanos + MILLISECONDS.toNanos(ms);
      while (!timers.isEmpty() && timers.element().nanos() <= end) {
        nanos = Math.max(nanos, timers.element().nanos());
        timers.remove().task().run();
      }
      nanos = end;
    }

    @Override
    public long nowNanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return 1_000 * HOUR_MS + 1_000 + nanos / 1_000_000;
    }

    @Override
    public Timer after(long delayNanos, Runnable task) {
      var due = new Due(nanos + delayNanos, task);
      timers.add(due);
      return () -> timers.remove(due);
    }

    @Override
    public void soon(Runnable task) {
      after(0, task);
    }
  }
}
