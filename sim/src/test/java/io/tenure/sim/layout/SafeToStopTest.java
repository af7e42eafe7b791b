package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.layout.DrainProgress;
import io.tenure.core.layout.Layout;
import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.core.layout.StopCheck;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.VoterAppointment;
import io.tenure.core.work.Memory;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** "Safe to stop" and "drained" are said only on evidence. */
class SafeToStopTest {
  private static final ClassSpec SOLO = new ClassSpec("solo", 1, false, List.of());

  @Test
  void aHostThatHasLeftAShardIsNeededUntilItsSubstituteIsComplete() {
    Rig rig = Rig.of(7, 7, 8);
    rig.group.change(
        "use",
        new ConfigChange.ApplyClasses(List.of(new ClassSpec(Rig.CLASS, 2, false, List.of()))));
    rig.settle().populate(32, 100_000).settle().ask(layout -> layout.throttle(1024));
    List<String> pair =
        rig.layouts().stream().filter(hosts -> !hosts.contains("h1")).findFirst().orElseThrow();

    rig.world.await(
        Async.all(pair.stream().map(h -> rig.host(h).get().shards().handOver()).toList()));
    pair.forEach(name -> rig.host(name).kill());
    rig.world.runFor(ofSeconds(10));

    assertThat(check(rig, pair.getFirst()).reasons()).anyMatch(r -> r.contains("no complete copy"));
  }

  @Test
  void aDrainOfAHostThatIsDownSaysWhyItStalls() {
    Rig rig = Rig.of(3, 3, 4, BY_RACK).populate(8, 100);
    rig.host("h3").kill();
    rig.world.runFor(ofSeconds(15));

    assertThat(rig.ask(layout -> layout.drain("h3")).stall()).contains("Add a host");
  }

  @Test
  void aHostWithoutTheConfigurationGivesNoVerdict() {
    Rig rig = Rig.of(3, 3, 4, BY_RACK);
    Machine<Node> blank = rig.group.addHost("use", Map.of("rack", "r4"));
    blank.disk().latency(ofSeconds(3));
    blank.start();
    rig.world.runUntil(() -> blank.get().roster().admitted());
    assertThat(blank.get().group().configuration().getVersion()).isZero();

    DrainProgress first =
        rig.world.await(rig.group.persist(() -> blank.get().layout().drainProgress("h1")));

    assertThat(first.replicasLeft()).isPositive();
  }

  @Test
  void aHostThatLacksANewClassDoesNotOverlookIt() {
    Rig rig = Rig.of(7, 7, 28);
    List<Machine<Node>> idle = withoutVote(rig);
    Machine<Node> asked = idle.getFirst();
    String target = idle.getLast().name();
    asked.disk().latency(ofSeconds(8));
    rig.group.change("use", new ConfigChange.ApplyClasses(List.of(SOLO)));
    rig.world.runFor(ofSeconds(1));
    assertThat(asked.get().group().configuration().getClassesCount()).isOne();

    assertThatThrownBy(() -> rig.world.await(asked.get().layout().safeToStop(target)))
        .hasMessageContaining("has yet to receive configuration");
  }

  @Test
  void aLossCountsBeforeTheLeaderHasNoticedIt() {
    Rig rig = Rig.of(7, 7, 32).populate(8, 100).settle();
    List<Machine<Node>> idle = withoutVote(rig);
    assertThat(check(rig, idle.getLast().name()).safe()).isTrue();

    idle.getFirst().powerOff();

    assertThat(check(rig, idle.getLast().name()).reasons())
        .anyMatch(reason -> reason.contains("fewer than two complete copies"));
  }

  @Test
  void aVoterThatHasLostItsLogDoesNotCount() {
    Rig rig = Rig.of(4, 4, 1);
    Machine<Node> leader = leader(rig);
    List<Machine<Node>> followers =
        rig.hosts().stream().filter(h -> h != leader && !withoutVote(rig).contains(h)).toList();
    Machine<Node> wiped = followers.getFirst();
    // No other voter can be appointed.
    rig.world.network().drop(flight -> flight.body() instanceof VoterAppointment);
    wiped.kill();
    wiped.disk().wipe();
    wiped.start();
    rig.world.runUntil(() -> wiped.get().roster().admitted());

    for (int asked = 0; asked < 10; asked++) {
      StopCheck check =
          rig.world.await(
              rig.group.persist(
                  () -> leader.get().layout().safeToStop(followers.getLast().name())));
      assertThat(check.reasons()).anyMatch(reason -> reason.contains("voters"));
      rig.world.runFor(ofMillis(200));
    }
  }

