package io.tenure.sim.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Countersign;
import io.tenure.core.wire.CountersignByRelay;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.RelayedPush;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Countersignatures and the log, by way of relays. */
class RelayTest {
  private Rig rig;
  private World world;
  private Machine<Rig.Host> asker;
  private Machine<Rig.Host> relay;

  private void form(int hosts) {
    rig = Rig.formed(1, hosts, 5);
    world = rig.world;
    asker = rig.spares().get(1);
    var asked = new ArrayList<Machine<?>>();
    SimNetwork.Fault watch =
        world
            .network()
            .drop(flight -> flight.body() instanceof CountersignByRelay && !asked.add(flight.to()));
    world.await(sign(asker));
    watch.heal();
    relay = rig.hosts.stream().filter(asked.getFirst()::equals).findAny().orElseThrow();
    world.runFor(ofMillis(10));
  }

  private static Async<Done> sign(Machine<Rig.Host> host) {
    return host.get().countersigns().signature();
  }

  @Test
  void hostsThatAskTogetherShareOneRoundOfJustAMajority() {
    form(9);
    var questions = new ArrayList<SimNetwork.Flight>();
    world
        .network()
        .drop(flight -> flight.body() instanceof CountersignRequest && !questions.add(flight));

    world.await(Async.all(rig.hosts.stream().map(RelayTest::sign).toList()));

    // The first to come begins a round, and the rest share the next. The relay is a voter itself.
    assertThat(questions).hasSize(4).allMatch(flight -> flight.from().equals(relay));
  }

  @Test
  void aRoundThatIsUnderWaySignsNothingThatCameLater() {
    form(9);
    SimNetwork.Fault late = world.network().hold(flight -> flight.body() instanceof Countersign);
    Async<Done> earlier = sign(asker);
    world.runFor(ofMillis(1));
    world.network().drop(flight -> flight.body() instanceof CountersignRequest);

    Async<Done> later = sign(asker);
    world.runFor(ofMillis(1));
    late.heal();
    world.runUntil(later::isDone);

    assertThat(earlier.succeeded()).isTrue();
    assertThat(later.succeeded()).isFalse();
  }

  @Test
  void aSharedPollThatIsUnderWaySignsNothingThatMissedItsRelaysLater() {
    form(64);
    world.network().drop(flight -> flight.body() instanceof CountersignByRelay);
    SimNetwork.Fault late = world.network().hold(flight -> flight.body() instanceof Countersign);
    Async<Done> earlier = sign(asker);
    world.runFor(ofMillis(50));
    world.network().drop(flight -> flight.body() instanceof CountersignRequest);

    Async<Done> later = sign(asker);
    world.runFor(ofMillis(50));
    late.heal();
    world.runUntil(later::isDone);

    assertThat(earlier.succeeded()).isTrue();
    assertThat(later.succeeded()).isFalse();
  }

