package io.tenure.sim.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Directory slots that change hands. The homes proposed here are mere numbers. */
class PlacesTest {
  private static final String NAME = "1/p";
  private static final List<String> NAMES =
      IntStream.range(0, 200).mapToObj(i -> "1/n" + i).toList();

  @Test
  void aRetiredKeeperShipsEachOfItsEntriesOnceAndTheOthersNothing() {
    var rig = new Rig("abcdefg", "");
    NAMES.forEach(name -> rig.homeOf("a", name, 1));
    long kept = NAMES.stream().filter(name -> rig.keepers(name).contains("g")).count();
    rig.run(1);
    rig.drop(call -> call.isShipped() && !call.from().equals("g"));

    rig.retire("a", "g");
    rig.awaitRest("a");
    rig.run(35);

    assertThat(rig.world.probe("directory_entry_shipped")).isPositive().isEqualTo(kept);
    assertThat(rig.entries("g")).isZero();
    assertThat(Rig.names("abcdef").stream().mapToInt(rig::entries).sum())
        .isEqualTo(5 * NAMES.size());
  }

  @Test
  void aSpareOfTheLastReleaseCannotProposeInASlotThatChangesInPlace() {
    var rig = new Rig("abc", "de");
    rig.drop(Rig.Call::isShipped);
    rig.add("a", "d");
    var proposals = new ArrayList<Rig.Call>();
    rig.drop(call -> call.from().equals("e") && !proposals.add(call));
    rig.run(1);
    rig.homeOf("e", NAME, 1);

    Rig.Call sent = proposals.getFirst();
    ClusterRequest.Builder old = sent.request().toBuilder();
    old.getDirectoryBuilder().clearOldestList();
    assertThat(rig.send(sent.from(), sent.to(), sent.request()).getEntry().getFirstHome()).isOne();
    assertThatThrownBy(() -> rig.send(sent.from(), sent.to(), old.build()))
        .hasMessageContaining("the group has been upgraded");
  }

  @Test
  void anAddedClusterTakesItsShareFromTheOthers() {
    var rig = new Rig("abcde", "f");
    NAMES.forEach(name -> rig.homeOf("a", name, 1));

    rig.add("a", "f");
    rig.awaitRest("a");
    rig.run(35);

    assertThat(rig.world.probe("directory_entry_shipped")).isEqualTo(rig.entries("f"));
    assertThat(Rig.names("abcdef"))
        .allMatch(cluster -> Math.abs(rig.entries(cluster) - 5 * NAMES.size() / 6) < 30);
  }

