package io.tenure.sim.config;

import static io.tenure.sim.config.Rig.add;
import static io.tenure.sim.config.Rig.retire;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.config.GroupMember;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Contacts, facts, and strangers. */
class GossipTest {
  @Test
  void contactsAreSpreadEvenlyStayPutAndFailOver() {
    var rig = new Rig(new World(1));
    rig.build("a", 12);
    rig.build("b", 6);
    rig.world.await(rig.group("a").operator().found(List.of("a", "b"), List.of(), ""));
    rig.world.runFor(ofSeconds(6));
    Seat b = rig.group("b").seat();
    List<Address> before = contacts(rig, b);
    Map<Address, Long> callers = before.stream().collect(groupingBy(c -> c, counting()));
    assertThat(callers).hasSize(6).allSatisfy((contact, count) -> assertThat(count).isEqualTo(2));

    Machine<Rig.Host> dead = rig.follower("b");
    dead.powerOff();
    GroupMember caller = rig.hosts("a").get(before.indexOf(dead.address())).get().group();
    caller.contacted(b, dead.address(), false);
    assertThat(caller.contact(b)).isNotEqualTo(dead.address());
    rig.world.runFor(ofSeconds(8));
    List<Address> after = contacts(rig, b);
    for (int i = 0; i < before.size(); i++) {
      assertThat(after.get(i).equals(before.get(i)))
          .isEqualTo(!before.get(i).equals(dead.address()));
    }
  }

  @Test
  void whenIdleOnlyLeadersTalkAcrossClusters() {
    Rig rig = Rig.of("abcd", "e");
    Set<Machine<?>> talkers = new HashSet<>();
    rig.world
        .network()
        .drop(
            flight -> {
              if (!flight.from().cluster().equals(flight.to().cluster())) {
                talkers.add(flight.from());
              }
              return false;
            });
    rig.world.runFor(ofSeconds(60));
    assertThat(talkers)
        .hasSize(5)
        .containsAll(Rig.names("abcde").stream().map(rig::leader).toList());
  }

  @Test
  void roundTripsChooseTheHeirAndDarknessIsNoticed() {
    var rig = new Rig(new World(1));
    rig.world.network().roundTrip("b", "d", ofMillis(20));
    rig.found("abcd", "");
    Seat d = rig.group("d").seat();
    assertThat(Duration.ofNanos(rig.group("b").roundTripNanos(d)))
        .isBetween(ofMillis(19), ofMillis(25));
    var cut = rig.isolate("d");
    assertThat(rig.timeUntil(() -> seenDark(rig, d) == 9)).isLessThan(ofSeconds(9));
    assertThat(rig.change("a", retire("d")).getSeats(3).getHeir()).isEqualTo(2);
    cut.heal();
    assertThat(rig.timeUntil(() -> seenDark(rig, d) == 0)).isLessThan(ofSeconds(4));
  }

  @Test
  void drainedFactsReachEveryHostOutliveRestartsAndEndWithTheirLists() {
    Rig rig = Rig.of("abc", "d");
    Configuration retired = rig.change("a", retire("c"));
    rig.converge();
    var cut = rig.isolate("d");
    for (ListChain chain : retired.getChainsList()) {
      KeeperList first = chain.getLists(0);
      for (int member : chain.getListsCount() > 1 ? first.getMembersList() : List.<Integer>of()) {
        rig.group("c")
            .announce(
                List.of(
                    Drained.newBuilder()
                        .setTable(chain.getTable())
                        .setSubject(chain.getSubject())
                        .setMember(member)
                        .setVersion(2)
                        .build()));
      }
    }
    ListChain slot = retired.getChains(0);
    rig.world.runFor(ofMillis(500));
    cut.heal();
    rig.hosts("b").forEach(Machine::restart);
    assertThat(rig.hosts("abc")).allMatch(h -> h.get().group().finished(slot, slot.getLists(0)));
    rig.world.runUntil(() -> rig.group("d").finished(slot, slot.getLists(0)));
    rig.converge();
    assertThat(rig.status("b").safeToSwitchOff()).containsExactly("c");

    Configuration next = rig.change("b", new ConfigChange.Inject(List.of("a", "b"), false, null));
    assertThat(next.getChainsList()).allMatch(chain -> chain.getListsCount() == 1);
    assertThat(rig.group("b").finished(slot, slot.getLists(0))).isTrue();
  }

