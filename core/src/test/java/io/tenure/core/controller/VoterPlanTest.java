package io.tenure.core.controller;

import static io.tenure.core.controller.VoterPlan.Health.ANSWERING;
import static io.tenure.core.controller.VoterPlan.Health.DEFUNCT;
import static io.tenure.core.controller.VoterPlan.Health.GONE;
import static io.tenure.core.controller.VoterPlan.Health.LEADING;
import static io.tenure.core.controller.VoterPlan.Health.SILENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.controller.VoterPlan.Health;
import io.tenure.core.controller.raft.Voter;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.BrokenPath;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A host's name is its zone's letter and a number, and each has a rack of its own. */
class VoterPlanTest {
  private final Map<Voter, Health> voters = new LinkedHashMap<>();
  private final FailureDomains domains = new FailureDomains();
  private BrokenPaths paths = new BrokenPaths(List.of());
  private List<Roster.Host> hosts = List.of();

  VoterPlanTest() {
    domains.define(host -> List.of(host.rack(), host.peer().name().substring(0, 1)));
  }

  @Test
  void aSoleVoterGrowsToTwoOrThree() {
    cluster("a1 b1", LEADING);
    assertThat(steps()).containsExactly("+b1");
    cluster("a1 b1 c1", LEADING);
    assertThat(steps()).containsExactly("+b1", "+c1");
  }

  @Test
  void aDrainedHostGivesUpOneVoteOfTwoButTakesAThird() {
    domains.defineDrained(host -> host.peer().name().equals("c1"));
    cluster("a1 c1", LEADING, ANSWERING);
    assertThat(steps()).containsExactly("-c1");
    cluster("a1 b1 c1", LEADING, ANSWERING);
    assertThat(steps()).containsExactly("+c1");
  }

  @Test
  void aSilentVoterIsWaitedFor() {
    cluster("a1 b1 c1 c2", LEADING, ANSWERING, SILENT);
    assertThat(steps()).isEmpty();
  }

  @Test
  void aDefunctVoterGoesOnlyAfterItsSuccessorHasCome() {
    cluster("a1 b1 c1 c2", LEADING, ANSWERING, DEFUNCT);
    assertThat(steps()).containsExactly("+c2", "-c1");
  }

  @Test
  void butOneOfFiveGoesFirstSoThatNoQuorumNeedsANewcomer() {
    cluster("a1 b1 c1 d1 d2 b2 c2", LEADING, ANSWERING, ANSWERING, DEFUNCT, DEFUNCT);
    hosts =
        hosts.stream()
            .map(host -> new Roster.Host(host.peer(), host.tags(), !host.rack().startsWith("d")))
            .toList();
    assertThat(steps()).containsExactly("-d1", "+b2", "-d2", "+c2");
  }

  @Test
  void unlessItsHostIsUpAndMightSucceedItself() {
    cluster("a1 b1 c1 d1 e1 a2", LEADING, ANSWERING, ANSWERING, ANSWERING, DEFUNCT);
    assertThat(steps()).startsWith("+a2", "-e1");
  }

  @Test
  void withNoSuccessorItStaysOneOfThree() {
    cluster("a1 b1 c1", LEADING, ANSWERING, DEFUNCT);
    assertThat(steps()).isEmpty();
  }

  @Test
  void aVoterThatLostItsLogGoesFirstAndItsHostMayComeBack() {
    cluster("a1 b1 c1", LEADING, ANSWERING, GONE);
    assertThat(steps()).containsExactly("-c1", "+c1");
  }

  @Test
  void aZoneWithAMajorityGivesOneUpThoughNeverTheLeader() {
    cluster("a1 a2 a3 b1 c1 a4 b2", LEADING, ANSWERING, ANSWERING, ANSWERING, ANSWERING);
    assertThat(steps()).containsExactly("+b2", "-a2");
  }

  @Test
  void butNotWhileAnotherVoterIsSilent() {
    cluster("a1 a2 a3 b1 c1 a4 b2", LEADING, ANSWERING, ANSWERING, ANSWERING, SILENT);
    assertThat(steps()).isEmpty();
  }

  @Test
  void votersThatAreSpreadAsWellAsCanBeStay() {
    cluster("a1 a2 b1 b2 c1 a3 b3 c2", LEADING, ANSWERING, ANSWERING, ANSWERING, ANSWERING);
    assertThat(steps()).isEmpty();
  }

  @Test
  void ofThreeVotersOneThatIsCutFromAnotherGivesItsVoteToASpare() {
    cluster("a1 b1 c1 d1", LEADING, ANSWERING, ANSWERING);
    cut("b1-c1");
    assertThat(steps()).containsExactly("+d1", "-b1");
  }

  @Test
  void aSpareThatIsCutFromAVoterTakesNoVote() {
    cluster("a1 b1 c1 d1", LEADING, ANSWERING, ANSWERING);
    cut("b1-c1 d1-a1");
    assertThat(steps()).isEmpty();
  }

  @Test
  void fiveVotersPutUpWithABrokenPathThatCostsThemNoMajority() {
    cluster("a1 b1 c1 d1 e1 f1", LEADING, ANSWERING, ANSWERING, ANSWERING, ANSWERING);
    cut("b1-c1");
    assertThat(steps()).isEmpty();
  }

  private void cut(String pairs) {
    paths =
        new BrokenPaths(
            Arrays.stream(pairs.split(" ", -1))
                .map(pair -> pair.split("-", -1))
                .map(ends -> BrokenPath.newBuilder().setFrom(ends[0]).setTo(ends[1]).build())
                .toList());
  }

  /** The first hosts are the voters. */
  private void cluster(String names, Health... health) {
    hosts = Arrays.stream(names.split(" ", -1)).map(VoterPlanTest::host).toList();
    voters.clear();
    for (int at = 0; at < health.length; at++) {
      voters.put(voter(hosts.get(at)), health[at]);
    }
  }

  /** Follows the plan until it rests. */
  private List<String> steps() {
    var steps = new ArrayList<String>();
    while (steps.size() < 10) {
      switch (VoterPlan.next(hosts, voters, domains, paths)) {
        case VoterPlan.Add(List<Roster.Host> candidates) -> {
          voters.put(voter(candidates.getFirst()), ANSWERING);
          steps.add("+" + candidates.getFirst().peer().name());
        }
        case VoterPlan.Remove(Voter voter) -> {
          voters.remove(voter);
          steps.add("-" + voter.name());
        }
        case VoterPlan.HandOver _ -> throw new AssertionError("no host is drained");
        case VoterPlan.Stay() -> {
          return steps;
        }
      }
    }
    return steps;
  }

  private static Roster.Host host(String name) {
    return new Roster.Host(new Peer("use", name, 1, new Address(name)), Map.of("rack", name), true);
  }

  private static Voter voter(Roster.Host host) {
    return new Voter(host.peer().name(), 1, host.peer().name());
  }
}