  @ParameterizedTest
  @CsvSource({
    "abc, d, '', ''",
    "abcde, f, '', ''",
    "abcdef, '', f, ''",
    "abcdef, '', f, f",
    "abcd, '', d, ''"
  })
  void aNewNameTakesOneRoundTripMeanwhile(
      String joined, String added, String retired, String dark) {
    var rig = new Rig(joined, added);
    rig.drop(Rig.Call::isShipped);
    NAMES.forEach(name -> rig.homeOf("a", name, 1));
    Rig.names(dark).forEach(cluster -> rig.host(cluster).powerOff());
    if (added.isEmpty()) {
      rig.retire("a", retired);
    } else {
      rig.add("a", added);
    }
    rig.run(10);

    for (String name : NAMES.subList(0, 40)) {
      long began = rig.world.nowNanos();
      assertThat(rig.homeOf("b", name + "-new", 2)).isEqualTo(2);
      assertThat(Duration.ofNanos(rig.world.nowNanos() - began))
          .isLessThan(Rig.ROUND_TRIP.multipliedBy(3).dividedBy(2));
    }
    assertThat(rig.isAtRest("a")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aNameThatABareMajorityHadOutlivesThemAll(boolean learned, boolean leaverIsDark) {
    var rig = new Rig("abcdef", "");
    String old = rig.keepers(NAME);
    String leaver = old.substring(0, 1);
    String knowing = old.substring(1, 3);
    String unaware = old.substring(3);
    var losses = rig.drop(call -> unaware.contains(call.to()) || (!learned && call.is(Step.LEARN)));
    assertThat(rig.homeOf(rig.outsider(NAME), NAME, 1)).isEqualTo(1);
    rig.run(6);
    losses.heal();
    if (leaverIsDark) {
      rig.host(leaver).powerOff();
    }

    rig.retire(unaware.substring(1), leaver);
    rig.awaitRest(unaware.substring(1));
    Rig.names(leaver + knowing).forEach(cluster -> rig.host(cluster).powerOff());

    assertThat(rig.homeOf(unaware.substring(1), NAME, 2)).isEqualTo(1);
  }

  @Test
  void aBallotThatAChangeOvertakesStartsAgainByItself() {
    var rig = new Rig("abc", "d");
    var late = rig.hold(call -> !call.isShipped());
    Async<Integer> home = rig.resolve("a", NAME, 1);
    rig.add("a", "d");
    late.heal();

    assertThat(rig.world.await(home)).isEqualTo(1);
  }

  @Test
  void aBusyDirectorySaysSo() {
    var rig = new Rig("a", "b");
    rig.host("a").disk().latency(Duration.ofMillis(200));
    List<Async<Integer>> rush =
        IntStream.range(0, 30_000).mapToObj(i -> rig.resolve("b", "1/n" + i, 1)).toList();
    var codes = new HashSet<ErrorCode>();
    rush.forEach(home -> home.whenDone(_ -> {}, refusal -> codes.add(refusal.code())));
    rig.run(5);

    assertThat(codes).containsExactly(ErrorCode.OVERLOADED);
  }

  @Test
  void aListThatShrinksHasANameOnAMajorityOfThoseWhoStay() {
    var rig = new Rig("abcde", "");
    var losses = rig.drop(call -> "bc".contains(call.to()));
    rig.homeOf("a", NAME, 1);
    rig.run(6);
    losses.heal();

    rig.retire("b", "de");
    rig.awaitRest("b");
    Rig.names("ade").forEach(cluster -> rig.host(cluster).powerOff());

    assertThat(rig.homeOf("b", NAME, 2)).isEqualTo(1);
  }

  @Test
  void aListThatGrowsIsNotFinishedByOneWhoMissedAName() {
    var rig = new Rig("abc", "de");
    var missed = rig.drop(call -> call.to().equals("c") || call.isShipped());
    rig.homeOf("a", NAME, 1);

    rig.add("c", "de");
    rig.run(150);
    assertThat(rig.isAtRest("c")).isFalse();

    // Nobody leaves, so it is those who stay that must ship the name.
    missed.heal();
    rig.awaitRest("c");
  }

  @Test
  void aSecondChangeWaitsForWhatTheFirstHasYetToDeliver() {
    var rig = new Rig("a", "bc");
    rig.homeOf("a", NAME, 1);
    var shipments = rig.drop(Rig.Call::isShipped);
    rig.add("a", "bc");
    rig.retire("b", "a");
    rig.run(20);
    assertThat(rig.isAtRest("b")).isFalse();

    shipments.heal();
    rig.awaitRest("b");
    rig.host("a").powerOff();

    assertThat(rig.homeOf("b", NAME, 2)).isEqualTo(1);
  }

  @Test
  void aLeaversPromiseStillKeepsLowerBallotsOut() {
    var rig = new Rig("abcdef", "z");
    String old = rig.keepers(NAME);
    String voter = old.substring(1, 2);
    String promised = old.substring(1, 3);
    String unaware = old.substring(3);
    // Two tries, so that the second has a high ballot. One keeper votes in it.
    var first = rig.drop(call -> unaware.contains(call.to()) || call.is(Step.ACCEPT));
    rig.resolve("z", NAME, 1);
    rig.run(10);
    first.heal();
    var second =
        rig.drop(
            call ->
                unaware.contains(call.to())
                    || (call.isClassicAccept() && !call.to().equals(voter)));
    rig.resolve("z", NAME, 1);
    rig.run(10);
    second.heal();
    rig.drop(call -> call.is(Step.LEARN) && !call.isShipped());
    rig.retire(voter, old.substring(0, 1));
    rig.awaitRest("z");

    var without = rig.drop(call -> promised.contains(call.to()));
    int home = rig.homeOf("z", NAME, 2);
    without.heal();
    rig.drop(call -> unaware.contains(call.to()));

    assertThat(rig.homeOf("z", NAME, 3)).isEqualTo(home);
  }

  @Test
  void fastVotesCastAfterAListsEndAreNotOutweighedByStrayOnesInIt() {
    var rig = new Rig("abcdef", "yz");
    String old = rig.keepers(NAME);
    String leaver = old.substring(0, 1);
    String strays = old.substring(0, 2);
    var partly = rig.drop(call -> !strays.contains(call.to()) || call.is(Step.PREPARE));
    rig.resolve("z", NAME, 1);
    rig.run(10);
    partly.heal();
    rig.drop(call -> strays.contains(call.from()) || call.is(Step.LEARN));
    rig.keepIgnorant("z");
    rig.keepIgnorant(leaver);
    rig.retire(old.substring(4), leaver);
    rig.awaitRest("y");
    var past = rig.drop(call -> strays.contains(call.to()));
    assertThat(rig.homeOf("y", NAME, 2)).isEqualTo(2);
    past.heal();

    rig.drop(call -> old.substring(3).contains(call.to()));

    assertThatThrownBy(() -> rig.world.await(rig.resolve("z", NAME, 0)))
        .isInstanceOf(Refusal.class);
  }

  @Test
  void aKeeperThatHasForgottenItsEntriesIsNotCountedByOneWhoMissedThat() {
    var rig = new Rig("a", "bcd");
    rig.homeOf("a", NAME, 1);
    var shipments = rig.hold(Rig.Call::isShipped);
    rig.keepIgnorant("d");
    rig.add("a", "bc");
    rig.retire("b", "a");
    // Its next clearing up is then 30 s away.
    rig.host("a").restart();
    rig.world.runFor(Duration.ofMillis(27_700));
    var late = rig.hold(call -> call.from().equals("d") && call.to().equals("a"));

    Async<Integer> look = rig.resolve("d", NAME, 0);
    rig.world.runFor(Duration.ofMillis(100));
    shipments.heal();
    rig.world.runUntil(() -> rig.entries("a") == 0);
    assertThat(look.isDone()).isFalse();
    late.heal();

    assertThatThrownBy(() -> rig.world.await(look))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining("changed hands");
  }

  /** The leaver's empty sweep finishes a list of two again. One of three needs a ballot. */
  @ParameterizedTest
  @CsvSource({
    "ab, KILL",
    "abc, KILL",
    "ab, POWER_CUT",
    "abc, POWER_CUT",
  })
  void aVoteCastAfterAListsEndIsNotStuckWhenEveryHostForgetsThatEnd(
      String keepers, Rig.Crash crash) {
    var rig = new Rig(keepers, "z");
    rig.retire("b", "a");
    rig.awaitRest("z");
    var news = rig.drop(call -> call.is(Step.LEARN));
    assertThat(rig.homeOf("z", NAME, 1)).isEqualTo(1);

    rig.forgetGossip(crash);
    news.heal();

    assertThat(rig.world.await(rig.resolve("b", NAME, 2))).isEqualTo(1);
    rig.awaitRest("a");
  }

  /** Of four, with one silent, the old list has no quorum without the keeper that closed it. */
  @ParameterizedTest
  @CsvSource({
    "ab, KILL",
    "abcd, KILL",
    "ab, POWER_CUT",
    "abcd, POWER_CUT",
  })
  void aKeeperThatHasClosedAListRemindsAGroupThatForgotItsEnd(String keepers, Rig.Crash crash) {
    var rig = new Rig(keepers, "z");
    // A bare promise, which takes a ballot in the old list each time that it is shipped.
    var votes = rig.drop(call -> call.is(Step.ACCEPT));
    rig.resolve("z", NAME, 1);
    rig.run(10);
    votes.heal();
    rig.retire("b", "a");
    rig.world.runUntil(() -> rig.entries("a") == 0);

    rig.drop(call -> call.from().equals("d") || call.to().equals("d"));
    rig.forgetGossip(crash);

    assertThat(rig.world.await(rig.resolve("b", NAME, 2))).isEqualTo(2);
    rig.awaitRest("a");
  }

  @Test
  void entriesOfTheLastReleaseAreKeptWhereTheyAreOnceEveryHostIsUpgraded() {
    var rig = new Rig(1, "abcdefg", "", Release.V0_2);
    NAMES.forEach(name -> rig.homeOf("a", name, 1));
    rig.retire("a", "g");
    rig.awaitRest("a");
    long carried = rig.world.probe("directory_entry_shipped");

    rig.upgrade();
    rig.run(10);
    long kept = NAMES.stream().filter(name -> rig.keepers(name).contains("f")).count();
    rig.retire("a", "f");
    rig.awaitRest("a");
    rig.run(35);
    Rig.names("efg").forEach(cluster -> rig.host(cluster).powerOff());

    assertThat(rig.world.probe("directory_entry_shipped")).isEqualTo(carried + kept);
    assertThat(NAMES).allMatch(name -> rig.homeOf("a", name, 2) == 1);
  }
}
