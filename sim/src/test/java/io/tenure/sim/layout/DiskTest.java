package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTest {
  private static final long MIB = 1 << 20;
  private static final String ROOMY = "freedisk > 100MiB";

  /** Elasticsearch 46128 and Ceph 22797. */
  @Test
  void repairWithFrozenReadingsPushesNoHostOverTheThreshold() {
    onSeveralSeeds(DiskTest::repairOntoTightHosts);
  }

  private static boolean repairOntoTightHosts(long seed) {
    Rig rig = frozen(Rig.seeded(seed, 8, 4, 32, BY_RACK, ROOMY)).populate(256, 200_000).settle();
    // Each of these is due about 6 MiB more, and its reading says that it has hundreds.
    List<Machine<Node>> tight = List.of(rig.host("h1"), rig.host("h2"), rig.host("h3"));
    tight.forEach(host -> host.disk().fillUntilFree(113 * MIB));

    rig.rack("r4").forEach(Machine::powerOff);
    for (int step = 0; step < 1000; step++) {
      rig.world.runFor(ofMillis(100));
      assertThat(tight).allMatch(host -> host.disk().freeBytes() > 100 * MIB);
    }

    boolean turnedAway = rig.world.probe("layout_copy_turned_away") > 0;
    assertThat(rig.status().replicasToCopy()).isZero();
    assertThat(tight).allMatch(host -> host.get().loop().gatekeeper().reservedBytes() == 0);
    rig.assertOnePerRack();
    rig.assertNothingLost();
    return turnedAway;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aHostThatWasRelievedTakesBackWhatItCanKeepAndRests(long seed) {
    Rig rig = Rig.seeded(seed, 8, 4, 32, BY_RACK, ROOMY);
    rig.hosts().forEach(host -> host.disk().capacity(1024 * MIB));
    rig.hosts().forEach(Machine::restart);
    rig.settle().populate(256, 200_000).settle();
    List.of("h1", "h2", "h3").forEach(name -> rig.host(name).disk().fillUntilFree(108 * MIB));
    rig.rack("r4").forEach(Machine::powerOff);
    rig.world.runFor(ofSeconds(150));

    assertThat(rig.loads()).containsKeys("h1", "h2", "h3");
    List<List<String>> rested = rig.layouts();
    for (int second = 0; second < 60; second++) {
      rig.world.runFor(ofSeconds(1));
      assertThat(rig.movedSince(rested)).isZero();
    }
  }

  @Test
  void aSubstitutesNewWritesPushNoHostOverTheThreshold() {
    onSeveralSeeds(DiskTest::writeToTightSubstitutes);
  }

  private static boolean writeToTightSubstitutes(long seed) {
    Rig rig = frozen(Rig.seeded(seed, 8, 4, 32, BY_RACK, ROOMY)).populate(256, 200_000).settle();
    rig.host("h1").disk().fillUntilFree(113 * MIB);
    rig.host("h2").disk().fillUntilFree(113 * MIB);

    rig.rack("r4").forEach(Machine::powerOff);
    rig.world.runFor(ofSeconds(5));
    boolean turnedAwayBeforeAnyCopy = rig.world.probe("layout_copy_turned_away") > 0;
    keepWriting(rig, 10, _ -> 200_000);

    assertThat(rig.settle().status().replicasToCopy()).isZero();
    rig.assertOnePerRack();
    return turnedAwayBeforeAnyCopy;
  }

  @Test
  void garbageIsCollectedBeforeItReachesTheThreshold() {
    Rig rig = frozen(Rig.of(3, 3, 8, BY_RACK, ROOMY));
    // A store sizes its segments for the disk that it starts on.
    rig.host("h2").restart();
    rig.settle().populate(64, 200_000);
    rig.host("h2").disk().fillUntilFree(125 * MIB);

    keepWriting(rig, 10, _ -> 200_000);
  }

  @Test
  void aHostThatFillsUpTakesNoMoreWritesThoughItsReplicasCannotYetBeCopied() {
    Rig rig = frozen(Rig.of(8, 4, 128, BY_RACK, ROOMY)).populate(256, 10).settle();
    rig.host("h2").disk().fillUntilFree(125 * MIB);
    rig.ask(layout -> layout.pause(true));

    keepWriting(rig, 10, round -> 40_000 * round);

    assertThat(rig.loads()).doesNotContainKey("h2");
  }

  @Test
  void aShardThatSuchHostsLeftWithOneCompleteCopyOutlivesThatOne() {
    Rig rig = Rig.of(8, 4, 1, BY_RACK, ROOMY).populate(20, 1000).settle();
    List<String> members = rig.layouts().getFirst();
    rig.ask(layout -> layout.pause(true));
    members.subList(1, 3).forEach(name -> rig.host(name).disk().fillUntilFree(103 * MIB));
    rig.world.runFor(ofSeconds(30));
    assertThat(rig.shards().getFirst().getCompleteList()).containsExactly(members.getFirst());
    SimClient client = rig.group.client("use");
    Holding late = rig.world.await(client.activate(Rig.CLASS, "late", Claim.FAIL.orCreate()));
    rig.world.await(client.writeAndRelease(late, ByteString.copyFromUtf8("saved")));
    rig.world.runFor(ofMinutes(20));

    rig.host(members.getFirst()).powerOff();
    rig.ask(layout -> layout.pause(false));
    rig.world.runFor(ofSeconds(30));

    rig.assertNothingLost();
    assertThat(rig.world.await(client.look(Rig.CLASS, "late")).getState().toStringUtf8())
        .isEqualTo("saved");
  }

  /** SOLR-9381: the rule is about the data folder's own disk, as that host sees it. */
  @Test
  void aHostOverItsThresholdCountsForNoWriteWhateverTheControllerThinks() {
    Rig rig = frozen(Rig.of(3, 3, 4, BY_RACK, ROOMY)).populate(1, 10).settle();
    SimClient client = rig.group.client("use");
    Holding held = rig.holdAll(client).getFirst();

    rig.host("h2").disk().fillUntilFree(99 * MIB);

    assertThatThrownBy(() -> rig.world.await(client.write(held, "no"))).hasMessageContaining(ROOMY);
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.status().classes().getLast().reasons().getFirst())
        .contains(ROOMY, "on h2 freedisk is");
    rig.host("h2").disk().unfill();
    rig.settle();
    assertThat(rig.status().classes().getLast().conforming()).isEqualTo(4);
    rig.group.check();
  }

  @Test
  void aHostOverItsThresholdIsReplacedAndStaysSoUnderAFrozenReading() {
    Rig rig = frozen(Rig.of(4, 4, 8, BY_RACK, ROOMY)).populate(16, 10).settle();
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);

    rig.host("h2").disk().fillUntilFree(99 * MIB);
    held.forEach(object -> rig.world.await(client.write(object, "elsewhere")));

    assertThat(rig.loads()).doesNotContainKey("h2");
    rig.world.runFor(ofSeconds(60));
    assertThat(rig.loads()).doesNotContainKey("h2");
    rig.group.check();
  }

  @Test
  void replicasLeaveBeforeTheThresholdIsReached() {
    Rig rig = Rig.of(4, 4, 8, BY_RACK, "freedisk > 100GiB");

    rig.host("h2").disk().fillUntilFree(105L << 30);
    rig.world.runFor(ofSeconds(10));

    assertThat(rig.settle().loads()).doesNotContainKey("h2");
    assertThat(rig.world.probe("layout_rules_unmet")).isZero();
  }

  @Test
  void aFullDiskIsEmptiedThoughNoRuleSpeaksOfIt() {
    Rig rig = Rig.of(4, 4, 8, BY_RACK).populate(16, 10).settle();
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);

    rig.host("h2").disk().fillUntilFree(4 * MIB);
    rig.world.runFor(ofSeconds(5));
    held.forEach(object -> rig.world.await(client.write(object, "elsewhere")));
    assertThat(rig.settle().loads()).doesNotContainKey("h2");

    rig.host("h2").disk().unfill();
    assertThat(rig.settle().loads()).containsEntry("h2", 6);
  }

  /** Every write must be saved at the first try of its owner, and every host stay clear. */
  private static void keepWriting(Rig rig, int rounds, IntUnaryOperator bytesInRound) {
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    for (int round = 1; round <= rounds; round++) {
      var state = ByteString.copyFrom(new byte[bytesInRound.applyAsInt(round)]);
      for (Holding object : held) {
        rig.world.await(client.write(object, state));
        rig.world.runFor(ofMillis(5));
        assertThat(rig.hosts()).allMatch(host -> host.disk().freeBytes() > 100 * MIB);
      }
    }
    rig.group.check("use");
  }

  private static void onSeveralSeeds(LongPredicate story) {
    assertThat(LongStream.rangeClosed(1, 6).filter(story.negate()))
        .as("seeds that turned no copy away")
        .isEmpty();
  }

  private static Rig frozen(Rig rig) {
    rig.hosts().forEach(host -> host.disk().capacity(1024 * MIB));
    rig.world.runFor(ofSeconds(3));
    rig.hosts().forEach(host -> host.get().controller().freezeDiskReading());
    return rig;
  }
}
