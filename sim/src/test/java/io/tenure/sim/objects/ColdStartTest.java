package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.GroupMember;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts of cluster a restart, in a group of two. Cluster c is a spare. */
class ColdStartTest {
  private Stage stage;
  private List<Machine<Node>> hosts;
  private boolean byCopying;

  ColdStartTest() {
    begin(new Stage(List.of("a", "b"), "c"));
  }

  private void begin(Stage fresh) {
    stage = fresh;
    stage.group.dismissAttendant();
    hosts = stage.group.hosts("a");
    stage.put("a", "inventory", "p", "sword");
    stage.run(5);
  }

  @Test
  void itWaitsForTheOtherClusterOnceAndThenNeedsItNoMore() {
    SimNetwork.Fault cut = stage.darken("b");
    restart(hosts);
    assertThat(hosts).noneMatch(host -> group(host).active());

    cut.heal();
    stage.run(5);
    stage.darken("b");
    stage.run(60);

    assertServes();
  }

  @Test
  void anOperatorsWordAtAnyHostEndsTheWaitUntilTheNextColdStart() {
    stage.darken("b");
    for (Machine<Node> asked : hosts) {
      restart(hosts);
      assertThat(hosts).noneMatch(host -> group(host).active());

      stage.world.await(group(asked).coldStart().declareCurrent());
      stage.run(2);

      assertServes();
      assertThat(stage.world.await(group(asked).operator().current()).getVersion()).isEqualTo(1);
    }
  }

