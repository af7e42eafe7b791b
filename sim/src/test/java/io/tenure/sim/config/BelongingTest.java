package io.tenure.sim.config;

import static io.tenure.sim.config.Rig.add;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster with no configuration ends up in the group that its operator meant, or in none. */
class BelongingTest {
  private final Rig ours = Rig.of("ab", "");
  private final Rig theirs = new Rig(ours.world);

  @Test
  void aStrangerAtOneSeedIsNotFollowedWhileTheOthersAreSilent() {
    theirs.found("x", "");
    ours.hosts("ab").forEach(Machine::pause);
    ours.build("n", 3, List.of(seed(theirs, "x"), seed(ours, "a"), seed(ours, "b")));
    ours.world.runFor(ofSeconds(30));
    assertThat(ours.hosts("n")).allMatch(BelongingTest::blank);

    ours.hosts("ab").forEach(Machine::resume);
    ours.converge();
    assertThat(ours.group("n").configuration()).isEqualTo(ours.group("a").configuration());
  }

  @Test
  void whenTheSeedsAreEvenlySplitAnOperatorDecides() {
    theirs.found("x", "");
    ours.build("n", 3, List.of(seed(theirs, "x"), seed(ours, "a")));
    ours.world.runFor(ofSeconds(30));
    assertThat(ours.hosts("n")).allMatch(BelongingTest::blank);

    ours.assertRefused("n", found("n"), ErrorCode.CONFLICT, "are in a group already");
    ours.change("a", add("n"));
    ours.converge();
    assertThat(ours.allActive("abn")).isTrue();
  }

  @Test
  void aStrangerThatNamesABlankClusterAsItsSeedDoesNotCaptureIt() {
    ours.build("n", 3, List.of());
    theirs.build("x", 3, List.of(seed(ours, "n")));
    theirs.change("x", found("x"));
    ours.world.runFor(ofSeconds(30));
    assertThat(ours.world.probe("foreign_group_ignored")).isPositive();
    assertThat(ours.hosts("n")).allMatch(BelongingTest::blank);
  }

  @Test
  void noSecondGroupIsFoundedWhileAnyHostsSeedIsSilent() {
    ours.hosts("a").forEach(Machine::pause);
    ours.build("n", 3);
    ours.assertRefused("n", found("n"), ErrorCode.UNAVAILABLE, "[a-h1:7400] do not answer");

    ours.hosts("a").forEach(Machine::resume);
    ours.converge();
    assertThat(ours.joined("n")).containsExactly("a", "b");
  }

  @Test
  void noSecondGroupIsFoundedBesideOneThatWasHeardOf() {
    ours.build("m", 3, List.of(seed(ours, "a"), new Address("gone:7400")));
    ours.build("n", 3, List.of(seed(ours, "m")));
    ours.world.runFor(ofSeconds(5));
    ours.isolate("mn");
    ours.assertRefused("n", found("n"), ErrorCode.CONFLICT, "are in a group already");
  }

  /** Of seven hosts, the last two are not on their cluster's card. */
  @Test
  void seedsOfARetiredClusterKeepOutNeitherAReplacementHostNorANewCluster() {
    ours.build("old", 7);
    ours.change("a", new ConfigChange.Add(List.of("old")));
    var seeds = ours.clusters.get("old").reversed().stream().map(Machine::address).toList();
    ours.build("c", 1, List.of(seeds.get(0), seeds.get(1), seed(ours, "a")));
    ours.converge();
    ours.change("a", new ConfigChange.Retire(List.of("old"), false, null));
    ours.converge();
    ours.clusters.get("old").forEach(Machine::powerOff);
    ours.hosts("abc").forEach(Machine::restart);
    ours.converge();

    var file = List.of(seeds.get(0), seeds.get(1), seed(ours, "b"));
    ours.clusters.get("b").add(ours.host("b", "h4", "r4", () -> file).start());
    ours.build("n", 3, file);
    ours.converge();
    assertThat(ours.allActive("b")).isTrue();
    assertThat(ours.hosts("n")).noneMatch(BelongingTest::blank);
  }

  private static ConfigChange found(String cluster) {
    return new ConfigChange.Inject(List.of(cluster), false, null);
  }

  private static Address seed(Rig rig, String cluster) {
    return rig.hosts(cluster).getFirst().address();
  }

  private static boolean blank(Machine<Rig.Host> host) {
    return host.get().group().configuration().getVersion() == 0;
  }
}
