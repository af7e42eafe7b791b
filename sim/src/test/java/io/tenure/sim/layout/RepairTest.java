package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {

  @ParameterizedTest
  @CsvSource({"true, 40", "false, 8"})
  void aHostThatIsBackInTimeGetsItsReplicasBackAndNothingIsCopied(boolean planned, int seconds) {
    Rig rig = Rig.of(8, 4, 16, BY_RACK).populate(64, 20_000).settle();
    List<List<String>> before = rig.layouts();
    var written = new StringBuilder();
    rig.group.watchDisks((_, synced) -> written.append(ISO_8859_1.decode(synced.duplicate())));

    if (planned) {
      rig.world.await(rig.host("h8").get().shards().handOver());
    }
    rig.host("h8").kill();
    rig.world.runFor(ofSeconds(seconds));
    assertThat(rig.loads()).doesNotContainKey("h8");
    assertThat(rig.status().replicasWaiting()).isPositive();
    rig.host("h8").start();
    rig.settle();

    assertThat(rig.layouts()).isEqualTo(before);
    assertThat(written).isNotEmpty();
    assertThat(IntStream.range(0, 64))
        .as("objects whose state was written again")
        .noneMatch(object -> written.indexOf(rig.state(object).toString(ISO_8859_1)) >= 0);
    rig.assertNothingLost();
  }

  /** Hosts h1 and h4 share a rack, so h4's return can spare h2 no copy once h1 stands in for it. */
  @ParameterizedTest
  @ValueSource(strings = {BY_RACK, "freedisk > 1MiB"})
  void noCopyWaitsForAHostThatCouldNotTakeItsPlace(String rule) {
    Rig rig = Rig.of(4, 3, 8, rule).populate(32, 100).settle();
    rig.host("h2").kill();
    rig.world.runFor(ofSeconds(70));
    rig.holdAll(rig.group.client("use"));
    rig.host("h4").kill();
    rig.world.runFor(ofSeconds(2));
    rig.host("h2").start();
    rig.world.runFor(ofSeconds(3));

    assertThat(rig.shards()).allMatch(shard -> shard.getCompleteList().contains("h2"));
  }

  /** The deletes would take the horizon past its copies, if that did not wait for it. */
  @ParameterizedTest(name = "with {0} MiB free")
  @CsvSource({"900", "118"})
  void oneThatIsBackWithinAMinuteFetchesOnlyWhatItMissedThoughItsShardsWereMadeWhole(long freeMib) {
    Rig rig = Rig.of(8, 4, 16, BY_RACK, "prefer freedisk > 100MiB");
    rig.host("h8").disk().capacity(1L << 30);
    rig.host("h8").restart();
    rig.world.runFor(ofSeconds(25));
    rig.populate(64, 20_000).host("h8").disk().fillUntilFree(freeMib << 20);
    int share = rig.settle().loads().get("h8");
    rig.host("h8").kill();
    rig.world.runFor(ofSeconds(12));
    assertThat(rig.status().replicasToCopy()).isZero();
    SimClient game = rig.group.client("use");
    for (int object = 0; object < 64; object++) {
      rig.world.await(
          game.mint(Rig.CLASS, ByteString.copyFromUtf8("soon gone")).then(game::delete));
    }
    rig.world.runFor(ofSeconds(45));
    var written = new StringBuilder();
    rig.group.watchDisks((_, synced) -> written.append(ISO_8859_1.decode(synced.duplicate())));

    rig.host("h8").start();
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.settle().loads()).containsEntry("h8", share);
    assertThat(IntStream.range(0, 64))
        .as("objects whose state was written again")
        .noneMatch(object -> written.indexOf(rig.state(object).toString(ISO_8859_1)) >= 0);
    assertThat(rig.shards()).allMatch(shard -> shard.getPlacement().getKeepingCount() == 0);
    rig.assertNothingLost();
  }

  /** It gets its share back a little at a time, and must keep every copy until then. */
  @ParameterizedTest
  @CsvSource({"h8, false, 15", "h8, false, 57", "h8, true, 57", "h1, false, 40"})
  void soDoesOneWithManyShardsHoweverItStopped(String name, boolean planned, int seconds) {
    Rig rig = Rig.of(8, 4, 256, BY_RACK).populate(512, 200).settle();
    rig.world.runFor(ofSeconds(25));
    int share = rig.settle().loads().get(name);
    Machine<Node> host = rig.host(name);
    if (planned) {
      rig.world.await(host.get().shards().handOver());
    }
    host.powerOff();
    rig.world.runFor(ofSeconds(seconds));
    var written = new StringBuilder();
    rig.group.watchDisks(
        (disk, synced) -> {
          if (disk.equals(host)) {
            written.append(ISO_8859_1.decode(synced.duplicate()));
          }
        });

    host.start();
    rig.world.runFor(ofSeconds(25));

    assertThat(rig.settle().loads().get(name)).isGreaterThanOrEqualTo(share * 97 / 100);
    assertThat(written).isNotEmpty();
    assertThat(IntStream.range(0, 512))
        .as("objects whose state it fetched")
        .filteredOn(object -> written.indexOf(rig.state(object).toString(ISO_8859_1)) >= 0)
        .isEmpty();
  }

  @Test
  void aHostThatKeepsCrashingIsWaitedForOnlyOnce() {
    Rig rig = Rig.of(8, 8, 64, BY_RACK).populate(64, 100).settle();

    for (int life = 0; life < 5; life++) {
      rig.host("h8").kill();
      rig.world.runFor(ofSeconds(5));
      assertThat(rig.status().replicasToCopy() == 0).isEqualTo(life > 0);
      rig.host("h8").start();
      rig.world.runFor(ofSeconds(3));
    }

    rig.assertNothingLost();
  }

  @Test
  void aHostThatStaysAwayIsRebuiltAndLittleElseMoves() {
    Rig rig = Rig.of(8, 4, 256, BY_RACK).populate(64, 2_000).settle();
    List<List<String>> before = rig.layouts();
    int lost = rig.loads().get("h8");

    rig.host("h8").powerOff();
    rig.world.runFor(ofSeconds(15));
    assertThat(rig.status().replicasToCopy()).isZero();
    rig.world.runFor(ofSeconds(60));

    assertThat(rig.status().replicasToCopy()).isZero();
    assertThat(rig.movedSince(before)).isBetween((long) lost, lost * 105L / 100);
    rig.assertOnePerRack();
    rig.assertNothingLost();
  }

  @Test
  void aSubstituteThatIsSetAsideJustBeforeThenIsNotWaitedFor() {
    Rig rig = Rig.of(8, 4, 64, BY_RACK).populate(64, 2_000).settle();
    List<List<String>> before = rig.layouts();
    rig.host("h8").powerOff();
    rig.world.runFor(ofSeconds(5));
    List<List<String>> meanwhile = rig.layouts();
    List<Integer> stoodIn =
        IntStream.range(0, before.size())
            .filter(at -> meanwhile.get(at).contains("h7") && !before.get(at).contains("h7"))
            .boxed()
            .toList();
    assertThat(stoodIn).isNotEmpty();

    rig.host("h7").pause();
    rig.world.runFor(ofSeconds(3));
    rig.host("h7").resume();
    rig.world.runFor(ofSeconds(7));

    List<ShardState> shards = rig.shards();
    assertThat(stoodIn).allMatch(at -> shards.get(at).getCompleteCount() >= 3);
    rig.assertNothingLost();
  }

  @Test
  void aLastCopyIsNotLeftToWait() {
    Rig rig = Rig.of(6, 6, 32, BY_RACK).populate(128, 2_000).settle();
    assertThat(rig.layouts()).anyMatch(hosts -> hosts.containsAll(List.of("h5", "h6")));

    rig.host("h5").kill();
    rig.host("h6").kill();
    rig.world.runFor(ofSeconds(5));

    assertThat(rig.status().shardsAtOneCopy()).isZero();
    assertThat(rig.status().replicasWaiting()).isPositive();
  }

  /** CockroachDB 152596. */
  @Test
  void lastCopiesOvertakeRepairsThatWereAlreadyQueued() {
    Rig rig = Rig.of(6, 6, 64, BY_RACK).populate(256, 20_000).settle();
    rig.ask(layout -> layout.throttle(16 << 10));
    rig.host("h6").kill();
    rig.world.runFor(ofSeconds(12));
    rig.host("h5").kill();
    // They may all be mended within those seconds.
    assertThat(
            rig.world.pollWithin(
                ofSeconds(3),
                () -> !indexesOf(rig, each -> each.getCompleteCount() == 1).isEmpty()))
        .isTrue();
    rig.world.runFor(ofSeconds(3));

    for (int second = 0; second < 300 && rig.status().shardsAtOneCopy() > 0; second++) {
      rig.world.runFor(ofSeconds(1));
    }

    LayoutStatus status = rig.status();
    assertThat(status.shardsAtOneCopy()).isZero();
    assertThat(status.replicasToCopy()).isGreaterThan(status.replicasWaiting());
  }

  @Test
  void lastCopiesAreRepairedWhileMostShardsHaveNoneToCopyFrom() {
    Rig rig = Rig.of(16, 16, 256, BY_RACK).populate(1024, 100).settle();
    rig.ask(layout -> layout.pause(true));
    // One at a time, so that each shard has substitutes which lack its records.
    List<Machine<Node>> lost = List.copyOf(rig.hosts().subList(3, 16));
    for (Machine<Node> host : lost) {
      host.kill();
      rig.world.runFor(ofSeconds(8));
    }
    assertThat(rig.status().shardsAtOneCopy()).isGreaterThan(50);

    rig.ask(layout -> layout.pause(false));
    rig.world.runFor(ofSeconds(5));
    assertThat(rig.status().shardsAtOneCopy()).isZero();
    rig.world.runFor(ofSeconds(60));
    long failed = rig.world.probe("shard_copy_interrupted");
    rig.world.runFor(ofSeconds(16));

    LayoutStatus status = rig.status();
    assertThat(status.unavailableShards()).isGreaterThan(100);
    assertThat(rig.world.probe("shard_copy_interrupted") - failed)
        .as("each member of a lost shard has tried once more")
        .isLessThanOrEqualTo(3L * status.unavailableShards());
    lost.forEach(Machine::start);
    rig.world.runFor(ofSeconds(7));
    // A look at one fixed moment could meet a move's change of terms, which counts as unavailable.
    assertThat(rig.world.pollWithin(ofSeconds(1), () -> rig.status().unavailableShards() == 0))
        .isTrue();
    rig.assertNothingLost();
  }

  @Test
  void objectsAreServedWhileRepairIsPaused() {
    Rig rig = Rig.of(4, 4, 32, BY_RACK).populate(128, 20_000).settle();
    rig.ask(layout -> layout.pause(true));
    rig.host("h4").kill();
    rig.world.runFor(ofSeconds(90));
    assertThat(rig.status().replicasToCopy()).isGreaterThanOrEqualTo(20);
    rig.assertNothingLost();
  }

  @Test
  void underATightThrottleAShardThatLacksACopyWaitsForNoMove() {
    Rig rig = Rig.of(4, 3, 16, BY_RACK).populate(160, 100_000);
    rig.ask(layout -> layout.throttle(64 << 10));
    rig.group.addHost("use", Map.of("rack", "r1")).start();
    rig.ask(layout -> layout.drain("h4"));
    rig.world.runFor(ofSeconds(15));
    List<Integer> moving = indexesOf(rig, shard -> shard.getCompleteList().contains("h4"));
    rig.ask(layout -> layout.drain("h1"));
    rig.host("h1").kill();
    rig.world.runUntil(() -> rig.shards().stream().anyMatch(Terms::lacksACopy));

    rig.world.runUntil(ofSeconds(280), () -> rig.shards().stream().noneMatch(Terms::lacksACopy));

    assertThat(indexesOf(rig, shard -> shard.getCompleteList().contains("h4")))
        .hasSizeGreaterThan(4)
        .isEqualTo(moving);
    rig.ask(layout -> layout.throttle(64 << 20));
    rig.settle().assertNothingLost();
  }

  private static List<Integer> indexesOf(Rig rig, Predicate<ShardState> test) {
    return rig.shards().stream().filter(test).map(each -> each.getPlacement().getIndex()).toList();
  }

  /** Nothing is activated until the end, as a grant carries its record to a new replica. */
  @Test
  void repairIsPausedAndThrottledLive() {
    Rig rig = Rig.of(4, 4, 32, BY_RACK).populate(128, 20_000).settle();
    rig.ask(layout -> layout.pause(true));
    rig.host("h4").kill();
    rig.world.runFor(ofSeconds(90));
    int backlog = rig.status().replicasToCopy();
    assertThat(backlog).isGreaterThanOrEqualTo(20);

    rig.ask(layout -> layout.throttle(4 << 10));
    rig.ask(layout -> layout.pause(false));
    rig.world.runFor(ofSeconds(20));
    assertThat(rig.status().replicasToCopy()).isBetween(1, backlog - 1);

    rig.ask(layout -> layout.throttle(64 << 20));
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.status().replicasToCopy()).isZero();
    rig.assertNothingLost();
  }

  /** Ceph 22255. */
  @Test
  void aReservationEndsWithItsCopyWhenTheSourcesDie() {
    Rig rig = Rig.of(3, 3, 2, BY_RACK).populate(16, 1 << 20).settle();
    rig.ask(layout -> layout.throttle(64 << 10));
    Machine<Node> target = rig.group.addHost("use", Map.of("rack", "r4")).start();
    rig.world.runUntil(() -> target.get().loop().gatekeeper().reservedBytes() > 0);

    List<Machine<Node>> sources = List.copyOf(rig.hosts().subList(0, 3));
    sources.forEach(Machine::powerOff);
    long promised = target.get().loop().gatekeeper().reservedBytes();
    for (int second = 0; second < 120; second++) {
      rig.world.runFor(ofSeconds(1));
      // It keeps trying, and each attempt must give back what it took.
      assertThat(target.get().loop().gatekeeper().reservedBytes()).isLessThanOrEqualTo(promised);
    }
    assertThat(
            rig.world.runWithin(
                ofSeconds(30), () -> target.get().loop().gatekeeper().reservedBytes() == 0))
        .as("the room is given back while the sources are still dead")
        .isTrue();

    sources.forEach(Machine::start);
    rig.ask(layout -> layout.throttle(64 << 20));
    rig.settle().assertNothingLost();
    assertThat(rig.hosts()).allMatch(host -> host.get().loop().gatekeeper().reservedBytes() == 0);
  }

  /** Helix 2885. */
  @Test
  void noCopyIsDroppedWhenThePlannerAndTheTargetDieInMidMove() {
    Rig rig = Rig.of(6, 6, 8, BY_RACK).populate(32, 200_000).settle();
    rig.ask(layout -> layout.throttle(16 << 10));
    rig.ask(layout -> layout.drain("h6"));
    rig.world.runFor(ofSeconds(2));
    ShardState moving =
        rig.shards().stream().filter(s -> !Rig.inPlace(s)).findFirst().orElseThrow();
    String target =
        moving.getPlacement().getHostsList().stream()
            .filter(host -> !moving.getCompleteList().contains(host))
            .findFirst()
            .orElseThrow();

    rig.hosts().stream()
        .filter(host -> host.get().controller().leading())
        .toList()
        .forEach(Machine::restart);
    rig.host(target).kill();
    rig.host(target).disk().wipe();
    rig.host(target).start();
    IntStream.range(0, 100)
        .forEach(
            _ -> {
              rig.world.runFor(ofSeconds(1).dividedBy(5));
              assertThat(rig.shards()).allMatch(shard -> shard.getCompleteCount() >= 2);
            });

    rig.ask(layout -> layout.throttle(64 << 20));
    assertThat(rig.settle().loads()).doesNotContainKey("h6");
    rig.assertNothingLost();
  }
}