  @Test
  void aSpareWhoseDiskIsFullDoesNotCount() {
    Rig rig = Rig.of(4, 4, 8, BY_RACK).populate(8, 100);
    rig.host("h4").disk().fillUntilFree(1 << 20);
    rig.settle().settle();

    assertThat(check(rig, "h2").reasons()).anyMatch(r -> r.contains("writes would be refused"));

    rig.host("h2").kill();
    rig.world.runFor(ofSeconds(20));
    ClassStatus status = rig.status().classes().getLast();
    assertThat(status.unmet()).isEqualTo(8);
    assertThat(status.reasons()).anyMatch(reason -> reason.contains("h4"));
  }

  @Test
  void oneWhoseMemoryIsFullDoesSinceItStillTakesSaves() {
    Rig rig = Rig.of(3, 3, 8, BY_RACK).populate(32, 100);
    rig.ask(layout -> layout.pause(true));
    Memory memory = rig.group.addHost("use", Map.of("rack", "r4")).start().get().work().memory();
    rig.settle();
    memory.keep(() -> memory.keepableBytes() / 100 * 105);
    rig.world.runFor(ofSeconds(2));

    assertThat(check(rig, "h2").safe()).isTrue();
    rig.ask(layout -> layout.pause(false));
    rig.host("h2").kill();
    rig.world.runFor(ofSeconds(90));

    var client = rig.group.client("use");
    for (var held : rig.holdAll(client)) {
      rig.world.await(client.write(held, "later"));
    }
    rig.group.check();
  }

  @Test
  void aDrainedRackTakesNoVoteWithIt() {
    for (String rack : List.of("r1", "r2")) {
      Rig rig = Rig.of(6, 2, 4).populate(8, 100);
      drain(rig, rack);

      assertThat(rig.group.node("use").roster().voters())
          .hasSize(3)
          .doesNotContainAnyElementsOf(rig.rack(rack).stream().map(Machine::name).toList());
      rig.rack(rack).forEach(Machine::kill);
      rig.assertNothingLost();
    }
  }

  @Test
  void eitherOfTwoHostsIsNeededUntilItsVoteIsDrained() {
    for (String name : List.of("h1", "h2")) {
      var group = new SimGroup(new World(1), Settings.DEFAULTS);
      group.addCluster("use", 2, 2);
      group.init(4);
      group.found(List.of("use"), List.of(new ClassSpec(Rig.CLASS, 1, false, List.of())));
      Rig rig = new Rig(group, "use").settle().populate(8, 100);
      assertThat(check(rig, name).reasons()).anyMatch(why -> why.contains("1 of its 2 voters"));

      rig.ask(layout -> layout.drain(name));
      rig.world.runFor(ofSeconds(30));

      assertThat(check(rig, name).reasons()).noneMatch(why -> why.contains("voters"));
      rig.host(name).kill();
      rig.world.await(group.node("use").controller().recover(List.of(name), false));
      rig.assertNothingLost();
    }
  }

  @Test
  void aDrainStallsIfTheMajorityHasNowhereToGo() {
    Rig rig = Rig.of(3, 3, 4);
    rig.ask(layout -> layout.drain("h2"));
    rig.ask(layout -> layout.drain("h3"));

    assertThat(rig.settle().ask(layout -> layout.drainProgress("h3")).stall()).isNotEmpty();
    assertThat(rig.group.node("use").roster().voters()).hasSize(3);
  }

  @Test
  void drainingTheLeaderFailsNoQuestionAboutIt() {
    Rig rig = Rig.of(4, 4, 4);
    String leader = leader(rig).name();
    Layout asked = withoutVote(rig).getFirst().get().layout();

    int left = rig.world.await(asked.drain(leader)).replicasLeft();
    for (int polls = 0; left > 0; polls++) {
      assertThat(polls).isLessThan(10_000);
      left = rig.world.await(asked.drainProgress(leader)).replicasLeft();
    }

    assertThat(leader(rig).name()).isNotEqualTo(leader);
  }

  private static void drain(Rig rig, String target) {
    rig.ask(layout -> layout.drain(target));
    for (int polls = 0;
        rig.ask(layout -> layout.drainProgress(target)).replicasLeft() > 0;
        polls++) {
      assertThat(polls).isLessThan(120);
      rig.world.runFor(ofMillis(500));
    }
    rig.world.runFor(ofMillis(500));
  }

  private static StopCheck check(Rig rig, String target) {
    return rig.ask(layout -> layout.safeToStop(target));
  }

  private static Machine<Node> leader(Rig rig) {
    return rig.hosts().stream()
        .filter(h -> h.get().controller().leading())
        .findFirst()
        .orElseThrow();
  }

  private static List<Machine<Node>> withoutVote(Rig rig) {
    List<String> voters = rig.group.node("use").roster().voters();
    return rig.hosts().stream().filter(host -> !voters.contains(host.name())).toList();
  }
}