  @Test
  void theWordIsRefusedWhileNothingWaits() {
    GroupMember asked = group(hosts.getFirst());

    assertThat(asked.coldStart().question()).isNull();
    assertThat(stage.refusal(asked.coldStart().declareCurrent())).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void everyHostSaysWhatItWaitsFor() {
    stage.darken("b");
    restart(hosts);

    for (Machine<Node> host : hosts) {
      assertThat(group(host).whyInactive()).contains("waits for b", "cluster recover");
      assertThat(stage.world.await(group(host).operator().status()).clusters().getFirst().notes())
          .anyMatch(note -> note.contains("waits for b"));
      assertThat(group(host).coldStart().question())
          .contains("version 1, of 20", "--current", "waits for b")
          .containsPattern("Last work on its disks: +20");
    }
  }

  @Test
  void ownersKeepTheirObjectsIfMostVotersOnlyRestartBesideADarkCluster() {
    Holding held = stage.hold("a", "inventory", "q");
    stage.darken("b");
    Machine<Node> ranOn = hosts.getLast();
    stage
        .world
        .network()
        .drop(flight -> flight.from().equals(ranOn) && asksForVotes(flight.body()));

    hosts.subList(0, hosts.size() - 1).forEach(Machine::restart);
    stage.run(10);

    assertThat(ranOn.get().controller().leading()).isFalse();
    assertServes();
    stage.run(30);
    assertServes();
    stage.await(stage.client("a").write(held, "shield"));
  }

  @Test
  void aHostThatRanOnStopsThoughItsStandingRunsIfMostVotersArePutBackAtOnce() {
    begin(new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b")));
    stage.darken("b");
    Machine<Node> ranOn = hosts.getLast();
    List<Machine<Node>> others = hosts.subList(0, 2);
    SimNetwork.Fault away = stage.group.isolate(List.of(ranOn));
    List<SimDisk.Snapshot> images = images(others);
    stage.run(5);
    others.forEach(Machine::powerOff);
    restore(others, images);

    away.heal();
    others.forEach(Machine::start);

    assertThat(
            stage.world.runWithin(
                Duration.ofSeconds(30),
                () -> hosts.stream().anyMatch(host -> group(host).active())))
        .isFalse();
  }

  @Test
  void ifMostVotersRebootAHostThatRanOnWaitsForAnOperatorToo() {
    stage.darken("b");
    Machine<Node> ranOn = hosts.getLast();
    stage
        .world
        .network()
        .drop(flight -> flight.from().equals(ranOn) && asksForVotes(flight.body()));
    restart(hosts.subList(0, hosts.size() - 1));
    assertThat(ranOn.get().controller().leading()).isFalse();
    assertThat(hosts).noneMatch(host -> group(host).active() || group(host).maySave());

    stage.world.await(group(ranOn).coldStart().declareCurrent());
    stage.run(2);

    assertServes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatRanOnDoesNotVouchForVotersThatWerePutBackBehindIt(boolean copied) {
    byCopying = copied;
    Machine<Node> ranOn = stage.group.addHost("a", Map.of("rack", "r1")).start();
    stage.run(10);
    List<String> names = ranOn.get().roster().voters();
    assertThat(names).doesNotContain(ranOn.name());
    List<Machine<Node>> voters = names.stream().map(name -> stage.group.host("a/" + name)).toList();
    List<SimDisk.Snapshot> images = images(voters);
    stage.darken("b");
    stage.put("a", "inventory", "p", "sold");
    stage.run(3);

    putBack(voters, images);

    assertThat(stage.group.hosts("a")).noneMatch(host -> group(host).active());
    assertThat(stage.world.probe("controller_behind_its_report")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void norDoesOneThatWasOutOfTouchSinceTheSnapshot(boolean leads, boolean copied) {
    byCopying = copied;
    begin(new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b"), "c"));
    Machine<Node> ranOn =
        hosts.stream()
            .filter(host -> host.get().roster().voters().contains(host.name()))
            .filter(host -> !host.get().controller().leading())
            .findFirst()
            .orElseThrow();
    List<Machine<Node>> others = hosts.stream().filter(host -> !host.equals(ranOn)).toList();
    SimNetwork.Fault away = stage.group.isolate(List.of(ranOn));
    List<SimDisk.Snapshot> images = images(others);
    stage.run(10);
    stage.retire("b", "a", "b");
    stage.run(15);
    stage.darken("b", "c");
    stage
        .world
        .network()
        .drop(flight -> flight.from().equals(ranOn) != leads && asksForVotes(flight.body()));

    others.forEach(Machine::powerOff);
    stage.run(1);
    away.heal();
    putBack(others, images);

    assertThat(ranOn.get().controller().leading()).isEqualTo(leads);
    assertThat(hosts).noneMatch(host -> group(host).active());
    assertThat(hosts).allMatch(host -> group(host).coldStart().question() != null);
  }

  @ParameterizedTest
  @CsvSource({"2,false", "2,true", "3,false"})
  void norDoesItLetAnOwnerFromTheSnapshotSave(int joined, boolean copied) {
    byCopying = copied;
    List<String> all = List.of("a", "b", "c");
    String[] spare = all.subList(joined, 3).toArray(String[]::new);
    begin(new Stage(new World(1), 3, SimGroup::skipComparingMaps, all.subList(0, joined), spare));
    Machine<Node> ranOn = hosts.getLast();
    List<Machine<Node>> others = hosts.subList(0, 2);
    Hold old = stage.holdDeaf("a", "inventory", "p");
    stage.run(2);
    SimNetwork.Fault away = stage.group.isolate(List.of(ranOn));
    stage.run(8);
    List<SimDisk.Snapshot> images = images(others);
    stage.raw("a", Request.newBuilder().setRelease(old.toBuilder().setVersion(1)));
    stage.retire("b", "a", "b");
    stage.put("b", "inventory", "p", "sold");
    stage.group.isolate(stage.group.site("b", "c"));

    // Its standing is over, but not yet the isolation limit, which would end the session.
    others.forEach(Machine::powerOff);
    stage.run(14);
    restore(others, images);
    away.heal();
    others.forEach(Machine::start);
    stage.run(10);

    Response answer = stage.raw("a", Stage.write(old, 2, "kept"));
    assertThat(answer.hasFailure()).as("a refusal, but got %s", answer).isTrue();
    assertThat(hosts).noneMatch(host -> group(host).disksChecked().succeeded());
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(old.getSession()));
    assertThat(stage.raw("a", renew).hasLease()).isFalse();
  }

  /** The others need no answer from it, so it hears of their restarts only afterwards. */
  @Test
  void norDoesOneOfFiveThatIsBackInTouchLater() {
    begin(new Stage(new World(1), 7, SimGroup::skipComparingMaps, List.of("a", "b")));
    List<String> voters = hosts.getFirst().get().roster().voters();
    assertThat(voters).hasSize(5);
    Machine<Node> ranOn = stage.group.host("a/" + voters.getLast());
    List<Machine<Node>> others = hosts.stream().filter(host -> !host.equals(ranOn)).toList();
    SimNetwork.Fault away = stage.group.isolate(List.of(ranOn));
    List<SimDisk.Snapshot> images = images(others);
    stage.darken("b");
    others.forEach(Machine::powerOff);
    stage.run(20);
    restore(others, images);
    others.forEach(Machine::start);
    stage.world.runUntil(() -> others.stream().anyMatch(host -> host.get().controller().leading()));

    away.heal();
    stage.run(15);

    assertThat(hosts).noneMatch(host -> group(host).active() || group(host).maySave());
  }

  @Test
  void soTheyDoUnderALeaderThatAloneHasRestarted() {
    stage.darken("b");
    Machine<Node> restarted = hosts.getFirst();
    stage
        .world
        .network()
        .drop(flight -> !flight.from().equals(restarted) && asksForVotes(flight.body()));
    restarted.powerOff();
    hosts.getLast().pause();
    stage.run(30);
    hosts.getLast().resume();
    restarted.start();
    stage.run(20);

    assertThat(restarted.get().controller().leading()).isTrue();
    assertServes();
  }

  @Test
  void votersThatAllRanOnRegainALapsedStandingAlone() {
    stage.darken("b");
    hosts.forEach(Machine::pause);
    stage.run(30);
    hosts.forEach(Machine::resume);
    stage.run(20);

    assertServes();
  }

  @Test
  void aSpareClusterDoesNotTakeItsWordForTheVersion() {
    List<Machine<Node>> restored =
        Stream.concat(hosts.stream(), stage.group.hosts("c").stream()).toList();
    List<SimDisk.Snapshot> images = images(restored);
    stage.retire("b", "a", "b");
    stage.run(5);
    stage.darken("b");
    putBack(restored, images);

    for (Machine<Node> host : restored) {
      assertThatThrownBy(() -> stage.world.await(group(host).operator().current()))
          .hasMessageContaining("has version 1 on its disk");
    }
  }

  private static List<SimDisk.Snapshot> images(List<Machine<Node>> some) {
    return some.stream().map(host -> host.disk().snapshot()).toList();
  }

  private void putBack(List<Machine<Node>> some, List<SimDisk.Snapshot> images) {
    stage.group.skipComparingMaps();
    some.forEach(Machine::powerOff);
    restore(some, images);
    some.forEach(Machine::start);
    stage.run(30);
  }

  private void restore(List<Machine<Node>> some, List<SimDisk.Snapshot> images) {
    BiConsumer<SimDisk, SimDisk.Snapshot> way = byCopying ? SimDisk::copyBack : SimDisk::restore;
    some.forEach(host -> way.accept(host.disk(), images.get(some.indexOf(host))));
  }

  private static boolean asksForVotes(Object message) {
    return message instanceof RaftEnvelope raft
        && (raft.hasVoteRequest() || raft.hasPreVoteRequest());
  }

  /** They stay off for longer than any lease. */
  private void restart(List<Machine<Node>> some) {
    some.forEach(Machine::powerOff);
    stage.run(30);
    some.forEach(Machine::start);
    stage.run(30);
  }

  private void assertServes() {
    assertThat(hosts).allMatch(host -> group(host).active());
    assertThat(stage.get("a", "inventory", "p")).isEqualTo("sword");
  }

  private static GroupMember group(Machine<Node> host) {
    return host.get().group();
  }
}
