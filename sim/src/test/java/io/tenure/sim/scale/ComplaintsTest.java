package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.port.Release;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.Verdict;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork.Fault;
import io.tenure.sim.world.SimNetwork.Flight;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** In a large cluster, each of a host's complaints waits for the leader's answer to the last. */
class ComplaintsTest {
  private static final int HOSTS = 50;

  private final World world = new World(1);
  private final BusyCluster cluster = new BusyCluster(world);
  private final SimGroup group = cluster.group();

  @Test
  void aBrokenLinkIsJudgedThoughEveryAnswerIsLate() {
    start();
    Machine<Node> witness = plainHost();
    Machine<?> peer = nextPeerOf(witness, _ -> true);
    answerLate(ofMillis(100));

    cut(witness, peer);
    world.runFor(ofMillis(1_500));

    assertThat(verdicts()).containsExactly(Verdict.Kind.BAD_LINK);
  }

  /** A host whose complaints take turns would otherwise only ever be heard on the first. */
  @Test
  void whatCameUpMeanwhileFollowsTheAnswerInOneMessage() {
    start();
    Machine<Node> witness = plainHost();
    Machine<?> first = nextPeerOf(witness, _ -> true);
    Machine<?> second = nextPeerOf(witness, peer -> !peer.equals(first));
    List<PeerComplaint> said = complaints(flight -> flight.from().equals(witness));
    Fault answers = world.network().hold(this::isAnswer);

    cut(witness, first);
    world.runUntil(() -> !said.isEmpty());
    cut(witness, second);
    world.runFor(ofMillis(800));
    assertThat(said).hasSize(1);
    answers.heal();
    world.runUntil(() -> said.size() > 1);

    assertThat(said.get(1).getLateList().stream().map(ShardMember::getHost))
        .containsExactlyInAnyOrder(first.name(), second.name());
  }

  @Test
  void aLostAnswerDelaysAVerdictByASecond() {
    start();
    Machine<Node> witness = plainHost();
    Machine<?> peer = nextPeerOf(witness, _ -> true);
    List<PeerComplaint> answers = complaints(this::isAnswer);
    Fault loss = world.network().drop(this::isAnswer);

    cut(witness, peer);
    world.runUntil(() -> !answers.isEmpty());
    world.runFor(ofMillis(10));
    loss.heal();
    world.runFor(ofMillis(1_600));

    assertThat(verdicts()).containsExactly(Verdict.Kind.BAD_LINK);
  }

  @Test
  void aNewLeaderIsToldWithoutWaitingForTheOldOnesAnswer() {
    start();
    Machine<Node> witness = plainHost();
    Machine<Node> old = leader();
    List<PeerComplaint> toOld =
        complaints(flight -> flight.from().equals(witness) && flight.to().equals(old));
    world.network().drop(flight -> flight.from().equals(old) && isAnswer(flight));
    cut(witness, nextPeerOf(witness, _ -> true));
    world.runUntil(() -> !toOld.isEmpty());
    List<PeerComplaint> toNew =
        complaints(flight -> flight.from().equals(witness) && !flight.to().equals(old));

    old.get().shards().handOver();
    world.runFor(ofMillis(500));

    assertThat(leader()).isNotEqualTo(old);
    assertThat(toNew).isNotEmpty();
  }

  /** A leader of that release would not answer. */
  @Test
  void besideAHostOfTheLastReleaseNoAnswerIsAwaited() {
    group.addHost("c", Map.of("rack", "r1")).install(Release.V0_4_1);
    start();
    Machine<Node> witness = plainHost();
    List<PeerComplaint> answers = complaints(this::isAnswer);

    cut(witness, nextPeerOf(witness, _ -> true));
    world.runFor(ofSeconds(2));

    assertThat(verdicts()).containsExactly(Verdict.Kind.BAD_LINK);
    assertThat(answers).isEmpty();
  }

  private void start() {
    cluster.run(HOSTS, 4 * HOSTS, HOSTS, 50);
  }

  private void answerLate(Duration delay) {
    Fault held = world.network().hold(this::isAnswer);
    world.after(
        delay,
        () -> {
          held.heal();
          answerLate(delay);
        });
  }

  private boolean isAnswer(Flight flight) {
    return flight.body().equals(PeerComplaint.getDefaultInstance());
  }

  private void cut(Machine<?> from, Machine<?> to) {
    world
        .network()
        .drop(
            it -> it.body() instanceof ShardBatch && it.from().equals(from) && it.to().equals(to));
  }

  private List<PeerComplaint> complaints(Predicate<Flight> which) {
    var seen = new ArrayList<PeerComplaint>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof PeerComplaint complaint && which.test(flight)) {
                seen.add(complaint);
              }
            });
    return seen;
  }

  /** The next that it replicates to, other than the leader. */
  private Machine<?> nextPeerOf(Machine<Node> host, Predicate<Machine<?>> which) {
    var peers = new ArrayList<Machine<?>>();
    Machine<Node> leader = leader();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ShardBatch && flight.from().equals(host)) {
                peers.add(flight.to());
              }
            });
    world.runFor(ofMillis(200));
    return peers.stream().filter(which.and(peer -> !peer.equals(leader))).findFirst().orElseThrow();
  }

  private List<Verdict.Kind> verdicts() {
    return group.hosts().stream()
        .map(host -> leader().get().shards().health().verdict(host.name()))
        .filter(Objects::nonNull)
        .map(Verdict::getKind)
        .toList();
  }

  private Machine<Node> plainHost() {
    return group.hosts().stream()
        .filter(host -> !host.get().roster().voters().contains(host.name()))
        .findFirst()
        .orElseThrow();
  }

  private Machine<Node> leader() {
    return group.hosts().stream()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElseThrow();
  }
}
