package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.client.ObjectName;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Update;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A class that is closed, and where that meets the other mechanisms. */
class ClosedClassTest {
  private static final ByteString GEM = ByteString.copyFromUtf8("gem");

  private Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);

  @Test
  void itTakesNothingNewUntilItIsReopenedWhileItsOwnersFinish() {
    stage.put("a", RACK, "free", "sword");
    Holding ann = story.holding("a", RACK, "ann", "axe");
    Holding bob = story.holding("a", RACK, "bob", "bow");
    String tag = stage.await(stage.client("b").look(RACK, "free")).getTag();
    close(true);

    SimClient far = stage.client("b");
    assertThat(
            Stream.<Async<?>>of(
                stage.client("a").activate(RACK, "free", Claim.FAIL),
                far.activate(RACK, "ann", Claim.TAKE),
                far.activate(RACK, "new", Claim.FAIL.orCreate()),
                far.mint(RACK),
                far.prefetch(RACK, "free", false),
                far.claimDue(RACK, ofSeconds(1)),
                far.update(RACK, "free", tag, GEM),
                far.post(RACK, "free", "order", stage.world.wallMillis(), GEM),
                story.rotate("a", ann, bob),
                Async.attempt(() -> Imports.load(stage.group.node("a"), RACK, List.of("new")))))
        .map(stage::refusal)
        .containsOnly(ErrorCode.INVALID);
    stage.await(stage.client("a").writeAndRelease(ann, GEM));
    stage.await(stage.client("a").delete(bob));
    assertThat(story.look("c", RACK, "ann")).isEqualTo("gem");
    stage.put("a", CLUSTER, "other", "another class is open");

    close(false);
    assertThat(Stream.of("free", "ann", "bob", "new").map(id -> stage.shown("b", RACK, id)))
        .containsExactly("sword", "gem", "NOT_FOUND", "NOT_FOUND");
    stage.group.check();
  }

  @Test
  void claimantsThatWereWaitingGetNothingAndASetIsLetGo() {
    Holding owner = story.holding("a", RACK, "p", "sword");
    List<ObjectName> set = List.of(new ObjectName(CLUSTER, "p"), new ObjectName(RACK, "p"));
    Async<?> near = stage.group.client("a").activateTogether(set, Claim.WAIT.orCreate());
    Async<?> far = stage.client("b").activate(RACK, "p", Claim.WAIT);
    stage.run(1);
    close(true);
    stage.await(stage.client("a").release(owner));

    assertThat(List.of(near, far)).map(stage::refusal).containsOnly(ErrorCode.INVALID);
    stage.run(1);
    assertThat(stage.shown("c", CLUSTER, "p")).isEmpty();
    close(false);
    assertThat(stage.get("c", RACK, "p")).isEqualTo("sword");
    stage.group.check();
  }

  @Test
  void aPrimaryThatHasYetToHearOfTheClosingGrantsNothingThatIsPassedOn() {
    long session = stage.await(stage.client("a").session());
    var claim = Activate.newBuilder().setClassName(RACK).setId("p").setSession(session);
    var call = Request.newBuilder().setActivate(claim.setRequest(6).setCreate(true));
    var versions = new ArrayList<Long>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ForwardedCall passed) {
                versions.add(passed.getRequest().getClosedInVersion());
              }
            });
    close(true);
    stage.group.hosts("a").forEach(host -> stage.await(stage.client("a").raw(host, call)));
    assertThat(versions).containsOnly(stage.group.configurations().latest().getVersion());

    close(false);
    call.setClosedInVersion(stage.group.configurations().latest().getVersion() + 1);
    assertThat(stage.raw("a", call).getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aDistantTakeThatIsUnderWayEvictsNobody() {
    Hold deaf = stage.holdDeaf("a", RACK, "p");
    Async<?> take = stage.client("b").activate(RACK, "p", Claim.TAKE);
    stage.world.runFor(ofMillis(100));
    close(true);

    assertThat(stage.refusal(take)).isEqualTo(ErrorCode.INVALID);
    stage.run(20);
    assertThat(stage.raw("a", Stage.write(deaf, 1, "last")).hasWritten()).isTrue();
  }

  @Test
  void aLetterReturnsUnlessItWasBooked() {
    stage.put("b", RACK, "to", "");
    Holding early = story.holding("a", RACK, "early", "sword");
    Holding late = story.holding("a", RACK, "late", "shield");
    SimNetwork.Fault slow = story.drop(Exchanges.step(TransferStep.KindCase.DELIVER));
    stage.await(story.give("a", early, "to"));
    close(true);
    stage.await(story.give("a", late, "to"));
    slow.heal();
    stage.run(20);

    assertThat(story.inbox("a", early)).isEmpty();
    assertThat(story.inbox("a", late)).containsExactly("INVALID shield");
    close(false);
    assertThat(story.inbox("b", stage.hold("b", RACK, "to"))).containsExactly("sword");
  }

  @Test
  void anAtomicWriteThatWasDecidedIsFinished() {
    Holding first = story.holding("a", RACK, Exchanges.inShard(0, "d"), "gem");
    Holding second = story.holding("a", RACK, Exchanges.inShard(1, "p"), "axe");
    SimNetwork.Fault open =
        story.drop(
            Exchanges.step(TransferStep.KindCase.DECIDED)
                .or(Exchanges.step(TransferStep.KindCase.VERDICT)));
    Async<Written> swap = story.rotate("a", first, second);
    close(true);
    assertThat(swap.isDone()).isFalse();
    open.heal();

    stage.await(swap);
    assertThat(story.look("b", RACK, first.id())).isEqualTo("axe");
    assertThat(story.look("b", RACK, second.id())).isEqualTo("gem");
  }

  @Test
  void theRepeatOfAPostOrAnUpdateIsStillToldThatItWasMade() {
    stage.put("a", RACK, "p", "sword");
    long ordered = stage.world.wallMillis();
    story.post("b", RACK, "p", "order", ordered);
    String tag = stage.await(stage.client("b").look(RACK, "p")).getTag();
    var update = Update.newBuilder().setOf(Requests.name(RACK, "p")).setTag(tag).setKey("k");
    stage.raw("b", Request.newBuilder().setUpdate(update));
    close(true);

    assertThat(story.post("b", RACK, "p", "order", ordered)).isEqualTo("repeat");
    assertThat(stage.raw("b", Request.newBuilder().setUpdate(update)).getUpdated().getVersion())
        .isEqualTo(2);
  }

  @Test
  void theRepeatOfAClaimOrAMintGetsItsGrantWhileThatLasts() {
    long session = stage.await(stage.client("a").session());
    var claim = Activate.newBuilder().setClassName(RACK).setId("p").setSession(session);
    var mint = Mint.newBuilder().setClassName(RACK).setSession(session).setRequest(7).setState(GEM);
    List<Request.Builder> calls =
        List.of(
            Request.newBuilder().setActivate(claim.setRequest(6).setCreate(true)),
            Request.newBuilder().setMint(mint));
    List<Grant> grants = calls.stream().map(call -> stage.raw("a", call).getGrant()).toList();
    close(true);

    assertThat(calls).map(call -> stage.raw("a", call).getGrant()).isEqualTo(grants);
    var hold = Hold.newBuilder().setClassName(RACK).setId("p").setSession(session);
    stage.raw("a", Request.newBuilder().setRelease(hold.setEpoch(grants.getFirst().getEpoch())));
    assertThat(
            Stream.of(
                calls.getFirst(),
                Request.newBuilder().setActivate(claim.setRequest(8)),
                Request.newBuilder().setMint(mint.setRequest(9)),
                Request.newBuilder().setReserve(mint.clearState())))
        .map(call -> stage.raw("a", call).getFailure().getCode())
        .containsExactly(
            ErrorCode.STALE_EPOCH, ErrorCode.INVALID, ErrorCode.INVALID, ErrorCode.INVALID);
  }

  @Test
  void itStaysClosedAndWholeThroughRestartsAChangeOfItsRulesAHandoverAndARestore() {
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
    stage.put("a", RACK, "p", "sword");
    close(true);
    stage.group.hosts("a").forEach(Machine::restart);
    stage.run(10);
    stage.group.change(
        "b", new ConfigChange.ApplyClasses(List.of(SimGroup.INVENTORY.withHistory())));
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    keeper.restore(keeper.backup());
    stage.run(15);

    assertThat(stage.shown("b", RACK, "p")).isEqualTo("INVALID");
    close(false);
    assertThat(stage.get("c", RACK, "p")).isEqualTo("sword");
  }

  @Test
  void whatFellDueMeanwhileIsOfferedOnceItIsReopened() {
    Holding minted =
        stage.await(stage.client("a").mint(RACK, GEM, stage.world.wallMillis() + 9000));
    stage.await(stage.client("a").release(minted));
    close(true);
    stage.group.hosts().forEach(host -> host.stepWallClock(ofMinutes(10)));
    stage.run(70);
    assertThat(stage.world.probe("due_objects_late")).isZero();

    close(false);
    assertThat(stage.await(stage.client("a").claimDue(RACK, ofSeconds(10)))).isPresent();
  }

  @Test
  void anObjectCanStillBeErased() {
    stage.put("a", RACK, "p", "sword");
    close(true);
    var erase = Activate.newBuilder().setClassName(RACK).setId("p").setRequest(7).setErase(true);
    erase.setSession(stage.await(stage.client("b").session()));

    assertThat(stage.raw("b", Request.newBuilder().setActivate(erase)).hasErased()).isTrue();
    assertThat(story.look("c", RACK, "p")).isEqualTo("NOT_FOUND");
  }

  @Test
  void nothingIsClosedUntilEveryClusterIsUpgraded() {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.site("c").forEach(host -> host.install(Release.OLDEST_PEER)),
            List.of("a", "b", "c"));
    var host = stage.group.hosts("a").getFirst();

    assertThat(stage.refusal(stage.group.inject(host, new ConfigChange.Close(RACK, true))))
        .isEqualTo(ErrorCode.INVALID);
    stage.put("c", RACK, "p", "sword");
  }

  private void close(boolean closed) {
    stage.group.change("b", new ConfigChange.Close(RACK, closed));
    stage.run(3);
  }
}
