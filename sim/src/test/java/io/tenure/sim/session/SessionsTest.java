package io.tenure.sim.session;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tenure.core.Node;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.SessionPoll;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SessionsTest {
  private final SimGroup group = SimGroup.serving(1, List.of("use", "deu", "jpn"), "aus");
  private final World world = group.world();
  private final Machine<Node> follower = host(false);
  private final Sessions sessions = follower.get().sessions();
  private final Lease first = world.await(sessions.open("game-1", "alice"));
  private final long session = first.getSession();

  @Test
  void aLeaseNamesItsSeatAndTheStandingLeft() {
    assertThat(Ids.seatOf(session)).isEqualTo(follower.get().group().seat().getId());
    assertThat(renew().getTtlMs()).isEqualTo(10_000);
    assertThat(renew().getStandingMs()).isBetween(15_000, 20_000);
    assertThat(first.getStandingClassesList()).containsExactly("escrow");
  }

  @Test
  void strangersAreRefused() {
    assertRefused(() -> sessions.renew(session, "mallory"), ErrorCode.FORBIDDEN);
    assertRefused(() -> sessions.close(session, "mallory"), ErrorCode.FORBIDDEN);
    assertRefused(() -> sessions.renew(0, "alice"), ErrorCode.SESSION_EXPIRED);
    assertRefused(() -> sessions.open("x".repeat(257), ""), ErrorCode.TOO_LARGE);
    assertRefused(
        () -> group.node("deu").sessions().renew(session, "alice"), ErrorCode.SESSION_EXPIRED);
    assertRefused(() -> group.node("aus").sessions().open("", ""), ErrorCode.NOT_JOINED);
  }

  @Test
  void aSilentSessionDiesOnlyAfterItsLeaseIsOutwaited() {
    renew();
    world.runFor(ofMillis(10_900));
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofMillis(500));
    assertThat(sessions.live(session)).isNull();
    assertRefused(() -> sessions.renew(session, "alice"), ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void aDismissedSessionIsNotRenewedAndDiesOnlyAfterItsLease() {
    renew();
    assertThat(world.await(follower.get().sessions().dismiss(session))).isFalse();
    assertRefused(() -> sessions.renew(session, "alice"), ErrorCode.SESSION_EXPIRED);
    world.runFor(ofMillis(10_800));
    assertThat(world.await(follower.get().sessions().dismiss(session))).isFalse();
    world.runFor(ofMillis(600));
    assertThat(world.await(follower.get().sessions().dismiss(session))).isTrue();
    assertThat(follower.get().sessions().all()).isEmpty();
  }

  @Test
  void closingIsImmediateAndSafeToRepeat() {
    world.await(sessions.close(session, "alice"));
    assertThat(sessions.live(session)).isNull();
    assertThat(world.await(sessions.close(session, "alice"))).isEqualTo(Done.DONE);
  }

  /** A client goes on closing its last session until it is answered. */
  @Test
  void aSessionBeyondTheLogsEndCanBeClosed() {
    assertThat(world.await(sessions.close(session + 1_000_000, "alice"))).isEqualTo(Done.DONE);
    assertThat(sessions.live(session)).isNotNull();
  }

  @Test
  void aNewLeaderNeitherShortensNorRestartsALease() {
    world.runFor(ofSeconds(3));
    renew();
    world.runFor(ofSeconds(8));
    host(true).kill();
    world.runFor(ofMillis(2_900));
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofMillis(500));
    assertThat(sessions.live(session)).isNull();
  }

  @Test
  void aSessionThatOnlyTheOtherVotersRenewedOutlastsALeaderThatMissedIt() {
    Machine<Node> next = anotherVoter();
    sessions.revoke(tenancy());
    world.runFor(ofMillis(100));
    var network = world.network();
    network.drop(flight -> flight.to().equals(next) && flight.body() instanceof SessionPoll);
    network.drop(
        flight ->
            !flight.from().equals(next) && isRaft(flight, RaftEnvelope.BodyCase.PRE_VOTE_REQUEST));
    var leaderless =
        network.drop(
            flight -> flight.to().cluster().equals("use") && flight.body() instanceof RaftEnvelope);
    keepRenewing(11);
    assertThat(renew().getRevokedList()).containsExactly(tenancy());

    leaderless.heal();
    world.runUntil(() -> next.get().controller().leading());
    world.runFor(ofSeconds(5));
    assertThat(sessions.live(session)).isNotNull();
  }

  /** Its game server then goes to another host, and hears of claimants there. */
  @Test
  void votersThatHearTheLeaderRenewNothingForAHostThatIsCutFromIt() {
    growTo(5);
    world.network().cut(List.of(host(true)), List.of(follower));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(sessions.renew(session, "alice")));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void replacingAVoterRestartsNoLease(int hosts) {
    growTo(hosts);
    List<String> voters = follower.get().roster().voters();
    Machine<Node> dying = anotherVoter();
    renew();
    dying.powerOff();

    world.runFor(ofMillis(10_900));
    assertThat(follower.get().roster().voters()).hasSameSizeAs(voters).doesNotContain(dying.name());
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofMillis(500));
    assertThat(sessions.live(session)).isNull();
  }

  @Test
  void norDoesLosingTwoOfFive() {
    growTo(5);
    renew();
    group.hosts("use").stream()
        .filter(host -> !host.equals(follower) && !host.equals(host(true)))
        .limit(2)
        .toList()
        .forEach(Machine::powerOff);

    world.runFor(ofMillis(10_900));
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofMillis(2_100));
    assertThat(sessions.live(session)).isNull();
  }

  @Test
  void aRenewalThatOneOfTheThreeWhoAreLeftNotedIsOutwaited() {
    growTo(5);
    Machine<Node> leader = host(true);
    List<Machine<Node>> others =
        group.hosts("use").stream().filter(h -> !h.equals(follower) && !h.equals(leader)).toList();
    world.runFor(ofSeconds(4));
    var unheard =
        world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof SessionPoll
                        && (flight.to().equals(follower) || flight.to().equals(others.get(2))));
    renew();
    unheard.heal();
    leader.powerOff();
    others.getFirst().powerOff();
    // The next leader must not be the one that noted it.
    world
        .network()
        .drop(
            f ->
                f.from().equals(others.get(1))
                    && isRaft(f, RaftEnvelope.BodyCase.PRE_VOTE_REQUEST));

    world.runFor(ofMillis(10_900));
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofMillis(2_100));
    assertThat(sessions.live(session)).isNull();
  }

  @Test
  void aVoterThatRestartsLearnsOfARenewalThatItForgot() {
    Machine<Node> leader = host(true);
    Machine<Node> forgetful = anotherVoter();
    world.runFor(ofSeconds(6));
    var unheard =
        world.network().drop(f -> f.body() instanceof SessionPoll && f.to().equals(follower));
    renew();
    unheard.heal();
    forgetful.restart();
    world.runFor(ofSeconds(3));
    leader.powerOff();

    world.runFor(ofMillis(7_900));
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofMillis(500));
    assertThat(sessions.live(session)).isNull();
  }

  @Test
  void theVotersDoNotRenewASessionThatTheyHaveCalledLapsed() {
    growTo(5);
    Machine<Node> leader = host(true);
    renew();
    world
        .network()
        .drop(
            flight ->
                flight.from().equals(leader)
                    && flight.body() instanceof RaftEnvelope
                    && world.probe("session_expired") > 0);
    world.runUntil(() -> world.probe("session_expired") > 0);
    leader.pause();
    world.network().drop(flight -> isRaft(flight, RaftEnvelope.BodyCase.PRE_VOTE_REQUEST));
    world.runFor(ofMillis(700));

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(sessions.renew(session, "alice")));
  }

  @Test
  void aDismissalOutlastsItsLeader() {
    renew();
    world.await(follower.get().sessions().dismiss(session));
    host(true).powerOff();

    assertRefused(
        () -> group.persist(() -> sessions.renew(session, "alice")), ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void theVotersRenewNothingPastARevocationThatOnlyADeadLeaderKnewToBeCommitted() {
    Machine<Node> leader = host(true);
    world
        .network()
        .drop(
            flight ->
                flight.from().equals(leader)
                    && (flight.body() instanceof ControlPush
                        || (flight.body() instanceof RaftEnvelope raft
                            && raft.getAppend().getEntriesCount() == 0)));
    leader.get().sessions().revoke(tenancy());
    world.runUntil(() -> world.probe("session_revocation") > 0);
    leader.powerOff();
    var leaderless =
        world.network().drop(flight -> isRaft(flight, RaftEnvelope.BodyCase.PRE_VOTE_REQUEST));
    world.after(ofSeconds(4), leaderless::heal);

    assertThat(renew().getRevokedList()).containsExactly(tenancy());
  }

  @Test
  void aLeaderThatIsCutOffNeitherRenewsNorEndsASession() {
    Machine<Node> old = host(true);
    var cut = group.isolate(List.of(old));
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(old.get().sessions().renew(session, "alice")));
    keepRenewing(20);
    cut.heal();
    keepRenewing(10);
    assertThat(old.get().sessions().live(session)).isNotNull();
  }

  @Test
  void aRevocationIsCarriedUntilItIsOutwaitedAndThenForgotten() {
    Async<Done> revoked = sessions.revoke(tenancy());
    world.runFor(ofMillis(100));
    host(true).kill();
    keepRenewing(8);
    assertThat(renew().getRevokedList()).containsExactly(tenancy());
    assertThat(revoked.isDone()).isFalse();
    world.await(revoked);
    keepRenewing(5);
    assertThat(renew().getRevokedList()).isEmpty();
  }

  @Test
  void aWantedNoticeComesOnce() {
    sessions.tellWanted(tenancy());
    sessions.tellWanted(tenancy());
    world.runFor(ofMillis(50));
    assertThat(renew().getWantedList()).containsExactly(tenancy());
    assertThat(renew().getWantedList()).isEmpty();
  }

  @Test
  void anOwnerIsAskedToSaveThoughTheLeaderHadNoRoomForTheNotice() {
    fillTheLeadersNotices();
    sessions.tellWanted(tenancy());
    sessions.revoke(tenancy());
    world.runFor(ofSeconds(1));

    Lease asked = renew();
    assertThat(asked.getWantedList()).containsExactly(tenancy());
    assertThat(asked.getRevokedList()).isEmpty();
    assertThat(asked.getTtlMs()).isBetween(7_000, 9_000);
    world.runFor(ofSeconds(2));
    assertThat(renew().getRevokedList()).containsExactly(tenancy());
  }

  @Test
  void soIsOneWhoseObjectIsOnlyWaitedFor() {
    fillTheLeadersNotices();
    sessions.tellWanted(tenancy());
    world.runFor(ofSeconds(1));

    assertThat(renew().getWantedList()).containsExactly(tenancy());
  }

  @Test
  void andWaitsThatHaveBeenToldMakeRoomForTheRestOfTheirSession() {
    Tenancy last = tenancy().toBuilder().setWaits(true).build();
    Sessions leader = host(true).get().sessions();
    for (int id = 0; id < 100_000; id++) {
      leader.tellWanted(last.toBuilder().setId("q" + id).build());
    }
    world.runFor(ofMillis(500));

    var told = new HashSet<Tenancy>();
    for (int renewal = 0; renewal < 30; renewal++) {
      sessions.tellWanted(last);
      world.runFor(ofMillis(20));
      told.addAll(renew().getWantedList());
    }

    assertThat(told.contains(last)).isTrue();
  }

  private void fillTheLeadersNotices() {
    long crowded = world.await(sessions.open("game-2", "bob")).getSession();
    Sessions leader = host(true).get().sessions();
    for (int id = 0; id < 100_000; id++) {
      leader.tellWanted(tenancy().toBuilder().setSession(crowded).setId("q" + id).build());
    }
    world.runFor(ofMillis(500));
  }

  @Test
  void aRevocationThatIsRepeatedIsOutwaitedFromTheFirst() {
    sessions.revoke(tenancy());
    world.runFor(ofSeconds(2));
    sessions.tellWanted(tenancy());
    sessions.revoke(tenancy());
    world.runFor(ofMillis(100));

    Lease lease = renew();
    assertThat(lease.getRevokedList()).isEmpty();
    assertThat(lease.getTtlMs()).isLessThanOrEqualTo(7_900);
  }

  @Test
  void aRetiredClusterRenewsForAMinute() {
    group.change("deu", new ConfigChange.Retire(List.of("use"), false, null));
    keepRenewing(55);
    // To the end of the minute, and no later than 70 s, which the heir outwaits.
    assertThat(renew().getStandingMs()).isBetween(5_000, 15_000);
    assertThat(group.node("use").group().standingLeftNanos(Ids.seatOf(session))).isZero();
    world.runFor(ofSeconds(7));
    assertRefused(() -> sessions.renew(session, "alice"), ErrorCode.SESSION_EXPIRED);
    assertThat(sessions.live(session)).isNotNull();
    world.runFor(ofSeconds(5));
    assertThat(sessions.live(session)).isNull();
  }

  @Test
  void afterARecoveryNoSessionLivesOrCountsAsDeadForOneLease() {
    group.hosts("use").stream().filter(host -> !host.equals(follower)).forEach(Machine::kill);
    world.runFor(ofSeconds(15));
    ClusterController controller = follower.get().controller();
    ClusterController.RecoveryPlan plan = world.await(controller.planRecovery());
    world.await(controller.recover(plan.lost(), plan.rebuild(), SWITCHED_OFF, UNCHANGED));
    world.runUntil(() -> sessions.live(session) == null);
    world.runFor(ofSeconds(10));
    assertRefused(() -> sessions.catchUp(session), ErrorCode.UNAVAILABLE);
    assertThat(world.await(follower.get().sessions().dismiss(session))).as("ended").isFalse();
    assertRefused(() -> sessions.renew(session, "alice"), ErrorCode.SESSION_EXPIRED);
    world.runFor(ofSeconds(5));
    assertThat(sessions.catchUp(session).now()).isEqualTo(Done.DONE);
  }

  private Machine<Node> anotherVoter() {
    return group.hosts("use").stream()
        .filter(host -> follower.get().roster().voters().contains(host.name()))
        .filter(host -> !host.equals(follower) && !host.equals(host(true)))
        .findAny()
        .orElseThrow();
  }

  private void growTo(int hosts) {
    for (int count = group.hosts("use").size(); count < hosts; count++) {
      group.addHost("use", Map.of("rack", "r" + (count % 3 + 1))).start();
    }
    keepRenewing(20);
    assertThat(follower.get().roster().voters()).hasSize(hosts < 5 ? 3 : 5);
  }

  private static boolean isRaft(SimNetwork.Flight flight, RaftEnvelope.BodyCase kind) {
    return flight.to().cluster().equals("use")
        && flight.body() instanceof RaftEnvelope raft
        && raft.getBodyCase() == kind;
  }

  private Machine<Node> host(boolean leading) {
    return group.hosts("use").stream()
        .filter(host -> host.running() && host.get().controller().leading() == leading)
        .findFirst()
        .orElseThrow();
  }

  private Lease renew() {
    return world.await(group.persist(() -> sessions.renew(session, "alice")));
  }

  private void keepRenewing(int seconds) {
    long end = world.nowNanos() + ofSeconds(seconds).toNanos();
    while (world.nowNanos() < end) {
      renew();
      world.runFor(ofSeconds(1));
    }
  }

  private Tenancy tenancy() {
    return Tenancy.newBuilder()
        .setClassName("inventory")
        .setId("p")
        .setEpoch(3)
        .setSession(session)
        .build();
  }

  private void assertRefused(Supplier<Async<?>> call, ErrorCode code) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(call.get()))
        .extracting(Refusal::code)
        .isEqualTo(code);
  }
}
