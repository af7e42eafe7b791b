package io.tenure.sim.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.port.Address;
import io.tenure.protocol.Ids;
import io.tenure.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host that names its group ends up in no other, wherever its seeds lead. */
class NamedGroupTest {
  private final Rig ours = Rig.of("a", "");
  private final Rig theirs = new Rig(ours.world).found("x", "");

  NamedGroupTest() {
    ours.namedGroup = idOf(ours, "a");
  }

  @Test
  void aNewHostDoesNotJoinAStrangerAtItsOnlySeed() {
    Machine<Rig.Host> fresh = startHost("x", seed(theirs, "x"));

    assertThat(fresh.get().controller().clusterId()).isZero();
    assertThat(fresh.get().controller().problem()).contains(ours.namedGroup, idOf(theirs, "x"));
  }

  @Test
  void norANamesakeThatIsInNoGroupYet() {
    theirs.build("y", 3, List.of());
    Machine<Rig.Host> fresh = startHost("y", seed(theirs, "y"));

    assertThat(fresh.get().controller().clusterId()).isZero();
    assertThat(fresh.get().controller().problem()).contains("not in group " + ours.namedGroup);
  }

  @Test
  void itJoinsItsOwnThoughMostSeedsLeadElsewhere() {
    Machine<Rig.Host> fresh =
        startHost("a", seed(theirs, "x"), new Address("gone:7400"), seed(ours, "a"));

    assertThat(fresh.get().group().active()).isTrue();
  }

  @Test
  void aNewClusterDoesNotFollowAStrangerAtItsOnlySeed() {
    ours.build("n", 3, List.of(seed(theirs, "x")));
    ours.world.runFor(ofSeconds(30));

    assertThat(ours.hosts("n")).allMatch(NamedGroupTest::isInNoGroup);
  }

  @Test
  void norDoesOneHostOfItIfTheOthersNameNoGroup() {
    var named = ours.host("y", "h4", "r4", () -> List.of(new Address("y-h1:7400"))).start();
    theirs.hosts("x").forEach(Machine::pause);
    theirs.build("y", 3, List.of(seed(theirs, "x"), named.address()));
    theirs.hosts("x").forEach(Machine::resume);
    ours.world.runFor(ofSeconds(30));

    assertThat(named.get().controller().clusterId()).isNotZero();
    assertThat(theirs.hosts("y")).noneMatch(NamedGroupTest::isInNoGroup);
    assertThat(named).matches(NamedGroupTest::isInNoGroup);
  }

  @Test
  void aNewClusterFollowsItsOwnThoughMostSeedsLeadElsewhere() {
    ours.build("n", 3, List.of(seed(theirs, "x"), new Address("gone:7400"), seed(ours, "a")));
    ours.world.runFor(ofSeconds(30));

    assertThat(ours.group("n").configuration()).isEqualTo(ours.group("a").configuration());
  }

  @Test
  void itFoundsNoGroupOfItsOwn() {
    ours.build("n", 3, List.of());

    assertThatThrownBy(
            () ->
                ours.world.await(
                    ours.group("n").operator().found(List.of("n"), Rig.classes(), "test")))
        .hasMessageContaining("name group " + ours.namedGroup);
  }

  @Test
  void aHostDoesNotStartOnAnotherGroupsFolder() {
    theirs.namedGroup = ours.namedGroup;

    assertThatThrownBy(() -> theirs.hosts("x").getFirst().restart())
        .hasMessageContaining("correct --group or --data");
  }

  @Test
  void anExposedHostJoinsNoGroupUntilItNamesOne() {
    String id = ours.namedGroup;
    ours.namedGroup = null;
    ours.exposed = true;
    Machine<Rig.Host> astray = startHost("x", seed(theirs, "x"));
    Machine<Rig.Host> fresh = startHost("a", seed(ours, "a"));

    assertThat(List.of(astray, fresh)).allMatch(NamedGroupTest::isInNoGroup);
    assertThat(astray.get().controller().clusterId()).isZero();
    assertThat(fresh.get().controller().problem()).contains("--group", "`tenure status`");

    ours.namedGroup = id;
    fresh.restart();
    ours.world.runFor(ofSeconds(30));
    assertThat(fresh.get().group().active()).isTrue();
  }

  @Test
  void anExposedClusterThatNamesNoGroupFollowsOnlyOneThatAddsIt() {
    ours.namedGroup = null;
    ours.exposed = true;
    ours.build("m", 3, List.of(seed(theirs, "x")));
    ours.build("n", 3, List.of(seed(ours, "a")));
    ours.world.runFor(ofSeconds(30));
    assertThat(ours.hosts("m")).allMatch(NamedGroupTest::isInNoGroup);

    ours.change("a", Rig.add("n"));
    ours.world.runFor(ofSeconds(30));
    assertThat(ours.hosts("n")).allMatch(host -> host.get().group().active());
  }

  @Test
  void exposedHostsFoundAGroupAndRestartInItWithNoId() {
    var fresh = new Rig(ours.world);
    fresh.exposed = true;
    fresh.found("pq", "");
    fresh.hosts("q").getFirst().restart();
    ours.world.runFor(ofSeconds(30));

    assertThat(fresh.hosts("q")).allMatch(host -> host.get().group().active());
  }

  private Machine<Rig.Host> startHost(String cluster, Address... seeds) {
    Machine<Rig.Host> host = ours.host(cluster, "h9", "r9", () -> List.of(seeds)).start();
    ours.world.runFor(ofSeconds(30));
    return host;
  }

  private static boolean isInNoGroup(Machine<Rig.Host> host) {
    return host.get().group().configuration().getVersion() == 0;
  }

  private static String idOf(Rig rig, String cluster) {
    return Ids.groupTag(rig.group(cluster).configuration().getGroup());
  }

  private static Address seed(Rig rig, String cluster) {
    return rig.hosts(cluster).getFirst().address();
  }
}
