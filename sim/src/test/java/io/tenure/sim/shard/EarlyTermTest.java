package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.placement;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardMapSnapshot;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermIssue;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * {@code d} replaces {@code c}, which is paused, and the controller never hears how that went. The
 * term is an early one, as release 0.3.0 issues it and commits in it, and may leave it in the map.
 */
class EarlyTermTest extends OnSpareHosts {
  private final SimNetwork network = cluster.world.network();
  private SimNetwork.Fault unreported;

  EarlyTermTest() {
    cluster.save("k", "one");
    unreported = network.drop(flight -> flight.body() instanceof ControlSubmit);
  }

  @Test
  void itCommitsBeforeTheControllerHasRecordedIt() {
    commitInTheEarlyTerm();

    assertThat(ShardCluster.members(cluster.state(SHARD))).containsExactly(a, b, c);
    unreported.heal();
    cluster.settle();
    assertThat(cluster.state(SHARD).hasEarly()).isFalse();
  }

  @Test
  void theMemberThatItLeftOutDoesNotLeadThoughItNeverStopped() {
    commitInTheEarlyTerm();

    kill(a, b, d);
    unreported.heal();
    cluster.machine(c).resume();
    cluster.place(List.of(placement(SHARD, 2, List.of(c, e))));
    assertUnavailable();

    start(a, d);
    assertThat(cluster.read("k")).isEqualTo("two");
  }

  @Test
  void theSubstituteLeadsIfItHadJoined() {
    commitInTheEarlyTerm();

    kill(a, b);
    unreported.heal();
    cluster.machine(c).resume();
    cluster.place(List.of(placement(SHARD, 2, List.of(d, e))));

    assertThat(cluster.read("k")).isEqualTo("two");
  }

  @Test
  void aDiskFromBeforeItAndTheMemberThatItLeftOutAreNotTwoWitnesses() {
    SimDisk.Snapshot before = cluster.machine(a).disk().snapshot();
    commitInTheEarlyTerm();

    kill(a, b, d);
    unreported.heal();
    cluster.machine(a).disk().restore(before);
    start(a);
    cluster.machine(c).resume();
    assertUnavailable();

    start(d);
    assertThat(cluster.read("k")).isEqualTo("two");
  }

  @Test
  void withAllItsDisksWipedTheShardIsLostAndNotTakenBackToAnOlderState() {
    commitInTheEarlyTerm();

    kill(a, b, d);
    unreported.heal();
    List.of(a, b, d).forEach(name -> cluster.machine(name).disk().wipe());
    start(a, b, d);
    cluster.machine(c).resume();

    assertUnavailable();
    assertThat(cluster.state(SHARD).getLost()).isTrue();
  }

  @Test
  void aSubstituteThatNeverJoinedShowsThatItCommittedNothing() {
    SimNetwork.Fault unsent = cluster.drop(ShardBatch.class, d);
    replaceThePausedMember();

    kill(a, b);
    unreported.heal();
    unsent.heal();
    List.of(a, b).forEach(name -> cluster.machine(name).disk().wipe());
    start(a, b);
    cluster.machine(c).resume();

    assertThat(cluster.read("k")).isEqualTo("one");
  }

  @Test
  void butNotWhileItMayStillJoin() {
    // Two that are left out, which would be witnesses enough of the open term.
    unreported.heal();
    cluster.place(a, b, c, e);
    cluster.settle();
    unreported = network.drop(flight -> flight.body() instanceof ControlSubmit);
    cluster.machine(e).pause();
    cluster.machine(c).pause();
    cluster.until(() -> !usable(e));
    SimDisk.Snapshot before = cluster.machine(a).disk().snapshot();
    SimNetwork.Fault unsent = cluster.drop(ShardBatch.class, d);
    replaceThePausedMember();
    // The controller loses sight of two members, and asks the substitute. The three go on.
    List<String> members = List.of(a, b, d);
    SimNetwork.Fault unseen =
        network.drop(
            flight ->
                List.of(a, b).contains(flight.from().name())
                    && !members.contains(flight.to().name()));
    cluster.until(() -> !usable(a) && !usable(b));
    cluster.machine(e).resume();
    cluster.machine(c).resume();
    cluster.world.runFor(ofSeconds(2));
    unsent.heal();
    cluster.save("k", "two");

    kill(a, b);
    unreported.heal();
    unseen.heal();
    cluster.machine(a).disk().restore(before);
    start(a);

    assertThat(cluster.read("k")).isEqualTo("two");
  }

  private void replaceThePausedMember() {
    cluster.machine(c).pause();
    cluster.until(() -> !usable(c));
    cluster.place(List.of(placement(SHARD, 3, List.of(a, b, d))));
    cluster.until(() -> cluster.state(SHARD).hasNext());
    issueAgainAsEarly();
    cluster.until(() -> map(a).state(SHARD).hasEarly());
    openOnThePrimaryAlone();
  }

  private void issueAgainAsEarly() {
    ShardState state = cluster.state(SHARD);
    TermIssue issue =
        TermIssue.newBuilder()
            .setShard(SHARD.packed())
            .setOpen(state.getOpen().getNumber())
            .setNext(state.getNext().getNumber())
            .setChosenAt(cluster.leader().controller.position())
            .setTerm(state.getNext().toBuilder().clearNumber().setEarly(true))
            .build();
    cluster.world.await(cluster.leader().control.map().issue(List.of(issue)));
  }

  /** Shown the term as open for an instant, it commits as soon as its members have joined. */
  private void openOnThePrimaryAlone() {
    ShardMapSnapshot recorded = map(a).snapshot();
    ShardMapSnapshot.Builder opened = recorded.toBuilder();
    for (ShardState.Builder state : opened.getShardsBuilderList()) {
      if (state.hasEarly()) {
        state.setOpen(state.getEarly()).clearNext().clearEarly();
      }
    }
    showOnThePrimary(opened.build());
    cluster.world.runFor(ofMillis(5));
    showOnThePrimary(recorded);
  }

  private void showOnThePrimary(ShardMapSnapshot shown) {
    map(a).restore(shown);
    cluster.host(a).publisher.publish();
  }

  private ShardMap map(String host) {
    return cluster.host(host).control.map();
  }

  private void commitInTheEarlyTerm() {
    replaceThePausedMember();
    cluster.save("k", "two");
  }

  private boolean usable(String name) {
    return cluster.leader().control.health().usable(name);
  }

  private void start(String... names) {
    List.of(names).forEach(name -> cluster.machine(name).start());
  }
}