  @Test
  void aRelayGetsNoSignatureForAHostThatWasDeclaredLost() {
    form(9);
    SimNetwork.Fault cut = world.network().cut(List.of(asker), rig.without(List.of(asker)));
    world.runFor(ofSeconds(3));
    world.await(rig.leader().get().controller().recover(List.of(asker.name()), false));
    cut.heal();
    var named = new ArrayList<String>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof CountersignRequest question) {
                question.getAskersList().forEach(each -> named.add(each.getName()));
              }
            });
    world.runFor(ofMillis(10));
    // So that the two are in one round.
    var _ = sign(relay);

    Async<Done> lost = sign(asker);
    Async<Done> member = sign(rig.spares().getFirst());
    world.runUntil(lost::isDone);

    assertThat(named).contains(asker.name());
    assertThat(lost.succeeded()).isFalse();
    assertThat(member.succeeded()).isTrue();
  }

  @Test
  void anyTwoSilentHostsCostASignatureOnlyMilliseconds() {
    form(9);
    for (Machine<Rig.Host> one : rig.without(List.of(asker))) {
      for (Machine<Rig.Host> other : rig.without(List.of(asker))) {
        SimNetwork.Fault silence = world.network().cut(List.of(one, other), rig.hosts);
        Async<Done> signed = sign(asker);
        assertThat(rig.timeUntil(signed::succeeded)).isLessThan(ofMillis(50));
        silence.heal();
        world.runFor(ofSeconds(3));
      }
    }
  }

  @Test
  void aNewVoterFindsTheOthersWhileItsLogStillNamesOnlyTheFounder() {
    form(7);
    List<Machine<Rig.Host>> spares = rig.spares();
    var installed = new ArrayList<Machine<?>>();
    world
        .network()
        .drop(
            flight -> {
              if (flight.body() instanceof RaftEnvelope raft && spares.contains(flight.to())) {
                if (raft.hasInstall()) {
                  installed.add(flight.to());
                }
                return raft.hasAppend() && installed.contains(flight.to());
              }
              return flight.body() instanceof CountersignByRelay;
            });
    rig.hosts.getFirst().kill();
    world.runUntil(() -> !installed.isEmpty());
    world.runFor(ofMillis(500));

    spares.forEach(spare -> world.await(sign(spare)));
  }

  @Test
  void aSilentRelayIsSoonPassedOver() {
    form(40);
    relay.pause();
    for (int miss = 0; miss < 3; miss++) {
      world.await(sign(asker));
    }
    world.runFor(ofMillis(5));

    assertThat(rig.timeUntil(sign(asker)::succeeded)).isLessThan(ofMillis(2));
  }

  @Test
  void commandsThatCanWaitShareAFewPushes() {
    form(64);
    var pushes = new ArrayList<SimNetwork.Flight>();
    world
        .network()
        .drop(it -> it.body() instanceof RelayedPush && it.to().equals(asker) && !pushes.add(it));

    long began = world.nowNanos();
    long position = 0;
    for (int line = 0; line < 100; line++) {
      position = rig.write(relay, Diary.CAN_WAIT + line);
    }
    assertThat(Duration.ofNanos(world.nowNanos() - began)).isLessThan(ofMillis(750));
    world.runFor(ofMillis(260));

    long last = position;
    assertThat(rig.hosts).allMatch(host -> host.get().controller().position() >= last);
    assertThat(pushes).as("by two relays").hasSizeLessThanOrEqualTo(2 * 4);
  }

  /** The larger does not fit into an answer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void aHostThatNeedsSuchACommandGetsItInAMoment(int length) {
    form(64);

    long position = rig.write(rig.leader(), Diary.CAN_WAIT + "x".repeat(length));

    assertThat(asker.get().controller().position()).isLessThan(position);
    assertThat(rig.timeUntil(asker.get().controller().catchUp(position)::succeeded))
        .isLessThan(ofMillis(30));
  }

  @Test
  void theLogReachesEveryHostAtOnceThoughARackOfRelaysIsSilent() {
    form(64);
    Machine<Rig.Host> leader = rig.leader();
    var sent = new ArrayList<Message>();
    world
        .network()
        .drop(
            flight ->
                flight.from().equals(leader)
                    && flight.body().getClass().getName().endsWith("Push")
                    && !sent.add(flight.body()));

    for (String rack : Set.copyOf(rig.racks.values()).stream().sorted().toList()) {
      var silent =
          rig.without(List.of(leader)).stream()
              .filter(host -> rig.racks.get(host.name()).equals(rack))
              .toList();
      silent.forEach(Machine::pause);
      sent.clear();
      long position = rig.write(leader, rack);
      world.runFor(ofMillis(5));

      assertThat(rig.running()).allMatch(host -> host.get().controller().position() >= position);
      assertThat(sent).hasSizeBetween(7, 8);
      silent.forEach(Machine::resume);
      world.runFor(ofSeconds(1));
    }
  }
}
