package io.tenure.sim.config;

import static io.tenure.sim.config.Rig.add;
import static io.tenure.sim.config.Rig.retire;
import static io.tenure.sim.config.Rig.submit;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Settings;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.Operator;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Who is active, and when a version is settled. */
class LeasesTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeInterruptsNoClusterThatStays(boolean forwardOnReceipt) {
    var rig = new Rig(new World(1));
    rig.settings = settings(Duration.ofHours(1), forwardOnReceipt);
    rig.found("abc", "d");
    for (ConfigChange change : List.of(add("d"), retire("c"), add("c"))) {
      var outcome = submit(rig.group("a"), change);
      assertThat(rig.world.runWithin(ofSeconds(30), () -> !rig.allActive("ab"))).isFalse();
      assertThat(outcome.now().summary()).isNotEmpty();
    }
    assertThat(rig.allActive("abcd")).isTrue();
  }

  @Test
  void norOneWhoseHostTakesASecondOrThreeToStoreIt() {
    assertNoInterruption(ofMillis(1_500));
  }

  @Test
  @ExpectedToFail(
      value = "slow-store-pauses-grants: no lease is renewed until the version is on disk",
      withExceptions = AssertionError.class)
  void aHostThatTakesTwelveSecondsToStoreAVersionStaysActive() {
    assertNoInterruption(ofSeconds(12));
  }

  private static void assertNoInterruption(Duration storing) {
    Rig rig = Rig.of("abc", "d");
    rig.follower("b").disk().latency(storing);

    var _ = submit(rig.group("a"), add("d"));

    assertThat(rig.world.runWithin(ofSeconds(30), () -> !rig.allActive("b"))).isFalse();
    assertThat(rig.allActive("d")).isTrue();
  }

  @Test
  void anAddedClusterIsActiveAtOnceAndARetiredOneStopsAtOnce() {
    Rig rig = Rig.of("abc", "d");
    assertThat(rig.noneActive("d")).isTrue();
    assertThat(rig.group("d").maySave()).isFalse();
    rig.change("a", add("d"));
    assertThat(rig.timeUntil(() -> rig.allActive("d"))).isLessThan(ofMillis(300));
    rig.change("a", retire("b"));
    assertThat(rig.timeUntil(() -> rig.noneActive("b"))).isLessThan(ofMillis(100));
    assertThat(rig.group("b").standingLeftNanos(2)).isPositive();
    assertThat(rig.group("b").maySave()).isTrue();
  }

  @Test
  void aSlowHostIsNamedAndDelaysOnlyTheNextChange() {
    Rig rig = Rig.of("abc", "de");
    Machine<Rig.Host> slow = rig.follower("b");
    slow.pause();
    rig.change("a", add("d"));
    rig.assertRefused("c", add("e"), ErrorCode.CHANGE_PENDING, "waiting for " + slow + ".");
    assertThat(rig.allActive("acd")).isTrue();
    assertThat(rig.timeUntil(rig.group("c")::settled)).isLessThan(ofSeconds(5));
    assertThat(slow.get().group().active()).isFalse();
    rig.change("c", add("e"));
    slow.resume();
    rig.converge();
  }

  @Test
  void aHostThatCannotSyncTheVersionLosesItsLease() {
    Rig rig = Rig.of("abc", "d");
    Machine<Rig.Host> stuck = rig.follower("b");
    stuck.disk().latency(ofSeconds(60));
    rig.change("a", add("d"));
    assertThat(rig.timeUntil(() -> !stuck.get().group().active())).isLessThan(ofSeconds(5));
    assertThat(rig.timeUntil(rig.group("a")::settled)).isLessThan(ofSeconds(2));
  }

  @Test
  void aNewLeaderOutwaitsTheLeasesThatTheLastOneGave() {
    Rig rig = Rig.of("abc", "d");
    Machine<Rig.Host> old = rig.leader("b");
    rig.world.network().cut(List.of(old), rig.others(List.of(old)));
    rig.world.runUntil(
        () ->
            rig.hosts("b").stream()
                .anyMatch(h -> !h.equals(old) && h.get().controller().leading()));
    rig.change("a", add("d"));
    rig.world.runFor(ofMillis(500));
    assertThat(rig.group("a").settled()).isFalse();
    assertThat(rig.status("a").lagging()).singleElement().asString().contains("new leader");
    assertThat(rig.timeUntil(rig.group("a")::settled)).isLessThan(ofSeconds(6));
  }

  @Test
  void aLeadersDeathInterruptsNoOtherHost() {
    Rig rig = Rig.of("abc", "");
    Machine<Rig.Host> leader = rig.leader("b");
    leader.powerOff();
    List<Machine<Rig.Host>> rest = rig.running();
    assertThat(
            rig.world.runWithin(
                ofSeconds(30), () -> rest.stream().anyMatch(host -> !host.get().group().active())))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWipedOrRolledBackHostCatchesUpBeforeItIsActive(boolean wiped) {
    Rig rig = Rig.of("abc", "de");
    Machine<Rig.Host> host = rig.follower("b");
    var old = host.disk().snapshot();
    rig.change("a", add("d"));
    rig.change("a", add("e"));
    host.kill();
    if (wiped) {
      host.disk().wipe();
    } else {
      host.disk().restore(old);
    }
    GroupMember back = host.start().get().group();
    assertThat(back.configuration().getVersion()).isEqualTo(wiped ? 0 : 1);
    rig.world.runUntil(back::active);
    assertThat(back.configuration().getVersion()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWipedOrRolledBackHostOffersNoVersionUntilItHasCaughtUp(boolean wiped) {
    Rig rig = Rig.of("abc", "de");
    Machine<Rig.Host> host = rig.follower("b");
    var old = host.disk().snapshot();
    rig.change("a", add("d"));
    rig.change("a", add("e"));
    rig.converge();
    host.kill();
    if (wiped) {
      host.disk().wipe();
    } else {
      host.disk().restore(old);
    }
    var cut = rig.world.network().cut(List.of(host), rig.others(List.of(host)));
    Operator back = host.start().get().group().operator();
    assertThatThrownBy(() -> rig.world.await(back.current()))
        .hasMessageContaining(wiped ? "no cluster yet" : "has version 1 on its disk");
    assertThat(rig.world.await(back.status()).settled()).isFalse();

    cut.heal();
    var offered = new ArrayList<Long>();
    while (offered.isEmpty()) {
      back.current().whenDone(held -> offered.add(held.getVersion()), unsure -> {});
      rig.world.runFor(Duration.ofMillis(5));
    }
    assertThat(offered).containsOnly(3L);
  }

  @Test
  void aClusterThatMissedAChangeAndRestartedDoesNotTakeItsOwnWord() {
    Rig rig = Rig.of("abc", "d");
    var cut = rig.isolate("b");
    rig.change("a", add("d"));
    rig.hosts("b").forEach(Machine::restart);
    rig.world.runFor(Duration.ofSeconds(10));
    assertThat(rig.leader("b").get().group().doubtAboutDisks()).isNull();

    Operator back = rig.leader("b").get().group().operator();
    assertThatThrownBy(() -> rig.world.await(back.current())).hasMessageContaining("version 1 on");
    cut.heal();
    assertThat(rig.world.await(back.current()).getVersion()).isEqualTo(2);
  }

  @Test
  void aClusterThatIsRolledBackWholeDoesNotTakeItsOwnWord() {
    Rig rig = Rig.of("abc", "d");
    var old = rig.hosts("b").stream().map(host -> host.disk().snapshot()).toList().iterator();
    rig.change("a", add("d"));
    rig.converge();
    rig.hosts("b").forEach(Machine::kill);
    var cut = rig.isolate("b");
    rig.hosts("b").forEach(host -> host.disk().restore(old.next()));
    rig.hosts("b").forEach(Machine::start);
    Operator back = rig.leader("b").get().group().operator();
    assertThatThrownBy(() -> rig.world.await(back.current())).hasMessageContaining("version 1 on");
    cut.heal();
    assertThat(rig.world.await(back.current()).getVersion()).isEqualTo(2);
  }

  @Test
  void aCutOffClusterStopsGrantingThenSavingBeforeItCanBeAbandoned() {
    var rig = new Rig(new World(1));
    rig.settings = settings(ofSeconds(30), true);
    rig.found("abc", "").isolate("c");
    assertThat(rig.timeUntil(() -> rig.noneActive("c"))).isBetween(ofSeconds(17), ofSeconds(20));
    assertThat(rig.allActive("ab")).isTrue();
    assertThat(rig.group("c").maySave()).isTrue();
    Machine<Rig.Host> restarted = rig.follower("c");
    restarted.restart();
    rig.world.runFor(ofSeconds(5));
    assertThat(restarted.get().group().savingLeftNanos())
        .isPositive()
        .isLessThan(ofSeconds(30).toNanos());

    rig.change("a", new ConfigChange.Retire(List.of("c"), true, null));
    rig.world.runFor(ofSeconds(48));
    assertThat(rig.hosts("c")).noneMatch(host -> host.get().group().maySave());
    rig.assertRefused("a", new ConfigChange.Abandon("c"), ErrorCode.CHANGE_PENDING, "abandoned in");
    rig.world.runFor(ofSeconds(8));
    rig.assertRefused("a", new ConfigChange.Abandon("c"), ErrorCode.CHANGE_PENDING, "within reach");
  }

  @Test
  void aCutOffClusterWhoseHostsAllRestartCannotKnowHowLongItMaySave() {
    var rig = new Rig(new World(1));
    rig.found("abc", "").isolate("c");
    rig.hosts("c").forEach(Machine::kill);
    rig.hosts("c").forEach(Machine::start);
    rig.world.runFor(ofSeconds(10));
    assertThat(rig.hosts("c")).noneMatch(host -> host.get().group().maySave());
  }

  @Test
  void aLateRenewalCountsFromWhenItWasAskedFor() {
    Rig rig = Rig.of("abc", "");
    Machine<Rig.Host> host = rig.follower("a");
    rig.world
        .network()
        .drop(
            flight -> {
              if (flight.body() instanceof HostLeaseReply && flight.to().equals(host)) {
                host.pause();
              }
              return false;
            });
    rig.world.runUntil(host::paused);
    rig.world.runFor(ofMillis(4_900));
    rig.world.network().heal();
    rig.world.network().cutOneWay(List.of(host), rig.all());
    host.resume();
    assertThat(rig.timeUntil(() -> !host.get().group().active())).isLessThan(ofMillis(110));
  }

  @Test
  void theWholeGroupStartsColdFromItsDisks() {
    Rig rig = Rig.of("abc", "d");
    rig.change("a", add("d"));
    rig.world.runFor(ofSeconds(2));
    rig.all().forEach(Machine::powerOff);
    rig.hosts("bcd").forEach(Machine::start);
    assertThat(rig.noneActive("bcd")).isTrue();
    assertThat(rig.group("b").settled()).isTrue();
    rig.world.after(ofSeconds(4), () -> rig.group("b").coldStart().declareAllCurrent());
    assertThat(rig.timeUntil(() -> rig.allActive("bcd"))).isLessThan(ofSeconds(8));
  }

  static Settings settings(Duration isolationLimit, boolean forwardOnReceipt) {
    Settings usual = Settings.DEFAULTS;
    return new Settings(
        usual.gossipInterval(),
        usual.sessionTtl(),
        usual.hostLease(),
        usual.standing(),
        isolationLimit,
        forwardOnReceipt);
  }
}
