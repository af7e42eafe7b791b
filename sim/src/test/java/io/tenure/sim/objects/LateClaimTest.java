package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a claim arrives after its client has withdrawn it, or let its grant go. */
class LateClaimTest {
  private final Stage stage = Stage.of("use", "deu");
  private final Lease lease = renew();
  private final Activate claim =
      Activate.newBuilder()
          .setClassName("inventory")
          .setId("p")
          .setSession(lease.getSession())
          .setRequest(2_000)
          .build();
  private long otherRequests = 10_000;

  LateClaimTest() {
    stage.put("use", "inventory", "p", "sword");
    send(claim.toBuilder().setWithdraw(true));
  }

  @Test
  void itIsGrantedNothing() {
    assertThat(lateCopy().getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @Test
  void norByTheNextPrimary() {
    restartEveryHost();

    assertTooOld(lateCopy());
  }

  @Test
  void norAreCopiesWithNoPosition() {
    sendUndated(claim.toBuilder().setWithdraw(true));
    restartEveryHost();

    for (int copy = 1; copy <= 2; copy++) {
      Response answer = stage.raw("use", Request.newBuilder().setActivate(claim));
      assertThat(answer.hasGrant()).as("copy %d", copy).isFalse();
    }
  }

  @Test
  void anUndatedCopyOfAClaimWithADatedWithdrawalIsListedInTheNextRenewal() {
    restartEveryHost();

    assertNextRenewalFreesTheObject(sendUndated(claim.toBuilder()));
  }

  /** The limit. In both runs the next primary has the same disk, and is sent the same bytes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUndatedCopyCreatesItsObjectWhetherItIsSlowOrWasGivenUp(boolean givenUp) {
    Activate.Builder creation = claim.toBuilder().setId("q").setCreate(true);
    if (givenUp) {
      send(creation.clone().setWithdraw(true));
    }
    restartEveryHost();

    assertThat(sendUndated(creation).getGrant().getCreated()).isTrue();
  }

  @Test
  void aSessionThatIsYoungerThanThePrimaryHasNoGrantDoubted() {
    restartEveryHost();
    stage.put("use", "inventory", "p", "shield");
    var open = Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    long session = stage.raw("use", open).getLease().getSession();

    assertThat(sendUndated(claim.toBuilder().setSession(session)).hasGrant()).isTrue();
    stage.run(1);
    var renewal = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    Lease renewed = stage.raw("use", renewal).getLease();
    assertThat(renewed.getSession()).isEqualTo(session);
    assertThat(renewed.getDoubtedList()).isEmpty();
  }

  /** No other claim is made meanwhile, as that would have the grant doubted too. */
  private void assertNextRenewalFreesTheObject(Response stray) {
    stage.world.runFor(Duration.ofMillis(50));
    assertThat(renew().getDoubtedList())
        .extracting(Tenancy::getId, Tenancy::getEpoch)
        .contains(tuple("p", stray.getGrant().getEpoch()));
    releaseAndPassOn(stray);
  }

  @Test
  void withdrawalsAddNoRecordToAHostThatIsShortOfMemory() {
    var loop = primary().get().loop();
    loop.work().memory().keep(loop.work().memory()::keepableBytes);
    long before = loop.shards().primary(shardOf("p")).records();

    Response answer = sendUndated(claim.toBuilder().setWithdraw(true));

    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(loop.shards().primary(shardOf("p")).records()).isEqualTo(before);
  }

  @Test
  void norDoThoseCreateOrMintThoughOtherClaimsGoOn() {
    Activate.Builder creation = claim.toBuilder().setId("q").setCreate(true);
    sendUndated(creation.clone().setWithdraw(true));
    sendUndated(claim.toBuilder().setId(Ids.mint(lease.getMintPrefix(), 2_000)).setWithdraw(true));
    restartEveryHost();

    var mint = Mint.newBuilder().setClassName("inventory").setSession(lease.getSession());
    Response minted = stage.raw("use", Request.newBuilder().setMint(mint.setRequest(2_000)));
    assertThat(minted.getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(sendUndated(creation).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(sendUndated(creation.setRequest(1_999)).getGrant().getCreated()).isTrue();
  }

  @Test
  void anUndatedCopyOfAReleasedClaimIsListedInTheNextRenewal() {
    Activate.Builder ended = claim.toBuilder().setRequest(2_001);
    releaseAndPassOn(sendUndated(ended));
    restartEveryHost();

    assertNextRenewalFreesTheObject(sendUndated(ended));
  }

  @Test
  void norByAPrimaryThatWasAwayWhenItWasWithdrawn() {
    Activate.Builder missed = claim.toBuilder().setRequest(2_001);
    var primary = primary();
    primary.pause();
    stage.run(5);
    var other = primary();
    var withdrawal = Request.newBuilder().setActivate(missed.clone().setWithdraw(true));
    Response withdrawn = stage.await(stage.client("use").raw(other, withdrawal));
    assertThat(withdrawn.getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    primary.resume();
    stage.run(5);
    while (!primary().equals(primary)) {
      primary().restart();
      stage.run(10);
    }

    assertTooOld(send(missed));
  }

  @Test
  void norDoesItCreateAnObjectThere() {
    Activate.Builder creation = claim.toBuilder().setId("q").setCreate(true);
    send(creation.clone().setWithdraw(true));
    restartEveryHost();

    assertTooOld(send(creation));
  }

  @Test
  void norDoesAMint() {
    send(claim.toBuilder().setId(Ids.mint(lease.getMintPrefix(), 2_000)).setWithdraw(true));
    restartEveryHost();

    var mint = Mint.newBuilder().setClassName("inventory").setSession(lease.getSession());
    assertTooOld(stage.raw("use", dated().setMint(mint.setRequest(2_000))));
  }

  @Test
  void norIsOneThatWasGrantedAndReleased() {
    Activate.Builder ended = claim.toBuilder().setRequest(2_001);
    releaseAndPassOn(send(ended));
    restartEveryHost();

    assertTooOld(send(ended));
  }

  @Test
  void norOnceItsPrimaryHasForgottenIt() {
    overflowTheMemory();

    assertTooOld(lateCopy());
  }

  @Test
  void norIfItWasFetchingItsObjectAllThatTime() {
    stage.put("deu", "inventory", "p", "shield");
    var held =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.from().cluster().equals("deu") && flight.to().cluster().equals("use"));
    Activate.Builder slow = claim.toBuilder().setRequest(2_001);
    Async<Response> answer = sendToPrimary(dated().setActivate(slow));
    stage.world.runFor(Duration.ofMillis(20));
    send(slow.clone().setWithdraw(true));
    overflowTheMemory();
    assertThat(answer.isDone()).isFalse();
    held.heal();

    assertThat(stage.await(answer).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @Test
  void aClaimantThatIsStillThereNeedsOneRepeat() {
    restartEveryHost();
    Activate.Builder live = claim.toBuilder().setRequest(2_001);
    long position = assertTooOld(send(live)).getPosition();

    var repeat = Request.newBuilder().setActivate(live).setPosition(position);
    assertThat(stage.raw("use", repeat).hasGrant()).isTrue();
  }

  @Test
  void andNoneAfterItsNextRenewal() {
    restartEveryHost();
    stage.run(60);
    var live = Request.newBuilder().setActivate(claim.toBuilder().setRequest(2_001));
    live.setPosition(renew().getPosition());
    stage.await(stage.group.client("use").session());

    assertThat(stage.raw("use", live).hasGrant()).isTrue();
  }

  private static Failure assertTooOld(Response response) {
    assertThat(response.hasGrant()).isFalse();
    assertThat(response.getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(response.getFailure().getPosition()).isPositive();
    return response.getFailure();
  }

  /** Ends more activations at the primary than it remembers. */
  private void overflowTheMemory() {
    for (int batch = 0; batch < 130; batch++) {
      List<Async<Response>> answers =
          Stream.generate(() -> claim.toBuilder().setRequest(otherRequests++).setWithdraw(true))
              .limit(512)
              .map(other -> sendToPrimary(dated().setActivate(other.setId(neighbour()))))
              .toList();
      for (Async<Response> answer : answers) {
        assertThat(stage.await(answer).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
      }
    }
  }

  /** A new name in the same shard. */
  private String neighbour() {
    return Stream.generate(() -> "n" + otherRequests++)
        .filter(id -> shardOf(id).equals(shardOf("p")))
        .findFirst()
        .orElseThrow();
  }

  private ShardId shardOf(String id) {
    Node node = stage.group.node("use");
    int inventory =
        node.group().configuration().getClassesList().stream()
            .filter(each -> each.getName().equals("inventory"))
            .findAny()
            .orElseThrow()
            .getTable();
    return new ShardId(inventory, Ids.shard(Ids.hash(id), node.controller().shardCount()));
  }

  private Machine<Node> primary() {
    return stage.group.at(stage.group.node("use").loop().shards().primaryAddress(shardOf("p")));
  }

  private void releaseAndPassOn(Response granted) {
    long epoch = granted.getGrant().getEpoch();
    var hold = Hold.newBuilder().setClassName("inventory").setId("p").setEpoch(epoch);
    stage.raw("use", Request.newBuilder().setRelease(hold.setSession(claim.getSession())));
    SimClient next = stage.group.client("use");
    stage.await(next.release(stage.await(next.activate("inventory", "p", Claim.FAIL))));
  }

  private void restartEveryHost() {
    for (var host : stage.group.hosts("use")) {
      host.restart();
      stage.run(4);
    }
  }

  private Lease renew() {
    var session = SessionRef.newBuilder().setSession(stage.await(stage.client("use").session()));
    return stage.raw("use", Request.newBuilder().setRenew(session)).getLease();
  }

  private Request.Builder dated() {
    return Request.newBuilder().setPosition(lease.getPosition());
  }

  private Response lateCopy() {
    return send(claim.toBuilder());
  }

  private Response send(Activate.Builder activate) {
    return stage.raw("use", dated().setActivate(activate));
  }

  private Response sendUndated(Activate.Builder activate) {
    return stage.raw("use", Request.newBuilder().setActivate(activate));
  }

  private Async<Response> sendToPrimary(Request.Builder request) {
    return stage.client("use").raw(primary(), request);
  }
}
