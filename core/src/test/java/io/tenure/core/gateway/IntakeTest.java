package io.tenure.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Parcel;
import io.tenure.core.work.Job;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class IntakeTest {
  private static final Request ACTIVATE =
      Request.newBuilder().setActivate(Activate.getDefaultInstance()).build();
  private static final Request RELEASE =
      Request.newBuilder().setRelease(Hold.getDefaultInstance()).build();
  private static final Request LARGE_WRITE =
      Request.newBuilder()
          .setWrite(Write.newBuilder().setState(ByteString.copyFrom(new byte[4 << 20])))
          .build();

  /** One start in 25 is a claim's, in the 25 slices of 128 before they are out of patience. */
  private static final int CLAIMS_TURNS = 128;

  private final Turns turns = new Turns();
  private final List<Request> started = new ArrayList<>();
  private final List<Refusal> refusals = new ArrayList<>();
  private final WorkScheduler work = new WorkScheduler(turns, _ -> {}, 2L << 30);
  private final Intake intake = new Intake(work, _ -> {});
  private int uncommitted;

  IntakeTest() {
    work.watch(() -> uncommitted);
  }

  @Test
  void aFloodGivesTheThreadBackAndOwnersOvertakeItOnceItIsLong() {
    offer(ACTIVATE, 1_000);
    turns.millis++;
    offer(RELEASE, 1);
    assertThat(started).hasSize(128);

    turns.next(1);
    assertThat(started).hasSize(256).containsOnly(ACTIVATE);
    turns.next(100);
    assertThat(started).hasSize(384).element(256).isEqualTo(RELEASE);
    turns.finish(1);
    assertThat(started).hasSize(1_001);
    assertThat(refusals).isEmpty();
  }

  @Test
  void activationsAreShedForWaitingFirstAndThenAllIsAsBefore() {
    offer(RELEASE, 10_000);
    offer(ACTIVATE, 500);
    turns.finish(10);

    assertThat(started).filteredOn(RELEASE::equals).hasSize(10_000);
    assertThat(started).filteredOn(ACTIVATE::equals).hasSize(CLAIMS_TURNS);
    assertThat(refusals).hasSize(500 - CLAIMS_TURNS);
    assertThat(refusals.getFirst().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(refusals.getFirst().failure().getRetryAfterMs()).isPositive();
    offer(ACTIVATE, 1);
    assertThat(started.getLast()).isEqualTo(ACTIVATE);
  }

  @Test
  void noActivationStartsWhileAnOwnerIsAboutToBeRefused() {
    offer(RELEASE, 1_000);
    turns.millis += 800;
    work.run(Work.CLAIM, 0, Long.MAX_VALUE, () -> Async.of(started.add(ACTIVATE)));
    turns.finish(1);

    assertThat(started.indexOf(ACTIVATE)).isEqualTo(1_000);
  }

  @Test
  void aFewActivationsAreNotShedForAPauseOfTheProcess() {
    offer(RELEASE, 128);
    offer(ACTIVATE, 3);
    turns.millis += 400;
    offer(ACTIVATE, 1);
    turns.finish(1);

    assertThat(refusals).isEmpty();
    assertThat(started).hasSize(132);
  }

  @Test
  void anOwnerIsRefusedLongBeforeItsClientWouldGiveUp() {
    offer(RELEASE, 10_000);
    turns.finish(100);
    assertThat(started).hasSize(11 * 128);
    assertThat(refusals).hasSize(10_000 - 11 * 128);
  }

  @Test
  void aCallIsNotStartedTooLateForItsOwnDeadlineAndThatBeginsNoRush() {
    Request hasty = RELEASE.toBuilder().setTimeoutMs(50).build();
    offer(RELEASE, 600);
    offer(hasty, 1);
    offer(ACTIVATE, 1);
    turns.finish(10);
    assertThat(started).hasSize(601).doesNotContain(hasty);
    assertThat(refusals).hasSize(1);

    uncommitted = 10_000;
    offer(hasty, 1);
    offer(ACTIVATE, 1);
    turns.finish(1);
    assertThat(started).endsWith(hasty, ACTIVATE);
    assertThatThrownBy(() -> intake.requireTime(hasty, Duration.ofMillis(40).toNanos()))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void aSlowReplicaTurnsActivationsAwayBeforeOwners() {
    intake.requireTime(ACTIVATE, Duration.ofMillis(200).toNanos());
    intake.requireTime(LARGE_WRITE, Duration.ofMillis(900).toNanos());
    intake.requireTime(
        LARGE_WRITE.toBuilder().setUnsure(true).build(), Duration.ofSeconds(2).toNanos());
    assertThatThrownBy(() -> intake.requireTime(ACTIVATE, Duration.ofMillis(300).toNanos()))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> intake.requireTime(LARGE_WRITE, Duration.ofSeconds(2).toNanos()))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void inARushActivationsAreRefusedAsTheyComeAndAfterItMayWaitAgain() {
    offer(RELEASE, 2_000);
    offer(ACTIVATE, 1);
    turns.next(300);
    offer(ACTIVATE, 20);
    turns.next(30);
    assertThat(refusals).hasSize(1);
    offer(ACTIVATE, 100);
    assertThat(refusals).hasSize(101);
    turns.finish(1);
    assertThat(started).hasSize(2_020);

    offer(RELEASE, 2_000);
    turns.next(300);
    offer(ACTIVATE, 20);
    turns.next(30);
    offer(ACTIVATE, 100);
    turns.finish(1);
    assertThat(refusals).hasSize(101);
  }

  @Test
  void whileTheReplicasAreBehindOnlyOwnersAreServed() {
    uncommitted = 11_000;
    offer(ACTIVATE, 1);
    offer(RELEASE, 1);
    assertThat(started).containsExactly(RELEASE);
    assertThat(refusals).hasSize(1);
  }

  @Test
  void inARushTheReplicasMustCatchUpMuchFurther() {
    for (int waiting : List.of(10_000, 11_000, 3_000, 1_000)) {
      uncommitted = waiting;
      offer(ACTIVATE, 1);
    }
    assertThat(refusals).hasSize(2);

    turns.millis += 300;
    uncommitted = 10_000;
    offer(ACTIVATE, 1);
    assertThat(started).hasSize(3);
  }

  @Test
  void largeStatesStartOneAtATimeAndTheirQueueIsBounded() {
    offer(LARGE_WRITE, 20);
    offer(RELEASE, 1);
    assertThat(started).hasSize(1);
    assertThat(refusals).hasSize(15);

    turns.next(1);
    assertThat(started).hasSize(2);
    turns.finish(1);
    assertThat(started).hasSize(6);
  }

  @Test
  void clusterRequestsQueueTooAndOnlyTheDirectorysAreShed() {
    var done = new ArrayList<ClusterRequest>();
    ClusterRequest standby = ClusterRequest.newBuilder().setTable(1).build();
    ClusterRequest directory = ClusterRequest.newBuilder().setId("n".repeat(4 << 10)).build();
    for (ClusterRequest remote : List.of(standby, directory)) {
      for (int i = 0; i < 12_000; i++) {
        intake.admit(remote, () -> Async.of(remote)).whenDone(done::add, refusals::add);
      }
    }
    assertThat(done).hasSize(128);
    turns.finish(10);
    assertThat(done).filteredOn(standby::equals).hasSize(12_000);
    assertThat(refusals).hasSize(12_000 - CLAIMS_TURNS);

    for (int i = 0; i < 12_000; i++) {
      intake
          .admit(directory.toBuilder().setTable(1).build(), () -> Async.DONE)
          .whenDone(_ -> {}, refusals::add);
    }
    assertThat(refusals)
        .as("the room of those that were shed is free again")
        .hasSize(12_000 - CLAIMS_TURNS);
  }

  @Test
  void aParcelOfNamesIsNotShedWithTheClaims() {
    uncommitted = 20_000;
    var parcel = ClusterRequest.newBuilder().setParcel(Parcel.getDefaultInstance()).build();
    intake.admit(parcel, () -> Async.DONE).whenDone(_ -> {}, refusals::add);
    turns.finish(10);
    assertThat(refusals).isEmpty();
  }

  @Test
  void aDecisionAboutANameIsNotShedWithTheClaims() {
    uncommitted = 20_000;
    var done = new ArrayList<Boolean>();
    for (boolean decided : List.of(false, true)) {
      var remote = ClusterRequest.newBuilder();
      remote.getDirectoryBuilder().getEntryBuilder().setDecided(decided);
      intake.admit(remote.build(), () -> Async.of(decided)).whenDone(done::add, refusals::add);
    }
    assertThat(done).containsExactly(true);
    assertThat(refusals).hasSize(1);
  }

  private void offer(Request request, int times) {
    for (int i = 0; i < times; i++) {
      int bytes = Requests.stateBytes(request);
      try {
        intake.open(request, bytes);
      } catch (Refusal noRoom) {
        refusals.add(noRoom);
        continue;
      }
      intake.submit(
          request,
          new Job(bytes, Intake.patienceNanos(request)) {
            @Override
            protected void start() {
              intake.close(request, bytes);
              started.add(request);
            }

            @Override
            protected void shed(Refusal overloaded) {
              intake.close(request, bytes);
              refusals.add(overloaded);
            }
          });
    }
  }

  /** Runs one task a turn, and lets the test say how long a turn takes. */
  private static final class Turns implements Scheduler {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long millis;

    void next(int turnMillis) {
      millis += turnMillis;
      tasks.remove().run();
    }

    void finish(int turnMillis) {
      while (!tasks.isEmpty()) {
        next(turnMillis);
      }
    }

    @Override
    public long nowNanos() {
      return millis * 1_000_000;
    }

    @Override
    public long wallMillis() {
      return millis;
    }

    @Override
    public Timer after(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public void soon(Runnable task) {
      tasks.add(task);
    }
  }
}
