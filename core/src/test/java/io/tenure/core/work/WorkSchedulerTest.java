package io.tenure.core.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tenure.core.rpc.Async;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Who gets how much of a thread whose turns the test makes as long as it likes. */
class WorkSchedulerTest {
  private static final long MICRO = 1_000;
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1_000 * MILLI;

  private final Turns thread = new Turns();
  private final WorkScheduler work = new WorkScheduler(thread, _ -> {}, 1L << 30);
  private final Map<Work, Long> usedNanos = new EnumMap<>(Work.class);
  private long allUsedNanos;
  private int slowness = 1;
  private int granted;
  private int refusals;
  private int unsaved;
  private long longestWriteWaitNanos;

  @Test
  void onAnIdleThreadTheMostImportantClassGetsMuchAndTheOthersTheirShares() {
    List.of(Work.TIDY, Work.BULK, Work.REPAIR).forEach(this::keepBusy);
    thread.run(SECOND, 10 * MICRO);
    assertThat(share(Work.REPAIR)).isBetween(0.3, 0.5);
    assertThat(share(Work.BULK)).isBetween(0.025, 0.045);
    assertThat(share(Work.TIDY)).isBetween(0.006, 0.012);
  }

  @Test
  void theGapsShrinkAsTurnsGrowButTheShareIsLeft() {
    keepBusy(Work.BULK);
    thread.every(SECOND, work::noteClaim);
    var shares = new ArrayList<Double>();
    for (long turn : List.of(10 * MICRO, MILLI, 20 * MILLI)) {
      thread.run(2 * SECOND, turn);
      usedNanos.clear();
      thread.run(SECOND, turn);
      shares.add(share(Work.BULK));
    }
    assertThat(shares.get(0)).isGreaterThan(0.3);
    assertThat(shares.get(1)).isBetween(0.05, 0.15);
    assertThat(shares.get(2)).isBetween(0.025, 0.045);
  }

  @Test
  void whileClientsAreTurnedAwayALastCopyKeepsAQuarterAndAllOtherWorkStillAdvances() {
    List<Work> others = List.of(Work.HANDOVER, Work.BULK);
    others.forEach(this::keepBusy);
    keepBusy(Work.REFILL);
    keepBusy(Work.URGENT);
    thread.every(SECOND, work::noteClaim);
    thread.every(SECOND / 10, this::turnAClaimAway);
    thread.every(2 * MILLI, () -> work.tax(MILLI));

    assertThat(shareAfter(5, Work.URGENT)).isCloseTo(0.2, within(0.05));
    assertThat(others).map(this::share).allMatch(share -> share > 0.005 && share < 0.012);
    assertThat(share(Work.REFILL)).isBetween(0.025, 0.045);
    assertThat(work.isHeldBack(Work.REFILL)).isTrue();
  }

