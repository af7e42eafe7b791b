package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.client.ObjectName;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Activating several objects, all or none. */
class JointClaimTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @CsvSource({"WAIT, a a a", "TAKE, a a a", "WAIT, a b c", "TAKE, a b c"})
  void rivalsEachGetAllInTurnWhateverOrderTheyAskIn(IfOwned ifOwned, String clusters) {
    Claim claim = new Claim(ifOwned, ofSeconds(30), true, false);
    List<SimClient> rivals = Stream.of(clusters.split(" ")).map(stage.group::client).toList();
    var names = new ArrayList<>(inventories("p", "q", "r"));
    names.addAll(List.of(new ObjectName("escrow", "p"), new ObjectName("escrow", "z")));
    for (int round = 0; round < 10; round++) {
      var logins = new ArrayList<Async<?>>();
      for (SimClient rival : rivals) {
        names.add(names.removeFirst());
        logins.add(
            rival.activateTogether(List.copyOf(names), claim).then(all -> saveAll(rival, all)));
      }
      logins.forEach(stage::await);
    }

    List<Holding> last = stage.await(rivals.getFirst().activateTogether(names, claim));
    assertThat(last).allMatch(each -> each.contents().getVersion() == 30);
    assertThat(last.stream().map(each -> new ObjectName(each.className(), each.id())))
        .containsExactlyElementsOf(names);
  }

  @Test
  void rivalsOnOneClientTakeTurns() {
    SimClient server = stage.client("a");
    Claim claim = Claim.WAIT.orCreate();
    var one = server.activateTogether(inventories("p", "q", "r"), claim);
    var other = server.activateTogether(inventories("r", "q", "p"), claim);
    Stream.of(one, other)
        .map(each -> each.then(all -> saveAll(server, all)))
        .toList()
        .forEach(stage::await);

    assertThat(stage.hold("b", "inventory", "q").contents().getVersion()).isEqualTo(2);
  }

  @Test
  void aDeafOwnerIsOutwaitedOnceForAllItsObjects() {
    Stream.of("p", "q", "r", "s", "t").forEach(id -> stage.hold("a", "inventory", id));
    var all = stage.client("b").activateTogether(inventories("p", "q", "r", "s", "t"), Claim.TAKE);
    stage.run(8);

    assertThat(all.isDone()).isTrue();
    assertThat(all.now()).hasSize(5).allMatch(Holding::isOwned);
  }

  @Test
  void thePatienceIsForTheWholeCall() {
    Holding first = stage.hold("a", "inventory", "p");
    stage.hold("a", "inventory", "q");
    var all =
        stage.client("b").activateTogether(inventories("q", "p"), Claim.WAIT.upTo(ofSeconds(5)));
    stage.run(4);
    stage.await(stage.client("a").release(first));
    stage.run(3);

    assertThat(all.isDone()).isTrue();
    assertThat(stage.refusal(all)).isEqualTo(ErrorCode.OWNED);
    assertThat(stage.shown("c", "inventory", "p")).isEmpty();
  }

  @Test
  void aSessionThatEndsMidwayFailsTheCall() {
    Async<List<Holding>> all = holdingPAndWaitingForQ();
    var session = SessionRef.newBuilder().setSession(stage.await(stage.client("b").session()));
    stage.raw("b", Request.newBuilder().setCloseSession(session));

    assertThat(stage.refusal(all)).isEqualTo(ErrorCode.SESSION_EXPIRED);
    stage.await(stage.client("a").close());
    assertFree("p", "q", "r");
  }

  @Test
  void aMemberThatIsTakenMidwayFailsTheCall() {
    Async<List<Holding>> all = holdingPAndWaitingForQ();
    stage.await(stage.client("c").activate("inventory", "p", Claim.TAKE));

    assertThat(stage.refusal(all)).isEqualTo(ErrorCode.STALE_EPOCH);
    stage.await(stage.client("a").close());
    assertFree("q", "r");
  }

  @Test
  void aRetirementMidwayReleasesAll() {
    Async<List<Holding>> all = holdingPAndWaitingForQ();
    stage.retire("a", "b", "c");

    assertThat(stage.refusal(all)).isIn(ErrorCode.NOT_JOINED, ErrorCode.UNKNOWN);
    stage.await(stage.client("a").close());
    assertFree("p", "q", "r");
  }

  @Test
  void aLostObjectIsNamedAndTheOthersAreReleased() {
    stage.put("a", "inventory", "q", "sword");
    stage.put("b", "inventory", "p", "");
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");

    var all = stage.client("b").activateTogether(inventories("p", "q"), Claim.WAIT);
    Refusal refusal = catchThrowableOfType(Refusal.class, () -> stage.await(all));
    assertThat(refusal.code()).isEqualTo(ErrorCode.LOST);
    assertThat(refusal.failure().getPart()).isEqualTo(1);
    assertThat(refusal.failure().getMessage()).startsWith("inventory/q: ");
    assertFree("p");
  }

  @Test
  void aLetterThatComesMidwayIsToldAfterwards() {
    Async<List<Holding>> all = holdingPAndWaitingForQ();
    ByteString coins = ByteString.copyFromUtf8("coins");
    stage.await(stage.client("c").post("inventory", "p", "k", stage.world.wallMillis(), coins));
    stage.await(stage.client("a").close());

    var told = new ArrayList<String>();
    stage.await(all).forEach(each -> each.onMail(() -> told.add(each.id())));
    assertThat(told).containsExactly("p");
  }

  @Test
  void anObjectThatWasLetGoOnTheWayIsShownAsLastGranted() {
    Async<List<Holding>> all = holdingPAndWaitingForQ();
    stage.put("c", "inventory", "r", "gem");
    stage.await(stage.client("a").close());

    assertThat(stage.await(all)).extracting(Stage::text).containsExactly("", "", "gem");
  }

  @Test
  void aHundredObjectsAreTheMost() {
    String[] ids = IntStream.rangeClosed(0, 100).mapToObj(i -> "p" + i).toArray(String[]::new);
    SimClient server = stage.client("a");
    Claim claim = Claim.FAIL.orCreate();

    assertThat(stage.refusal(server.activateTogether(inventories(ids), claim)))
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(stage.refusal(server.activateTogether(List.of(), claim)))
        .isEqualTo(ErrorCode.INVALID);
    assertThat(stage.await(server.activateTogether(inventories(ids).subList(0, 100), claim)))
        .allMatch(each -> each.grant().getCreated());
  }

  /** The server in b waits, and that in a owns q. */
  private Async<List<Holding>> holdingPAndWaitingForQ() {
    stage.hold("a", "inventory", "q");
    var all = stage.client("b").activateTogether(inventories("p", "q", "r"), Claim.WAIT.orCreate());
    stage.world.runFor(ofMillis(1_500));
    assertThat(all.isDone()).isFalse();
    assertThat(stage.shown("c", "inventory", "p")).isEqualTo("OWNED");
    return all;
  }

  private void assertFree(String... ids) {
    stage.run(4);
    assertThat(ids).allSatisfy(id -> assertThat(stage.shown("c", "inventory", id)).isEmpty());
  }

  private static Async<?> saveAll(SimClient server, List<Holding> all) {
    ByteString state = ByteString.copyFromUtf8("saved");
    return Async.all(all.stream().map(each -> server.writeAndRelease(each, state)).toList());
  }

  private static List<ObjectName> inventories(String... ids) {
    return Stream.of(ids).map(id -> new ObjectName("inventory", id)).toList();
  }
}
