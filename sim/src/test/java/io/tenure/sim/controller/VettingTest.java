package io.tenure.sim.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.wire.HostBeat;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork.Flight;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A host with an empty folder joins its own cluster, and no other of that name. */
class VettingTest {
  private final Rig rig = Rig.formed(1, 5, 5);
  private final Machine<Rig.Host> second = rig.hosts.get(1);
  private final Machine<Rig.Host> third = rig.hosts.get(2);

  @Test
  void aNamesakeAtOneSeedIsNotJoinedWhileTheOtherIsSilent() {
    Machine<Rig.Host> wiped = rig.hosts.getFirst();
    wiped.kill();
    wiped.disk().wipe();
    third.pause();
    displaceByNamesake(second);
    wiped.start();
    rig.world.runFor(ofSeconds(30));
    assertThat(wiped.get().controller().clusterId()).isZero();
    assertThat(wiped.get().controller().problem()).contains("[use-h3:7400] do not answer");

    rig.world.machine("none", "h1", second.address(), ports -> ports).start().kill();
    second.start();
    third.resume();
    rig.settle();
  }

  @Test
  void aNewHostJoinsNeitherClusterWhileItsSeedsLeadToTwo() {
    displaceByNamesake(second);
    Machine<Rig.Host> fresh = rig.add("h6", "r1").start();
    rig.world.runFor(ofSeconds(30));
    assertThat(fresh.get().controller().clusterId()).isZero();
    assertThat(fresh.get().controller().problem()).contains("lead elsewhere", "correct --join");

    rig.seeds.remove(second.address());
    fresh.restart();
    rig.world.runUntil(() -> fresh.get().roster().admitted());
    assertThat(fresh.get().controller().clusterId())
        .isEqualTo(third.get().controller().clusterId());
  }

  @Test
  void aHostThatLostItsDiskGoesBackWithMostOfItsSeeds() {
    displaceByNamesake(second);
    Machine<Rig.Host> wiped = rig.hosts.getLast();
    wiped.kill();
    wiped.disk().wipe();
    wiped.start();
    rig.world.runUntil(() -> wiped.get().roster().admitted());
    assertThat(wiped.get().controller().clusterId())
        .isEqualTo(third.get().controller().clusterId());
  }

  @Test
  void blankSeedsLeaveTheChoiceToTheirOwnSeedsAndNotToANamesakeBesideThem() {
    displaceByNamesake(second);
    var cut =
        rig.world.network().drop(flight -> flight.body() instanceof HostBeat && isNew(flight));
    List<Address> blanks =
        Stream.of("n1", "n2").map(n -> rig.add(n, "r1").start().address()).toList();
    rig.seeds.clear();
    rig.seeds.addAll(blanks);
    rig.seeds.add(second.address());
    Machine<Rig.Host> fresh = rig.add("h6", "r1").start();
    rig.world.runFor(ofSeconds(10));
    assertThat(fresh.get().controller().clusterId()).isIn(0L, third.get().controller().clusterId());

    cut.heal();
    rig.world.runFor(ofSeconds(30));
    assertThat(fresh.get().controller().clusterId()).isZero();
  }

  @Test
  void aClusterOfOneGrowsByTwoHostsThatNameEachOther() {
    var lone = Rig.formed(1, 1, 1);
    var added = List.of(lone.add("h2", "r2"), lone.add("h3", "r3"));
    added.forEach(host -> lone.seeds.add(host.address()));
    added.forEach(Machine::start);
    lone.settle();
  }

  @Test
  void seedsThatAreDownOnTheRosterKeepNobodyOut() {
    second.powerOff();
    third.powerOff();
    rig.add("h6", "r1").start();
    rig.settle();
  }

  @Test
  void aHostThatTheRosterKnowsNeedsNoAnswerFromFarSeeds() {
    rig.seeds.addAll(List.of(new Address("a:1"), new Address("b:1"), new Address("c:1")));
    Machine<Rig.Host> wiped = rig.followers().getFirst();
    wiped.kill();
    wiped.disk().wipe();
    wiped.start();
    rig.settle();
  }

  private static boolean isNew(Flight flight) {
    return flight.from().name().startsWith("n");
  }

  private void displaceByNamesake(Machine<Rig.Host> host) {
    host.kill();
    var other = new Rig(rig.world, "use");
    Machine<Rig.Host> namesake = rig.world.machine("use", "x1", host.address(), other::boot);
    rig.world.await(namesake.start().get().controller().init(8));
  }
}
