package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a take gives an owner, and how long it lasts. */
class TakeTest {
  private static final Duration USUAL = Duration.ofMillis(13_500);

  @Test
  void everyOwnerThatHearsOnlyAsItRenewsHasItsTimeToSave() {
    Stage stage = Stage.of("use");
    var takes = new ArrayList<Async<Holding>>();
    for (int player = 0; player < 40; player++) {
      SimClient owner = stage.group.client("use").likeHttp();
      String id = "p" + player;
      Holding held = stage.await(owner.activate("inventory", id, Claim.FAIL.orCreate()));
      held.onWanted(
          () ->
              stage.world.after(
                  ofMillis(1_900),
                  () -> owner.writeAndRelease(held, ByteString.copyFromUtf8("progress"))));
      takes.add(stage.client("use").activate("inventory", id, Claim.TAKE));
    }
    assertThat(takes.stream().map(stage::await).map(Stage::text)).containsOnly("progress");
    stage.group.check();
  }

  @Test
  void aRenewalThatHoldsARevocationBackEndsBeforeThatIsOutwaited() {
    Stage stage = Stage.of("use");
    long session = open(stage);
    stage.raw("use", Request.newBuilder().setActivate(claim(session, 1).setCreate(true)));
    stage.client("use").activate("inventory", "p", Claim.TAKE);
    stage.run(4);
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    var first = stage.raw("use", renew).getLease();
    assertThat(first.getWantedList()).hasSize(1);
    assertThat(first.getRevokedList()).isEmpty();
    assertThat(first.getTtlMs()).isBetween(7_000, 8_300);

    stage.run(2);
    var second = stage.raw("use", renew).getLease();
    assertThat(second.getRevokedList()).hasSize(1);
    assertThat(second.getTtlMs()).isEqualTo(10_000);
  }

  @Test
  void aTakeAfterOneThatGaveUpGivesTheOwnerItsTimeAgain() {
    Stage stage = Stage.of("use");
    stage.holdDeaf("use", "inventory", "p");
    Claim brief = Claim.TAKE.upTo(ofMillis(300));
    for (int takes = 0; takes < 2; takes++) {
      assertThat(stage.refusal(stage.client("use").activate("inventory", "p", brief)))
          .isEqualTo(ErrorCode.OWNED);
      stage.run(4);
    }
    assertThat(stage.world.probe("grant_revoked")).isZero();
  }

  @Test
  void aTakeIsNotBegunAgainForAClaimOfTwoMinutesAgo() {
    Stage stage = Stage.of("use");
    stage.holdDeaf("use", "inventory", "p");
    stage.refusal(stage.client("use").activate("inventory", "p", Claim.FAIL));
    stage.run(110);
    assertThat(timeToTake(stage)).isLessThan(USUAL);
  }

  @Test
  void aTakeEndsThoughALeaseLastsMinutes() {
    Settings usual = Settings.DEFAULTS;
    var world = new World(1);
    var group =
        new SimGroup(
            world,
            new Settings(
                usual.gossipInterval(),
                Duration.ofMinutes(3),
                usual.hostLease(),
                usual.standing(),
                usual.isolationLimit(),
                true));
    group.addCluster("use", 3, 3);
    group.init(2);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    SimClient owner = group.client("use");
    long session = world.await(owner.session());
    world.await(owner.activate("inventory", "p", Claim.FAIL.orCreate()));
    // It keeps its session, and hears nothing.
    group.isolate(List.of(owner.machine()));
    SimClient taker = group.client("use");
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    for (int seconds = 0; seconds < 210; seconds += 30) {
      taker.raw(group.host("use/h1"), renew);
      taker
          .activate("inventory", "p", Claim.TAKE.upTo(ofSeconds(29)))
          .whenDone(held -> world.count("taken"), owned -> {});
      world.runFor(ofSeconds(30));
    }
    assertThat(world.probe("taken")).isOne();
  }

  @Test
  void anOwnerThatActivatesAgainDoesNotPassTheTaker() {
    Stage stage = Stage.of("use");
    Hold deaf = stage.holdDeaf("use", "inventory", "p");
    Async<Holding> take = stage.client("use").activate("inventory", "p", Claim.TAKE);
    stage.run(4);
    var again = claim(deaf.getSession(), 2_000).setReplaceOwn(true);
    Response answer = stage.raw("use", Request.newBuilder().setActivate(again));
    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.OWNED);
    stage.run(1);
    assertThat(take.isDone()).isTrue();
  }

  @Test
  void aLateCopyOfAWaitDoesNotEndTheOneThatItsClientAwaits() {
    Stage stage = Stage.of("use");
    stage.hold("use", "inventory", "p");
    var wait = Request.newBuilder().setActivate(claim(open(stage), 1).setIfOwned(IfOwned.WAIT));
    Async<Response> awaited = stage.client("use").raw(stage.group.host("use/h1"), wait);
    stage.run(1);
    stage.client("use").raw(stage.group.host("use/h2"), wait);
    assertThat(stage.await(awaited).getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void takesPastTheLimitOfOneSessionAreRefused() {
    Stage stage = Stage.of("use");
    long owner = stage.holdDeaf("use", "inventory", "p").getSession();
    long taker = stage.await(stage.client("use").session());
    var takes = new ArrayList<Async<Response>>();
    for (int player = 0; player < 4_096 + 50; player++) {
      var create = claim(owner, 2_000 + player).setId("p" + player).setCreate(true);
      stage.raw("use", Request.newBuilder().setActivate(create));
    }
    for (int player = 0; player < 4_096 + 50; player++) {
      var take = claim(taker, 2_000 + player).setId("p" + player).setIfOwned(IfOwned.TAKE);
      takes.add(
          stage
              .client("use")
              .raw(stage.group.host("use/h1"), Request.newBuilder().setActivate(take)));
      stage.world.runFor(Duration.ofNanos(200_000));
    }
    stage.run(4);

    assertThat(takes.stream().filter(Async::isDone).map(take -> take.now().getFailure().getCode()))
        .hasSize(50)
        .containsOnly(ErrorCode.OVERLOADED);
    assertThat(stage.world.probe("grant_revoked")).isLessThanOrEqualTo(takes.size());
  }

  @Test
  void aTakeThatFindsTheLineFullEvictsNobody() {
    Stage stage = Stage.of("use");
    stage.holdDeaf("use", "inventory", "p");
    long session = stage.await(stage.client("use").session());
    for (int waiter = 0; waiter < Limits.WAITERS; waiter++) {
      var wait = claim(session, 2_000 + waiter).setIfOwned(IfOwned.WAIT);
      stage.client("use").raw(stage.group.host("use/h1"), Request.newBuilder().setActivate(wait));
    }
    var take = Request.newBuilder().setActivate(claim(session, 3_000).setIfOwned(IfOwned.TAKE));
    for (int tries = 0; tries < 4; tries++) {
      stage.run(1);
      assertThat(stage.raw("use", take).getFailure().getCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    assertThat(stage.world.probe("grant_revoked")).isZero();
  }

  private static Duration timeToTake(Stage stage) {
    long began = stage.world.nowNanos();
    stage.await(stage.client("use").activate("inventory", "p", Claim.TAKE));
    return Duration.ofNanos(stage.world.nowNanos() - began);
  }

  private static long open(Stage stage) {
    var open = Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    return stage.raw("use", open).getLease().getSession();
  }

  private static Activate.Builder claim(long session, long request) {
    return Activate.newBuilder()
        .setClassName("inventory")
        .setId("p")
        .setSession(session)
        .setRequest(request);
  }
}
