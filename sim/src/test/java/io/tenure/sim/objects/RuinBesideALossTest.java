package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.record.Key;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One keeper of a protected class gives up a damaged record, and another is lost as well. */
class RuinBesideALossTest {
  private static final String ID = Forgetting.idIn(Forgetting.ESCROW, 0, "unlucky");
  private static final List<String> OTHERS =
      IntStream.range(0, 6)
          .mapToObj(n -> Forgetting.idIn(Forgetting.ESCROW, 0, "p" + n + "-"))
          .toList();

  /** As a standby of the one that leaves, {@code a} would hold up its handover with the damage. */
  private final Stage stage =
      Stage.where(
          each -> !each.keepers(each.keepers("a", "escrow").get(2), "escrow").contains("a"),
          List.of("a", "b", "c", "d"));

  private final String staying = stage.keepers("a", "escrow").get(1);
  private final String leaving = stage.keepers("a", "escrow").get(2);

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void theHoldersOtherObjectsOutliveAStandbyThatWasAbandoned() {
    saveAndLoseAStandby();
    stage.abandon(staying, leaving);

    giveUp("a");

    assertThatOnlyTheRecordIsLost();
  }

  @Test
  void orOneThatIsAbandonedLater() {
    saveAndLoseAStandby();
    giveUp("a");

    stage.abandon(staying, leaving);

    assertThatOnlyTheRecordIsLost();
  }

  @Test
  void andAreGrantedWhileThatIsOnlyDark() {
    saveAndLoseAStandby();

    giveUp("a");

    assertThat(OTHERS).map(this::shown).containsOnly("kept");
    assertThat(shown(ID)).isEqualTo("UNAVAILABLE");
  }

  @Test
  void theyOutliveAStandbysGivingUpADamagedRecordToo() {
    save();
    ruin("a", Key.Kind.HOME, ID);
    ruinCopyUnmended(ID);
    new Forgetting(stage).stallSweeps();
    giveUp(leaving);

    giveUp("a");

    assertThat(OTHERS).map(this::shown).containsOnly("kept");
    assertThat(shown(ID)).isEqualTo("LOST");
  }

  @Test
  void andIfThatWasAnotherRecordNeitherIsLost() {
    save();
    ruin("a", Key.Kind.HOME, ID);
    ruinCopyUnmended(OTHERS.getFirst());
    giveUp(leaving);

    giveUp("a");

    GoneKeepersTest.assertHandedOver(stage, staying);
    assertThat(OTHERS).map(this::shown).containsOnly("kept");
    assertThat(shown(ID)).isEqualTo("damaged at a keeper");
  }