  @Test
  void atSevenTenthsOfTheGreatestLoadARepairHasItsQuarterAtOnceAndNothingIsRefused() {
    thread.every(SECOND, work::noteClaim);
    offer(5, 7, this::claim);
    keepBusy(Work.REFILL);

    for (int second = 0; second < 5; second++) {
      usedNanos.clear();
      offer(1, 7, () -> claimAgainUpTo(0));
      assertThat(share(Work.REFILL)).isGreaterThan(0.18);
    }

    assertThat(refusals).isZero();
    assertThat(work.isHeldBack(Work.REFILL)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "full-cluster-repairs-slowly: a repair gives way to calls, down to its least share",
      withExceptions = AssertionError.class)
  void aRepairHasItsQuarterAtTheGreatestLoadToo() {
    thread.every(SECOND, work::noteClaim);
    offer(5, 10, this::claim);
    keepBusy(Work.REFILL);

    offer(10, 10, this::claim);

    assertThat(share(Work.REFILL) / 10).isGreaterThan(0.18);
  }

  @Test
  void gentleWorkTakesAnIdleThreadOnlyWhileNobodyClaimsAtEitherEnd() {
    keepBusy(Work.TIDY);
    assertThat(shareAfter(0, Work.TIDY)).isGreaterThan(0.3);
    work.noteClaim();
    assertThat(shareAfter(0, Work.TIDY)).isBetween(0.006, 0.015);
    assertThat(shareAfter(5, Work.TIDY)).isGreaterThan(0.3);

    thread.every(SECOND / 10, () -> work.noteClientsAfar(true));
    assertThat(shareAfter(5, Work.TIDY)).isBetween(0.006, 0.015);
  }

  @Test
  void aHandoverThatAHostsOwnClientsFeelHasItsEighthAtOnceAndNeverMore() {
    keepBusy(Work.HANDOVER);
    assertThat(shareAfter(0, Work.HANDOVER)).isGreaterThan(0.3);
    work.noteClaim();
    assertThat(shareAfter(0, Work.HANDOVER)).isBetween(0.08, 0.125);

    thread.every(SECOND, work::noteClaim);
    thread.every(SECOND / 10, () -> work.noteClientsAfar(true));
    for (int second = 0; second < 60; second++) {
      assertThat(shareAfter(0, Work.HANDOVER)).isBetween(0.06, 0.125);
    }
  }

  @Test
  void aSenderWithNoClientsIsNotHeldToTheEighthOfOneBusyReceiver() {
    thread.every(SECOND / 10, () -> work.noteClientsAfar(true));
    keepBusy(Work.HANDOVER);

    assertThat(shareAfter(5, Work.HANDOVER)).isBetween(0.3, 0.5);
  }

  @Test
  void gentleWorkThatNobodyFeelsSoonHasMuchOfTheThread() {
    claimsWaitLongerBy(0);
    keepBusy(Work.HANDOVER);

    assertThat(shareAfter(15, Work.HANDOVER)).isGreaterThan(0.25);
  }

  /** Here each hundredth of the thread costs claims 2%, so they feel it at about 7%. */
  @Test
  void gentleWorkThatIsFeltKeepsTheWaitsWithinAFifthAndStillAdvances() {
    List<Long> waits = claimsWaitLongerBy(2);
    thread.run(10 * SECOND, 20 * MICRO);
    long steady = p99(waits);
    keepBusy(Work.REPAIR);
    thread.run(10 * SECOND, 20 * MICRO);
    waits.clear();
    usedNanos.clear();

    thread.run(30 * SECOND, 20 * MICRO);

    assertThat((double) p99(waits) / steady).isLessThan(1.2);
    assertThat(share(Work.REPAIR) / 30).isBetween(0.03, 0.1);
  }

  @Test
  void aHandoverThatIsFeltKeepsTheWaitsWithinAFifthForItsFirstTwentySeconds() {
    List<Long> waits = claimsWaitLongerBy(2);
    thread.run(10 * SECOND, 20 * MICRO);
    long steady = p99(waits);
    waits.clear();
    keepBusy(Work.HANDOVER);

    thread.run(20 * SECOND, 20 * MICRO);

    assertThat((double) p99(waits) / steady).isLessThan(1.2);
  }

  @Test
  void aHandoverThatIsFeltKeepsTheWaitsWithinAFifthAndStillAdvances() {
    List<Long> waits = claimsWaitLongerBy(2);
    thread.run(10 * SECOND, 20 * MICRO);
    long steady = p99(waits);
    keepBusy(Work.HANDOVER);
    thread.run(10 * SECOND, 20 * MICRO);
    waits.clear();
    usedNanos.clear();

    thread.run(30 * SECOND, 20 * MICRO);

    assertThat((double) p99(waits) / steady).isLessThan(1.2);
    assertThat(share(Work.HANDOVER) / 30).isBetween(0.03, 0.1);
  }

  @Test
  @ExpectedToFail(
      value = "retirement-is-felt: a handover has an eighth, however much clients feel that",
      withExceptions = AssertionError.class)
  void aHandoverThatIsFeltKeenlyKeepsTheWaitsWithinAHalf() {
    List<Long> waits = claimsWaitLongerBy(8);
    thread.run(10 * SECOND, 20 * MICRO);
    long steady = p99(waits);
    waits.clear();
    keepBusy(Work.HANDOVER);

    thread.run(20 * SECOND, 20 * MICRO);

    assertThat((double) p99(waits) / steady).isLessThan(1.5);
  }

  @Test
  void aHostThatRefusesOnlySavesIsOverloadedAndAPurgeKeepsItsLeastShare() {
    thread.every(SECOND, work::noteClaim);
    keepBusy(Work.PURGE);
    Runnable save =
        () ->
            work.run(
                Work.OWNER,
                0,
                Timings.OWNER_PATIENCE_NANOS,
                () -> Async.of(thread.now += 100 * MICRO));
    offer(4, 20, save);
    usedNanos.clear();

    offer(1, 20, save);

    assertThat(work.isOverloaded()).isTrue();
    assertThat(share(Work.PURGE)).isBetween(0.025, 0.045);
  }

  @Test
  void onANoisyMachineWhereAllWorkSeemsFeltALargeHandoverStillEndsWithinNinetySeconds() {
    thread.every(100 * MILLI, () -> thread.now += 40 * MILLI);
    thread.every(SECOND / 10, () -> work.noteClientsAfar(true));
    keepBusy(Work.HANDOVER);

    thread.run(90 * SECOND, 20 * MICRO);

    assertThat(usedNanos.get(Work.HANDOVER)).isGreaterThan(8 * SECOND);
  }

  @Test
  void aRepairKeepsItsQuarterOnAThreadThatIsLateButHasNoQueue() {
    thread.every(SECOND, work::noteClaim);
    keepBusy(Work.REFILL);

    thread.run(10 * SECOND, 30 * MILLI);

    assertThat(share(Work.REFILL) / 10).isGreaterThan(0.18);
  }

  @Test
  void aRepairKeepsItsQuarterWhileCallsWaitForASlowFollowerAndAreRefusedForIt() {
    thread.every(SECOND, work::noteClaim);
    thread.every(SECOND / 10, () -> work.shed(Work.CLAIM));
    work.watch(() -> 1_800);
    keepBusy(Work.REFILL);

    thread.run(10 * SECOND, MILLI);

    assertThat(share(Work.REFILL) / 10).isGreaterThan(0.18);
    assertThat(work.isShedding()).isFalse();
  }

  /** Each stall comes while the calls of the one before are still being started. */
  @Test
  void aRepairKeepsItsQuarterOnAHostWhoseQueuesComeOnlyOfStalls() {
    thread.every(SECOND, work::noteClaim);
    thread.every(
        SECOND / 2,
        () -> {
          IntStream.range(0, 600).forEach(_ -> work.run(Work.CLAIM, 0, SECOND, () -> Async.DONE));
          thread.now += 120 * MILLI;
        });
    keepBusy(Work.REFILL);

    thread.run(20 * SECOND, 2 * MILLI);

    assertThat(share(Work.REFILL) / 20).isGreaterThan(0.18 * 0.8);
  }

  @Test
  void aRepairGivesWayWhileCallsWaitForThisHostsOwnDisk() {
    thread.every(SECOND, work::noteClaim);
    work.watchDisk(() -> SECOND);
    keepBusy(Work.REFILL);

    thread.run(5 * SECOND, 20 * MILLI);

    assertThat(work.isHeldBack(Work.REFILL)).isTrue();
  }

  @Test
  void aShareThatTidyingLeftUnusedIsNotHandedToADrainAtOnce() {
    claimsWaitLongerBy(0);
    keepBusy(Work.TIDY);
    assertThat(shareAfter(30, Work.TIDY)).isBetween(0.015, 0.03);

    keepBusy(Work.REPAIR);

    assertThat(shareAfter(0, Work.REPAIR)).isLessThan(0.07);
  }

  @Test
  void aGentleClassThatIsHeldBackHoldsNoOtherBack() {
    List.of(Work.HANDOVER, Work.BULK).forEach(this::keepBusy);
    work.noteClaim();
    assertThat(shareAfter(0, Work.BULK)).isGreaterThan(0.25);
  }

  @Test
  void parcelsGoManyToATurnOnlyWhileNobodyClaims() {
    keepBusy(Work.BULK);
    thread.run(1, 10 * MICRO);
    assertThat(usedNanos.get(Work.BULK)).isBetween(2 * MILLI, 4 * MILLI);

    work.noteClaim();
    usedNanos.clear();
    thread.run(1, SECOND);
    assertThat(usedNanos.get(Work.BULK)).isLessThan(MILLI);
  }

  @Test
  void smallGentleStepsComeSeldomAndTogether() {
    var turns = new ArrayList<Long>();
    work.noteClaim();
    for (int i = 0; i < 5_000; i++) {
      work.run(Work.TIDY, () -> Async.of(turns.add(thread.now)));
    }
    thread.run(SECOND, 10 * MICRO);
    assertThat(turns.stream().distinct().count()).isBetween(20L, 35L);
    assertThat(turns).hasSizeGreaterThan(250);
  }

  @Test
  void aStepEndsByTheClockOrByItsBytes() {
    var counts = new ArrayList<Integer>();
    for (long[] each : new long[][] {{10 * MICRO, 0}, {0, 10_000}}) {
      work.run(
          Work.BULK,
          () -> {
            int items = 0;
            do {
              items++;
              thread.now += each[0];
            } while (work.moved(each[1]));
            return Async.of(counts.add(items));
          });
    }
    thread.run(SECOND, 10 * MICRO);
    assertThat(counts).containsExactly(10, 10);
  }

  @Test
  void aStepThatRunsOutOfPatienceIsRefusedUntouched() {
    work.charge(Work.REPAIR, SECOND);
    Async<Long> late = work.run(Work.REPAIR, 0, MILLI, () -> Async.of(use(Work.REPAIR)));
    Async<Long> patient = work.run(Work.REPAIR, () -> Async.of(0L));
    thread.run(2 * SECOND, MILLI);
    assertThat(late.recover(refusal -> Async.of(-1L)).now()).isEqualTo(-1);
    assertThat(patient.now()).isZero();
    assertThat(usedNanos).isEmpty();
  }

  @Test
  void prefetchesGoLastAndAreShedFirstWithoutStartingARush() {
    var started = new ArrayList<Work>();
    var refused = new ArrayList<Work>();
    for (Work kind : List.of(Work.PREFETCH, Work.CLAIM)) {
      long patience = kind == Work.CLAIM ? SECOND : 50 * MILLI;
      for (int i = 0; i < 1_000; i++) {
        work.run(kind, 0, patience, () -> Async.of(kind))
            .whenDone(started::add, _ -> refused.add(kind));
      }
    }
    thread.run(SECOND, 10 * MILLI);
    assertThat(started.subList(128, started.size())).hasSize(1_000).containsOnly(Work.CLAIM);
    assertThat(refused).hasSize(872).containsOnly(Work.PREFETCH);
  }

  /** The thread can carry 10,000 claims a second, with their three writes each. */
  @Test
  void atTenTimesTheGreatestLoadWithRepeatsEverySaveIsInTimeAndRenewalsGetTheThread() {
    offer(3, 5, this::claim);
    var ticks = new ArrayList<Long>();
    thread.every(10 * MILLI, () -> ticks.add(thread.now));

    for (int second = 0; second < 12; second++) {
      offer(1, 100, () -> claimAgainUpTo(2));
      assertThat(longestWriteWaitNanos).isLessThan(3 * SECOND);
    }

    assertThat(IntStream.range(1, ticks.size()).mapToObj(i -> ticks.get(i) - ticks.get(i - 1)))
        .allMatch(gap -> gap < 30 * MILLI);
    offer(5, 5, this::claim);
    assertThat(offer(1, 5, this::claim).getFirst()).isBetween(4_950, 5_050);
    assertThat(unsaved).as("only those of the last two seconds' holds").isLessThan(2 * 3 * 5_000);
  }

  @Test
  void underLastingOverloadTheThreadStaysFullAndSavesWaitUnderASecond() {
    List<Second> lasting = lastingOverload();

    assertThat(lasting.stream().mapToInt(Second::grants).average().orElseThrow())
        .isGreaterThan(9_000);
    assertThat(lasting).allMatch(each -> each.grants() > 1_000 && each.saveMillis() < 750);
  }

  @Test
  @ExpectedToFail(
      value = "saves-wait-in-overload: claims come in waves, and their writes pile up",
      withExceptions = AssertionError.class)
  void underLastingOverloadClaimsComeEvenlySoThatTheirWritesDoNotPileUp() {
    assertThat(lastingOverload())
        .allMatch(each -> each.grants() > 5_000 && each.grants() < 11_000)
        .allMatch(each -> each.saveMillis() < 150);
  }

  private record Second(int grants, long saveMillis) {}

  /** The last nine of twelve seconds at 2.5 times the greatest load. */
  private List<Second> lastingOverload() {
    offer(3, 5, this::claim);
    offer(3, 25, this::claim);
    var seconds = new ArrayList<Second>();
    while (seconds.size() < 9) {
      seconds.add(new Second(offer(1, 25, this::claim).getFirst(), longestWriteWaitNanos / MILLI));
    }
    return seconds;
  }

  /** One of 20 hosts that inherit 6.4 million objects needs about 8 s of its thread for them. */
  @Test
  void aLargeHandoverBesideSevenTenthsOfTheGreatestLoadEndsWithinTheOwnersMinute() {
    claimsWaitLongerBy(0.5);
    offer(5, 7, this::claim);
    keepBusy(Work.HANDOVER);

    offer(60, 7, () -> claimAgainUpTo(0));

    assertThat(usedNanos.get(Work.HANDOVER)).isGreaterThan(8 * SECOND);
    assertThat(refusals).isZero();
  }

  @Test
  void aLaunchThatFitsIsRefusedForUnderASecondAfterAStall() {
    offer(5, 3, this::claimUntilGranted);
    slowness = 5;
    offer(2, 7, () -> claimAgainUpTo(2));
    slowness = 1;
    offer(1, 7, () -> claimAgainUpTo(2));
    int untilThen = refusals;

    offer(5, 7, () -> claimAgainUpTo(2));

    assertThat(refusals).isPositive().isEqualTo(untilThen);
  }

  @Test
  void atThreeTimesTheGreatestLoadMostOfItIsServedAndRefusalsEndWithTheBurst() {
    offer(3, 5, this::claim);

    List<Integer> burst = offer(20, 30, this::claim);
    offer(2, 5, this::claim);

    assertThat(burst.stream().mapToInt(each -> each).average().orElseThrow()).isGreaterThan(9_000);
    assertThat(offer(1, 5, this::claim).getFirst()).isBetween(4_950, 5_050);
    assertThat(longestWriteWaitNanos).isLessThan(10 * MILLI);
  }

  @Test
  void everySecondOfABurstHasGrants() {
    offer(3, 5, this::claim);

    assertThat(offer(5, 30, this::claim)).allMatch(each -> each > 1_000);
  }

  @Test
  void refusalsEndSoonAfterSlowDisksHaveRecovered() {
    offer(10, 8, this::claim);
    work.watch(() -> 20_000);
    offer(20, 8, this::claim);

    work.watch(() -> 0);
    offer(5, 8, this::claim);

    assertThat(offer(5, 8, this::claim)).allMatch(each -> each > 7_950);
  }

  @Test
  void refusalsEndSoonAfterASlowMachineHasRecovered() {
    offer(10, 8, this::claim);
    slowness = 3;
    List<Integer> slow = offer(40, 8, this::claim);

    slowness = 1;
    offer(5, 8, this::claim);

    assertThat(offer(5, 8, this::claim)).allMatch(each -> each > 7_950);
    assertThat(slow.stream().mapToInt(each -> each).average().orElseThrow()).isGreaterThan(2_500);
  }

  @Test
  void aLoadThatFitsIsNotRefusedForARepair() {
    assertNothingIsRefusedFor(Work.REFILL);
  }

  @Test
  void aLoadThatFitsIsNotRefusedForAHandover() {
    assertNothingIsRefusedFor(Work.HANDOVER);
  }

  @Test
  void aLoadThatFitsIsNotRefusedForTidying() {
    assertNothingIsRefusedFor(Work.TIDY);
  }

  private void assertNothingIsRefusedFor(Work kind) {
    thread.every(SECOND, work::noteClaim);
    offer(5, 9, this::claim);
    keepBusy(kind);

    offer(60, 9, () -> claim().whenDone(_ -> {}, _ -> refusals++));

    assertThat(refusals).isZero();
    assertThat(share(kind) / 60).isGreaterThan(0.015);
  }

  /** Its machine runs it for two thirds of the time, which is enough for 6,600 claims a second. */
  @Test
  void aHostThatOftenStandsStillStopsRefusingOnceItHasCaughtUp() {
    thread.every(100 * MILLI, () -> thread.now += 50 * MILLI);
    offer(10, 5, this::claimUntilGranted);
    thread.after(0, () -> IntStream.range(0, 200).forEach(_ -> claimUntilGranted()));
    thread.after(1, () -> thread.now += 400 * MILLI);
    offer(5, 5, this::claimUntilGranted);
    int untilCaughtUp = refusals;

    offer(10, 5, this::claimUntilGranted);

    assertThat(refusals).isPositive().isEqualTo(untilCaughtUp);
  }

  /**
   * A thousand claims a second wait 1 to 3 ms, and longer by so many times the share of the thread
   * that background work had in the last 50 ms. Gives their waits.
   */
  private List<Long> claimsWaitLongerBy(double factor) {
    var waits = new ArrayList<Long>();
    var random = new Random(1);
    var used = new ArrayDeque<Long>();
    thread.every(
        MILLI,
        () -> {
          used.add(allUsedNanos);
          long before = used.size() > 50 ? used.remove() : allUsedNanos;
          double share = (allUsedNanos - before) / (50.0 * MILLI);
          waits.add((long) (random.nextLong(MILLI, 3 * MILLI) * (1 + factor * share)));
          work.noteClaim();
          work.noteWait(waits.getLast());
        });
    return waits;
  }

  private static long p99(List<Long> waits) {
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }

  /** Gives the grants of each second. */
  private List<Integer> offer(int seconds, int perMilli, Runnable claim) {
    var grants = new ArrayList<Integer>();
    while (grants.size() < seconds) {
      granted = 0;
      longestWriteWaitNanos = 0;
      for (int milli = 0; milli < 1_000; milli++) {
        thread.after(milli * MILLI, () -> IntStream.range(0, perMilli).forEach(_ -> claim.run()));
      }
      thread.run(SECOND, 10 * MICRO);
      grants.add(granted);
    }
    return grants;
  }

  private void claimUntilGranted() {
    claim()
        .whenDone(
            _ -> {},
            _ ->
                thread.after(
                    (Timings.RETRY_AFTER_MS + ++refusals % 200) * MILLI, this::claimUntilGranted));
  }

  private void claimAgainUpTo(int times) {
    claim()
        .whenDone(
            _ -> {},
            _ -> {
              int afterMs = Timings.RETRY_AFTER_MS + ++refusals % 200;
              if (times > 0) {
                thread.after(afterMs * MILLI, () -> claimAgainUpTo(times - 1));
              }
            });
  }

  private Async<Integer> claim() {
    return work.run(
        Work.CLAIM,
        0,
        Timings.CLAIM_PATIENCE_NANOS,
        () -> {
          thread.now += 10 * MICRO * slowness;
          long holdNanos = (500 + granted * 37L % 1_500) * MILLI;
          for (int i = 1; i <= 3; i++) {
            thread.after(Math.min(i, 2) * holdNanos / 2, () -> write(thread.now));
            unsaved++;
          }
          return Async.of(granted++);
        });
  }

  /** It is repeated until it is saved. */
  private void write(long askedNanos) {
    work.run(
            Work.OWNER,
            0,
            Timings.OWNER_PATIENCE_NANOS,
            () -> {
              thread.now += 30 * MICRO * slowness;
              longestWriteWaitNanos = Math.max(longestWriteWaitNanos, thread.now - askedNanos);
              return Async.of(--unsaved);
            })
        .whenDone(
            _ -> {}, _ -> thread.after(Timings.RETRY_AFTER_MS * MILLI, () -> write(askedNanos)));
  }

  private void turnAClaimAway() {
    work.watch(() -> 20_000);
    assertThat(claim().succeeded()).isFalse();
    work.watch(() -> 0);
  }

  private void keepBusy(Work kind) {
    work.run(kind, () -> Async.of(use(kind))).always(() -> keepBusy(kind));
  }

  private long use(Work kind) {
    thread.now += Background.SLICE_NANOS;
    allUsedNanos += Background.SLICE_NANOS;
    return usedNanos.merge(kind, Background.SLICE_NANOS, Long::sum);
  }

  /** In the second after so many, on a thread with nothing else to do. */
  private double shareAfter(int seconds, Work kind) {
    thread.run(seconds * SECOND, 20 * MICRO);
    usedNanos.clear();
    thread.run(SECOND, 20 * MICRO);
    return share(kind);
  }

  private double share(Work kind) {
    return (double) usedNanos.getOrDefault(kind, 0L) / SECOND;
  }
}