  @Test
  void lateAndRepeatedGossipCannotUndoLeavingRejoiningAndLeaving() {
    Rig rig = Rig.of("abc", "");
    rig.world.network().duplication(0.3);
    rig.world.network().reordering(0.05);
    for (ConfigChange change : List.of(retire("c"), add("c"), retire("c"))) {
      rig.change("a", change);
      rig.converge();
    }
    rig.world.runFor(ofSeconds(25));
    assertThat(rig.noneActive("c")).isTrue();
    assertThat(rig.joined("c")).containsExactly("a", "b");
  }

  @Test
  void aClusterRebuiltUnderAnOldNameIsNotTheOldOne() {
    Rig rig = Rig.of("abc", "");
    Seat old = rig.group("c").seat();
    rig.hosts("c").forEach(Machine::kill);
    rig.hosts("c").forEach(host -> host.disk().wipe());
    rig.hosts("c").forEach(Machine::start);
    rig.world.await(rig.hosts("c").getFirst().get().controller().init(8));
    rig.world.runFor(ofSeconds(25));
    assertThat(rig.noneActive("c")).isTrue();
    assertThat(rig.group("a").seemsDark(old)).isTrue();
    rig.assertRefused("a", add("c"), ErrorCode.INVALID, "retire the old one first");

    rig.change("a", retire("c"));
    rig.converge();
    rig.change("a", add("c"));
    rig.converge();
    assertThat(rig.group("c").seat().getClusterId()).isNotEqualTo(old.getClusterId());
    GroupStatus status = rig.status("b");
    assertThat(status.clusters())
        .filteredOn(cluster -> cluster.name().equals("c"))
        .extracting(cluster -> cluster.state() + (cluster.dark() ? " dark" : ""))
        .containsExactly("retired dark", "joined");
    assertThat(status.stranded()).isNotEmpty();
  }

  @Test
  void aStrangerAtAMembersOldAddressesIsNotDrawnIntoTheGroup() {
    Rig rig = Rig.of("abc", "");
    List<Machine<Rig.Host>> gone = rig.clusters.remove("c");
    gone.forEach(host -> host.moveTo(new Address("scrapped-" + host.name())));
    var other = new Rig(rig.world);
    other.build("c", 3);
    rig.change("a", new ConfigChange.Inject(Rig.names("abc"), false, null));
    rig.world.runFor(ofSeconds(25));
    assertThat(other.group("c").configuration().getVersion()).isZero();

    other.world.await(other.group("c").operator().found(List.of("c"), List.of(), ""));
    rig.change("a", retire("c"));
    rig.converge();
    other.converge();
    assertThat(other.group("c").configuration().getVersion()).isEqualTo(1);
    assertThat(other.status("c").clusters()).hasSize(1);
  }

  @Test
  void hostsThatSwapAddressesAcrossClustersAreFoundAgain() {
    Rig rig = Rig.of("abc", "d");
    Machine<Rig.Host> one = rig.leader("a");
    Machine<Rig.Host> two = rig.leader("b");
    Address first = one.address();
    one.moveTo(two.address());
    two.moveTo(first);
    one.start();
    two.start();
    rig.world.runFor(ofSeconds(15));
    rig.change("c", add("d"));
    rig.converge();
  }

  @Test
  void aClusterWithOtherLeaseSettingsCannotJoin() {
    Rig rig = Rig.of("ab", "");
    rig.settings = LeasesTest.settings(ofSeconds(60), true);
    rig.build("c", 3);
    rig.assertRefused("a", add("c"), ErrorCode.INVALID, "isolation-limit 60000ms");
    rig.assertRefused("a", add("x"), ErrorCode.INVALID, "only [a, b, c]");
  }

  @Test
  void aMemberRestartedWithOtherLeaseSettingsRefusesToRun() {
    Rig rig = Rig.of("ab", "");
    rig.settings = LeasesTest.settings(ofSeconds(60), true);
    assertThatThrownBy(rig.follower("b")::restart)
        .rootCause()
        .hasMessageContaining("restart it with the group's settings");
  }

  private static long seenDark(Rig rig, Seat seat) {
    return rig.hosts("abc").stream().filter(host -> host.get().group().seemsDark(seat)).count();
  }

  private static List<Address> contacts(Rig rig, Seat seat) {
    return rig.hosts("a").stream().map(host -> host.get().group().contact(seat)).toList();
  }
}