  @Test
  void anOwnerHasStoppedBeforeItsObjectIsGrantedFromTheHolder() {
    saveAndLoseAStandby();
    stage.abandon(staying, leaving);
    var held = stage.hold("a", "escrow", OTHERS.getFirst());
    stage.await(stage.client("a").write(held, "latest"));
    stage.group.isolate(List.<Machine<?>>of(stage.client("a").machine()));

    stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));

    assertThat(shown(held.id())).isEqualTo("latest");
    assertThat(held.isOwned()).isFalse();
  }

  @Test
  void aStandbysOtherCopiesOutliveTheirHolder() {
    save();

    loseTheHolderAndOneCopy();

    assertThatOnlyTheRecordIsLost();
  }

  @Test
  void anAbandonmentThatSuchACopyHoldsUpNamesTheWayOut() {
    save();
    ruinCopyUnmended(ID);
    stage.darken("a");
    stage.retire(staying, "a", staying);
    assertThatThrownBy(() -> stage.abandon(staying, "a"))
        .hasMessageContaining("'tenure config give-up' there");

    giveUp(leaving);
    stage.abandon(staying, "a");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    GoneKeepersTest.assertHandedOver(stage, staying);
    assertThat(OTHERS).map(this::shown).containsOnly("kept");
  }

  @Test
  void aStandbysDamagedStateHoldsUpNoHandover() {
    save();
    ByteString state = ByteString.copyFromUtf8("damaged at a keeper");
    stage.group.hosts(leaving).forEach(host -> host.disk().corrupt(state));

    assertThatAllOutliveADarkHolder();
  }

  @Test
  void norDoesItsDamagedKey() {
    save();
    ruin(leaving, Key.Kind.COPY, ID);

    assertThatAllOutliveADarkHolder();
  }

  @Test
  void evenOnceTheStandbyHasReplacedItsDisks() {
    save();
    SimNetwork.Fault hidden = ruinCopyUnmended(ID);
    for (Machine<Node> host : stage.group.hosts(leaving)) {
      host.powerOff();
      host.disk().wipe();
      host.start();
      stage.run(30);
    }
    hidden.heal();
    stage.run(90);

    assertThatAllOutliveADarkHolder();
  }

  @Test
  void theMendedCopyHasASaveThatTheOtherStandbyMissed() {
    saveALaterStatePastTheOtherStandby();
    ruin(leaving, Key.Kind.COPY, ID);
    retireTheHolderDark();

    assertThat(shown(ID)).isEqualTo("a later state");
  }

  @Test
  @ExpectedToFail(
      value = "ruin-holds-up-handover: a record with no key may be the latest copy of any object",
      withExceptions = AssertionError.class)
  void norDoesOneThatTheHolderCouldNotMendInTime() {
    save();
    ruinCopyUnmended(ID);

    assertThatAllOutliveADarkHolder();
  }

  /** To the clusters that are left, this run looks just like the one above. */
  @Test
  void butTheOtherStandbysOlderStateIsNeverGranted() {
    saveALaterStatePastTheOtherStandby();
    ruinCopyUnmended(ID);
    retireTheHolderDark();

    assertThat(OTHERS).map(this::shown).containsOnly("kept");
    assertThat(shown(ID)).isIn("UNAVAILABLE", "UNKNOWN");
  }

  private void saveALaterStatePastTheOtherStandby() {
    save();
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.from().cluster().equals("a")
                    && flight.to().cluster().equals(staying)
                    && flight.body().toString().contains("a later state"));
    stage.put("a", "escrow", ID, "a later state");
    stage.drop(ClusterRequest.KindCase.COPY, (from, _) -> from.equals("a"));
  }

  private void retireTheHolderDark() {
    stage.darken("a");
    stage.retire(staying, "a", staying);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
  }

  private void assertThatAllOutliveADarkHolder() {
    retireTheHolderDark();

    assertThat(OTHERS).map(this::shown).containsOnly("kept");
    assertThat(shown(ID)).isEqualTo("damaged at a keeper");
    stage.abandon(staying, "a");
    GoneKeepersTest.assertHandedOver(stage, staying);
  }

  @Test
  void soDoThoseThatOnlyTheOtherStandbyWasSent() {
    stage.put("a", "escrow", ID, "damaged at a keeper");
    stage.run(2);
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> from.equals("a") && to.equals(leaving));
    OTHERS.forEach(id -> stage.put("a", "escrow", id, "kept"));

    loseTheHolderAndOneCopy();

    assertThatOnlyTheRecordIsLost();
  }

  @Test
  void andThoseThatWereOnTheirWayToTheHolder() {
    stage.put("a", "escrow", ID, "damaged at a keeper");
    OTHERS.forEach(id -> stage.put(staying, "escrow", id, "kept"));
    stage.world.network().drop(RuinBesideAMoveTest::carriesAState);
    stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (_, _) -> true);
    OTHERS.forEach(id -> stage.client("a").activate("escrow", id, Claim.FAIL));
    stage.run(1);
    stage.killClient("a");

    loseTheHolderAndOneCopy();

    assertThatOnlyTheRecordIsLost();
  }

  private void loseTheHolderAndOneCopy() {
    ruinCopyUnmended(ID);
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.darken("a");
    stage.retire(staying, "a", staying);
    giveUp(leaving);
    stage.abandon(staying, "a");
    stalled.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
  }

  private void save() {
    OTHERS.forEach(id -> stage.put("a", "escrow", id, "kept"));
    stage.put("a", "escrow", ID, "damaged at a keeper");
    stage.run(2);
  }

  /** The records do not reach the standby that takes its place. */
  private void saveAndLoseAStandby() {
    save();
    ruin("a", Key.Kind.HOME, ID);
    stage.darken(leaving);
    stage.retire(staying, leaving, staying);
    stage.run(10);
  }

  private SimNetwork.Fault ruinCopyUnmended(String id) {
    SimNetwork.Fault hidden = new Forgetting(stage).hideNames();
    ruin(leaving, Key.Kind.COPY, id);
    return hidden;
  }

  private void ruin(String cluster, Key.Kind kind, String id) {
    ByteString key =
        stage.records(cluster).stream()
            .filter(each -> each.kind() == kind && each.id().equals(id))
            .findAny()
            .orElseThrow()
            .bytes();
    stage.group.hosts(cluster).forEach(host -> host.disk().corrupt(key));
    stage.run(90);
  }

  private void giveUp(String cluster) {
    stage.await(
        stage.group.persist(
            () -> stage.group.node(cluster).giveUps().giveUp(null, "", "test", false)));
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
  }

  /** Nothing is claimed until the handover is over, so the sweep alone must have saved them. */
  private void assertThatOnlyTheRecordIsLost() {
    GoneKeepersTest.assertHandedOver(stage, staying);
    assertThat(OTHERS).map(this::shown).containsOnly("kept");
    assertThat(shown(ID)).isEqualTo("LOST");
  }

  private String shown(String id) {
    return stage.shown(staying, "escrow", id);
  }
}
