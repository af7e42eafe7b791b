package io.tenure.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.testing.InProcessTenure;
import io.tenure.client.testing.InProcessTenure.Fault;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class LiveTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Live.Codec<Integer> COINS =
      Live.Codec.of(
          bytes -> bytes.length == 0 ? 0 : Integer.parseInt(new String(bytes, UTF_8)),
          LiveTest::bytes);

  private final InProcessTenure cluster = new InProcessTenure("purse");
  private final Tenure here = cluster.connect();
  private final Tenure there = cluster.connect();
  private final Live<Integer> ann = open(here, "ann");

  @AfterEach
  void close() {
    here.close();
    there.close();
    cluster.close();
  }

  @Test
  void savesThatWaitShareOneWrite() {
    var encoding = new CompletableFuture<Boolean>();
    var resume = new CompletableFuture<Boolean>();
    Live.Codec<Integer> slow =
        Live.Codec.of(
            COINS::decode,
            coins -> {
              encoding.complete(true);
              resume.join();
              return bytes(coins);
            });
    Live<Integer> bob = here.open("purse", "bob", Claim.FAIL.orCreate(), slow);
    var saves = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < 50; i++) {
      bob.change(coins -> coins + 1);
      saves.add(bob.saveAsync());
      encoding.join();
    }
    resume.complete(true);
    saves.forEach(CompletableFuture::join);
    bob.save();
    assertThat(there.look("purse", "bob").getVersion()).isEqualTo(2);
    assertThat(saved("bob")).isEqualTo(50);
  }

  @Test
  void aTakeGetsWhatWasUnsavedAndAWaitThrowsNobodyOut() {
    ann.onHandover(() -> ann.change(coins -> coins + 1)).change(coins -> 5);
    assertThatThrownBy(
            () -> there.activate("purse", "ann", Claim.WAIT.upTo(Duration.ofMillis(200))))
        .hasMessageContaining("OWNED");
    assertThat(ann.isOwned()).isTrue();

    Live<Integer> next = open(there, "ann").yieldingToWaiters();
    assertThat(next.get()).isEqualTo(6);
    assertThatThrownBy(() -> ann.change(coins -> 9)).isInstanceOf(IllegalStateException.class);
    assertThat(here.activate("purse", "ann", Claim.WAIT).contended()).isTrue();
  }

  @Test
  void aSendThatIsRefusedOrThrowsChangesNothingAndOneThatIsUnknownGivesTheObjectUp() {
    var lost = new CompletableFuture<Loss>();
    ann.onLost(lost::complete).change(coins -> 5);
    cluster.failNextWrite(Fault.REFUSED);
    assertThatThrownBy(() -> pay(ann, "bob")).hasMessageContaining("RULES_UNMET");
    assertThatThrownBy(
            () -> ann.send("purse", "bob", bytes(1), coins -> List.<Integer>of().get(coins)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    ann.save();
    assertThat(saved("ann")).isEqualTo(5);

    cluster.failNextWrite(Fault.UNKNOWN_AND_SAVED);
    assertThatThrownBy(() -> pay(ann, "bob")).hasMessageContaining("UNKNOWN");
    assertThat(lost.join()).isEqualTo(Loss.WRITE_UNKNOWN);
    assertThat(ann.isOwned()).isFalse();
  }

  @Test
  void aLetterIsTakenOnceThoughItsSaveIsRefusedAndAnUnreadableOneStays()
      throws InterruptedException {
    cluster.failWrite(2, Fault.REFUSED);
    there.post("purse", "ann", "bad", Instant.now(), "x".getBytes(UTF_8));
    there.post("purse", "ann", "good", Instant.now(), bytes(7));
    collect(ann);
    while (saved("ann") == 0) {
      Thread.sleep(5);
    }
    ann.close();
    assertThat(saved("ann")).isEqualTo(7);
    assertThat(there.activate("purse", "ann").inbox()).hasSize(1);
  }

  @Test
  void noCoinIsMadeOrLostAmongThreadsThatPlaySendAndTradeAtOnce() throws InterruptedException {
    List<Live<Integer>> all =
        List.of(collect(ann), collect(open(here, "bob")), collect(open(here, "cat")));
    var threads = new ArrayList<Thread>();
    for (int i = 0; i < 6; i++) {
      Live<Integer> one = all.get(i % 3);
      Live<Integer> other = all.get((i + 1 + i / 3) % 3);
      threads.add(
          new Thread(
              () -> {
                for (int round = 0; round < 50; round++) {
                  one.change(coins -> coins + 1);
                  pay(one, other.id());
                  here.together(
                      one.changing(coins -> coins - 2), other.changing(coins -> coins + 2));
                }
              }));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    all.forEach(Live::close);
    try (Party party =
        there.activateAll("purse", List.of("ann", "bob", "cat", "nobody"), Claim.FAIL)) {
      assertThat(party.failed()).containsOnlyKeys("nobody");
      assertThat(
              party.owned().values().stream()
                  .mapToInt(each -> COINS.decode(each.state()) + each.inbox().size())
                  .sum())
          .isEqualTo(300);
    }
  }

  @Test
  void aLeaseThatEndsIsReportedAndNothingMoreIsSaved() {
    var lost = new CompletableFuture<Loss>();
    ann.onLost(lost::complete).change(coins -> 5);
    cluster.endLeaseOf("purse", "ann");
    assertThatThrownBy(ann::save).isInstanceOf(TenureException.class);
    assertThat(lost.join()).isEqualTo(Loss.SESSION_ENDED);
    assertThat(saved("ann")).isZero();
  }

  @Test
  void aChangeThatALettersUnknownSaveCarriedIsNotDenied() {
    var lost = new CompletableFuture<Loss>();
    ann.onLost(lost::complete).change(coins -> 5);
    there.post("purse", "ann", "order", Instant.now(), bytes(7));
    cluster.failNextWrite(Fault.UNKNOWN_AND_SAVED);
    collect(ann);
    lost.join();
    assertThat(saved("ann")).isEqualTo(12);
    assertThatThrownBy(ann::save).hasMessageStartingWith("UNKNOWN");
    assertThatThrownBy(ann::close).hasMessageStartingWith("UNKNOWN");
  }

  @Test
  void aSaveIsRefusedOnlyIfNoChangeSinceTheLastOneIsSaved() throws InterruptedException {
    ann.change(coins -> 5);
    there.post("purse", "ann", "order", Instant.now(), bytes(7));
    collect(ann);
    while (saved("ann") == 0) {
      Thread.sleep(5);
    }
    for (String code : List.of("UNKNOWN", "RULES_UNMET")) {
      ann.change(coins -> coins + 1);
      cluster.failNextWrite(Fault.REFUSED);
      assertThatThrownBy(ann::save).hasMessageStartingWith(code);
      ann.save();
    }
  }

  @Test
  void listenersThatAreSetAfterTheHandoverStillHearOfIt() {
    ann.change(coins -> 5);
    cluster.failNextWrite(Fault.REFUSED);
    assertThat(open(there, "ann").get()).isZero();
    var stopped = new CompletableFuture<Boolean>();
    var unsaved = new CompletableFuture<TenureException>();
    ann.onHandover(() -> stopped.complete(true)).onUnsaved(unsaved::complete);
    assertThat(stopped).succeedsWithin(PATIENCE);
    assertThat(unsaved).succeedsWithin(PATIENCE).asString().contains("RULES_UNMET");
  }

  @Test
  void noStepRunsOnAPoolThatTheGameCanFill() throws InterruptedException {
    Set<String> threads = ConcurrentHashMap.newKeySet();
    Live.Codec<Integer> watched =
        Live.Codec.of(
            COINS::decode,
            coins -> {
              threads.add(Thread.currentThread().getName());
              return bytes(coins);
            });
    Live<Integer> bob = collect(here.open("purse", "bob", Claim.FAIL.orCreate(), watched));
    pay(ann, "bob");
    while (saved("bob") == 0) {
      Thread.sleep(5);
    }
    pay(bob, "ann");
    here.together(ann.changing(coins -> 1), bob.changing(coins -> 2));
    bob.change(coins -> 3);
    assertThat(open(there, "bob").get()).isEqualTo(3);
    assertThat(threads).isNotEmpty().allMatch(name -> name.startsWith("tenure-listener"));
  }

  @Test
  void aCancelledPartyLetsGoWithoutWaitingForItsSlowestClaim() {
    var wanted = new CompletableFuture<Boolean>();
    here.activate("purse", "cat", Claim.FAIL.orCreate()).onWanted(() -> wanted.complete(true));
    var party = there.activateAllAsync("purse", List.of("bob", "cat"), Claim.WAIT.orCreate());
    wanted.join();
    party.cancel(false);
    assertThat(here.activateAsync("purse", "bob", Claim.WAIT.orCreate())).succeedsWithin(PATIENCE);
  }

  @Test
  void aChangeThatAnUnknownLastSaveCarriedIsNotDenied() {
    ann.change(coins -> 5);
    cluster.failNextWrite(Fault.UNKNOWN_AND_SAVED);
    assertThat(open(there, "ann").get()).isEqualTo(5);
    assertThatThrownBy(ann::save).hasMessageStartingWith("UNKNOWN");
  }

  @Test
  void stagesThatWaitForAnotherStepHoldUpNone() throws InterruptedException {
    var begun = new CountDownLatch(300);
    var resume = new CompletableFuture<Integer>();
    var closings = new ArrayList<CompletableFuture<?>>();
    for (int i = 0; i < 300; i++) {
      Live<Integer> purse = open(here, "purse" + i);
      UnaryOperator<Integer> unaffordable =
          coins -> {
            begun.countDown();
            return resume.join();
          };
      closings.add(
          purse
              .sendAsync("purse", "ann", bytes(1), unaffordable)
              .exceptionally(refused -> purse.closeAsync().join()));
    }
    boolean allBegan = begun.await(5, TimeUnit.SECONDS);
    resume.completeExceptionally(new ArithmeticException());
    assertThat(CompletableFuture.allOf(closings.toArray(CompletableFuture[]::new)))
        .as("all began at once: %s", allBegan)
        .succeedsWithin(PATIENCE);
  }

  @Test
  void aStateThatCanNeverBeSavedIsRefusedEvenAfterALetter() throws InterruptedException {
    Live.Codec<Integer> bulky =
        Live.Codec.of(COINS::decode, coins -> coins > 99 ? new byte[5 << 20] : bytes(coins));
    Live<Integer> bob = collect(here.open("purse", "bob", Claim.FAIL.orCreate(), bulky));
    bob.change(coins -> 5);
    pay(ann, "bob");
    while (saved("bob") == 0) {
      Thread.sleep(5);
    }
    bob.change(coins -> 100);
    assertThatThrownBy(bob::save).hasMessageStartingWith("TOO_LARGE");
    assertThatThrownBy(bob::close).hasMessageStartingWith("UNKNOWN");
  }

  @Test
  void aWaitThatBeganLongAgoAndGoesOnIsYieldedTo() throws InterruptedException {
    var wait = there.activateAsync("purse", "ann", Claim.WAIT);
    Thread.sleep(5_000); // Past a renewal, and the time for which a notice counts.
    ann.yieldingToWaiters();
    assertThat(wait).succeedsWithin(PATIENCE.dividedBy(2));
  }

  private static Live<Integer> open(Tenure server, String id) {
    return server.open("purse", id, Claim.TAKE.orCreate(), COINS);
  }

  private static Live<Integer> collect(Live<Integer> purse) {
    return purse.onLetter((coins, letter) -> coins + COINS.decode(letter.getBody().toByteArray()));
  }

  private static void pay(Live<Integer> from, String to) {
    from.send("purse", to, bytes(1), coins -> coins - 1);
  }

  private int saved(String id) {
    return COINS.decode(there.look("purse", id).getState().toByteArray());
  }

  private static byte[] bytes(int coins) {
    return Integer.toString(coins).getBytes(UTF_8);
  }
}
