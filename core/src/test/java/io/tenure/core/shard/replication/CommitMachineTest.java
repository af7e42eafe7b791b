package io.tenure.core.shard.replication;

import static io.tenure.core.shard.replication.CommitMachine.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CommitMachineTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("k");
  private static final int B = 1;
  private static final int C = 2;

  private final Shard shard = new Shard();
  private final CommitMachine machine = shard.machine;

  @Test
  void aHeadCommitsOnceEveryMemberHasSyncedItAndThePrimaryHasSealedIt() {
    shard.openTerm(3);
    Async<Done> grant = shard.head();
    shard.synced(1, PRIMARY, B);
    shard.sealed(1);
    assertThat(shard.told).isEmpty();

    Async<Done> next = shard.head();
    shard.synced(2, PRIMARY, B, C);
    assertThat(shard.told).containsExactly("commit 1");
    assertThat(grant.succeeded()).isTrue();
    assertThat(next.isDone()).isFalse();
  }

  @Test
  void aSaveIsSyncedThenVouchedThenCommittedThenConfirmed() {
    shard.openTerm(3);
    Async<Done> save = shard.save();
    shard.synced(1, B, C);
    assertThat(shard.told).isEmpty();
    shard.synced(1, PRIMARY);
    shard.vouched(2, PRIMARY, B);
    assertThat(shard.told).containsExactly("vouch before 2");

    shard.vouched(2, C);
    shard.answered(1, B);
    assertThat(shard.told).containsExactly("vouch before 2", "commit 1", "ask");
    assertThat(save.isDone()).isFalse();
    shard.answered(1, C);
    assertThat(save.succeeded()).isTrue();
  }

  @Test
  void aGrantBehindASaveIsToldOnceItIsSyncedAndSealedAndCommitsInItsTurn() {
    shard.openTerm(3);
    shard.save();
    Async<Done> grant = shard.append(new Change.Grant(KEY, KEY, () -> shard.told.add("granted")));
    shard.synced(2, PRIMARY, B);
    shard.synced(1, C);
    shard.sealed(2);
    assertThat(shard.told).containsExactly("vouch before 2");

    shard.synced(2, C);
    assertThat(shard.told).containsExactly("vouch before 2", "granted");
    assertThat(grant.isDone()).isFalse();
    shard.vouched(2, PRIMARY, B, C);
    assertThat(shard.told).endsWith("granted", "commit 1", "ask", "commit 2");
    assertThat(grant.succeeded()).isTrue();
  }

  @Test
  void aSaveIsVouchedForWhileAHeadBeforeItWaitsForTheSeal() {
    shard.openTerm(3);
    shard.head();
    shard.save();
    shard.synced(2, PRIMARY, B, C);
    assertThat(shard.told).containsExactly("vouch before 3");
  }

  @Test
  void aReadIsConfirmedOnlyByAnswersToALaterQuestion() {
    shard.openTerm(3);
    Async<Done> first = machine.confirm();
    Async<Done> second = machine.confirm();
    shard.answered(1, B, C);
    assertThat(first.succeeded()).isTrue();
    assertThat(second.isDone()).isFalse();
  }

  @Test
  void nothingMovesUntilTheTermOpens() {
    shard.openTerm(3);
    Async<Done> grant = shard.head();
    machine.beginTerm(1, 0);
    Async<Done> read = machine.confirm();
    shard.synced(1, PRIMARY);
    assertThat(machine.allJoined()).isFalse();
    shard.sealed(1);
    assertThat(machine.allJoined()).isTrue();
    assertThat(grant.isDone() || read.isDone()).isFalse();

    machine.open();
    machine.advance();
    assertThat(grant.succeeded() && read.succeeded()).isTrue();
  }

  @Test
  void wordsFromAnEarlierTermDoNotCount() {
    shard.openTerm(3);
    shard.head();
    shard.synced(1, PRIMARY, B, C);
    machine.beginTerm(3, 0);
    machine.open();
    shard.synced(1, PRIMARY, B);
    shard.sealed(1);
    assertThat(shard.told).isEmpty();
  }

  @Test
  void aStartingTailIsVouchedForAgainEvenIfItHasOnlyHeads() {
    shard.openTerm(3);
    shard.head();
    machine.beginTerm(3, 2);
    machine.open();
    shard.synced(1, PRIMARY, B, C);
    shard.sealed(1);
    shard.vouched(2, PRIMARY, B);
    assertThat(shard.told).isEmpty();
    shard.vouched(2, C);
    assertThat(shard.told).containsExactly("commit 1");
  }

  @Test
  void theVouchThatATermStartsWithSealsNothing() {
    shard.openTerm(3);
    shard.head();
    machine.beginTerm(3, 2);
    shard.synced(1, PRIMARY, B, C);
    shard.vouched(2, PRIMARY);
    assertThat(machine.allJoined()).isFalse();
  }

  @Test
  void anAbandonedChangeIsUnknownAndStillCommits() {
    shard.openTerm(2);
    Async<Done> committed = shard.save();
    shard.synced(1, PRIMARY, B);
    shard.sealed(1);
    shard.vouched(2, PRIMARY, B);
    Async<Done> appended = shard.head();
    Async<Done> read = machine.confirm();

    machine.abandon("stuck").run();
    assertThat(List.of(committed, appended, read))
        .extracting(each -> catchThrowableOfType(Refusal.class, each::now).code())
        .containsExactly(ErrorCode.UNKNOWN, ErrorCode.UNKNOWN, ErrorCode.UNAVAILABLE);
    shard.synced(2, PRIMARY, B);
    shard.sealed(2);
    assertThat(shard.told).endsWith("commit 2");
    assertThat(machine.isIdle()).isTrue();
  }

  /** Members take what they are sent at their own pace, and their words come late and twice. */
  @Test
  void inAnyOrderNoAnswerComesEarlyAndEveryOneComes() {
    for (int seed = 0; seed < 300; seed++) {
      new Schedule(new SplittableRandom(seed)).run();
    }
  }

  private static final class Schedule {
    private final SplittableRandom random;
    private final Shard shard = new Shard();
    private final int members;
    private final long[] synced;
    private final long[] vouched;
    private final long[] knowsCommitted;
    private final List<Runnable> words = new ArrayList<>();
    private final List<Async<Done>> calls = new ArrayList<>();
    private long sealed;

    Schedule(SplittableRandom random) {
      this.random = random;
      members = 2 + random.nextInt(3);
      synced = new long[members];
      vouched = new long[members];
      knowsCommitted = new long[members];
      shard.openTerm(members);
    }

    void run() {
      for (int step = 0; step < 200; step++) {
        switch (random.nextInt(6)) {
          case 0 -> call(random.nextBoolean());
          case 1, 2 -> catchUp(random.nextInt(members));
          default -> {
            if (!words.isEmpty()) {
              int word = words.size() - 1 - random.nextInt(Math.min(words.size(), 6));
              words.get(word).run();
            }
          }
        }
      }
      for (int round = 0; round < 4; round++) {
        for (int member = 0; member < members; member++) {
          catchUp(member);
        }
        words.forEach(Runnable::run);
      }
      assertThat(calls).allMatch(Async::succeeded);
    }

    private void call(boolean saves) {
      Async<Done> call = saves ? shard.save() : shard.head();
      long position = shard.tail.last();
      calls.add(call);
      call.always(
          () -> {
            assertThat(sealed).isGreaterThanOrEqualTo(position);
            for (int member = 0; member < members; member++) {
              assertThat(synced[member]).isGreaterThanOrEqualTo(position);
              assertThat(!saves || vouched[member] > position).isTrue();
              assertThat(!saves || member == PRIMARY || knowsCommitted[member] >= position)
                  .isTrue();
            }
          });
    }

    private void catchUp(int member) {
      CommitMachine machine = shard.machine;
      for (int other = 0; other < members; other++) {
        assertThat(machine.vouch()).isLessThanOrEqualTo(synced[other] + 1);
      }
      if (member == PRIMARY) {
        long through = synced[PRIMARY];
        sealed = through;
        words.add(() -> advanceIf(machine.sealed(through)));
      }
      long last = shard.tail.last();
      long vouch = machine.vouch();
      long question = machine.questions();
      synced[member] = last;
      vouched[member] = vouch;
      knowsCommitted[member] = shard.tail.committed();
      words.add(() -> advanceIf(machine.heard(member, last, vouch, question)));
    }

    private void advanceIf(boolean due) {
      if (due) {
        shard.machine.advance();
      }
    }
  }

  /** A machine, with a record of what it has had its shard do. */
  private static final class Shard implements CommitMachine.Effects {
    final List<String> told = new ArrayList<>();
    final CommitMachine machine = new CommitMachine(new Tail.Budget(), 0, this);
    final Tail tail = machine;

    void openTerm(int members) {
      machine.beginTerm(members, 1);
      for (int member = 0; member < members; member++) {
        machine.heard(member, 0, 1, 0);
      }
      machine.sealed(0);
      machine.open();
    }

    Async<Done> head() {
      return append(new Change.Amend(KEY, KEY));
    }

    Async<Done> save() {
      return append(new Change.Save(KEY, KEY, KEY));
    }

    Async<Done> append(Change.Single change) {
      tail.add(Pending.of(1, tail.last() + 1, change, false));
      return tail.awaitLast(100, change.need());
    }

    void synced(long through, int... members) {
      heard(members, through, 0, 0);
    }

    void vouched(long before, int... members) {
      heard(members, 0, before, 0);
    }

    void answered(long question, int... members) {
      heard(members, 0, 0, question);
    }

    void sealed(long through) {
      machine.sealed(through);
      machine.advance();
    }

    private void heard(int[] members, long synced, long vouched, long answered) {
      for (int member : members) {
        machine.heard(member, synced, vouched, answered);
        machine.advance();
      }
    }

    @Override
    public void vouch(long before) {
      told.add("vouch before " + before);
    }

    @Override
    public void commit(long position, Pending entry) {
      told.add("commit " + position);
    }

    @Override
    public void ask() {
      told.add("ask");
    }
  }
}
