package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record that is damaged on every replica of cluster a is given up, and costs nothing else. */
class RuinedRecordTest {
  private static final String ID = "unlucky";
  private static final List<String> OTHERS = IntStream.range(0, 8).mapToObj(n -> "p" + n).toList();

  private Stage stage = Stage.of("a", "b", "c");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anObjectThatWasOnlyThereIsLostAndTheOthersAreKept(boolean inItsKey) {
    save("inventory");
    ruin(inItsKey ? key(Key.Kind.HOME) : ByteString.copyFromUtf8("the latest state"));
    assertThat(claim("inventory")).isEqualTo(ErrorCode.UNAVAILABLE);
    List<Holding> held = OTHERS.stream().map(id -> stage.hold("a", "inventory", id)).toList();

    assertThat(giveUp().lost()).singleElement().asString().contains("up to 1 of the inventory");
    held.forEach(
        each ->
            stage.await(stage.client("a").writeAndRelease(each, ByteString.copyFromUtf8("kept"))));
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertThat(claim("inventory")).isEqualTo(ErrorCode.LOST);
    assertTheOthersAreKept("inventory");
    assertThatThrownBy(this::giveUp).hasMessageContaining("no lost shard");
  }

  @Test
  void soTheyAreIfEveryReplicaRestartsBeforeItIsNoticed() {
    save("inventory");
    ByteString key = key(Key.Kind.HOME);
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.group.hosts("a").forEach(host -> host.disk().corrupt(key));
    stage.group.hosts("a").forEach(Machine::start);
    stage.run(90);
    assertThat(claim("inventory")).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(OTHERS).map(id -> stage.shown("a", "inventory", id)).containsOnly("kept");

    giveUp();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertThat(claim("inventory")).isEqualTo(ErrorCode.LOST);
    assertThat(OTHERS).map(id -> stage.shown("b", "inventory", id)).containsOnly("kept");
  }

  /** List 0 is the pin of the configuration, and list 1 that of a backup's cut. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aShardWhoseOwnMarkIsRuinedNeedsNoOperator(int list) {
    save("inventory");
    ruinMarks("a", list);
    restartAll("a");

    assertThat(OTHERS).map(id -> stage.shown("a", "inventory", id)).containsOnly("kept");
    stage.put("a", "inventory", "new", "made since");
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");
    stage.darken("a");
    assertTheOthersAreKept("inventory");
  }

  @Test
  void inARetiredClusterThatLeavesNothingToGiveUpAndItsObjectsAreKept() {
    ruinThePinsOfARetiredCluster(
        () -> assertThatThrownBy(this::giveUp).hasMessageContaining("has no lost shard"));
  }

  private void ruinThePinsOfARetiredCluster(Runnable operator) {
    save("inventory");
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.retire("b", "a", "b");
    stage.run(5);
    ruinMarks("a", 0);
    restartAll("a");

    operator.run();
    stalled.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("b");

    assertTheOthersAreKept("inventory");
  }

  @Test
  void thatNeedsNoOperatorEither() throws TimeoutException {
    save("inventory");
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.retire("b", "a", "b");
    stage.run(5);
    ruinMarks("a", 0);
    restartAll("a");
    stalled.heal();
    stage.run(90);

    assertTheOthersShowInB("kept");
  }

  @Test
  void aCutsMarkHoldsUpNoChangeOfSlotZero() throws TimeoutException {
    assertTheDirectoryOutlastsRuinedMarks(1);
  }

  @Test
  void norDoesThePinOfTheDirectory() throws TimeoutException {
    assertTheDirectoryOutlastsRuinedMarks(0);
  }

  @Test
  void norThatOfAKeeperWhichIsLeaving() {
    stage.put("c", "inventory", ID, "an entry for the sweep to stall on");
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.retire("c", "b", "c");
    stage.run(5);
    assertThat(stage.await(askTheLeaverOfANewName()).getEntry().getFirstHome()).isZero();
    ruinMarks("b", 0);
    restartAll("b");

    assertThat(stage.group.hosts("b"))
        .flatMap(host -> host.get().loop().shards().primaries())
        .allSatisfy(
            primary ->
                assertThatCode(() -> primary.head(ServedShard.SHARD_MARK.bytes()))
                    .doesNotThrowAnyException());
    assertThatCode(() -> stage.await(askTheLeaverOfANewName()))
        .hasMessageContaining("may have handed the name's entry over");

    stalled.heal();
    stage.awaitHandover("c");
    stage.darken("b");
    assertThat(stage.get("a", "inventory", ID)).startsWith("an entry");
  }

  private Async<ClusterAnswer> askTheLeaverOfANewName() {
    ClusterRequest look =
        ClusterRpc.request(ShardId.DIRECTORY, 0, "1/new")
            .setToSeat(2)
            .setList(1)
            .setRelease(Release.CURRENT.number())
            .setTimeoutMs(1_000)
            .setDirectory(
                DirectoryCall.newBuilder().setStep(DirectoryCall.Step.LOOK).setOldestList(0))
            .build();
    return stage
        .group
        .node("c")
        .messenger()
        .call(stage.group.host("b/h1").address(), look, ClusterAnswer.class, 2_000_000_000L);
  }

  /** With one keeper of three dark, the change cannot finish without b. */
  private void assertTheDirectoryOutlastsRuinedMarks(int list) throws TimeoutException {
    stage.put("c", "inventory", ID, "an entry for the sweep to stall on");
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.darken("a");
    stage.retire("c", "a", "c");
    stage.run(5);
    ruinMarks("b", list);
    restartAll("b");
    stalled.heal();
    stage.run(90);

    assertTheOthersShowInB(ErrorCode.NOT_FOUND.name());
  }

  private void assertTheOthersShowInB(String expected) throws TimeoutException {
    List<String> shown = OTHERS.stream().map(id -> stage.shown("b", "inventory", id)).toList();
    assertThat(shown).isSubsetOf(expected, ErrorCode.UNAVAILABLE.name());
    if (shown.contains(ErrorCode.UNAVAILABLE.name())) {
      throw new TimeoutException("still refused: " + shown);
    }
  }

  @Test
  void aRetirementThatItHeldUpFinishes() {
    save("inventory");
    ruin(key(Key.Kind.HOME));
    stage.retire("b", "a", "b");
    stage.run(70);
    assertThat(claim("inventory")).isEqualTo(ErrorCode.UNAVAILABLE);

    giveUp();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("b");
    stage.darken("a");

    assertTheOthersAreKept("inventory");
  }

  @Test
  void aProtectedObjectComesBackFromItsStandbys() {
    save("escrow");
    ruin(key(Key.Kind.HOME));

    assertThat(giveUp().lost()).isEmpty();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertThat(stage.get("b", "escrow", ID)).startsWith("the latest state");
    assertTheOthersAreKept("escrow");
  }

  @Test
  void anObjectIsFoundThoughItsPointerWasGivenUp() {
    save("inventory");
    stage.get("c", "inventory", ID);
    ruin(key(Key.Kind.HOME));

    giveUp();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    assertThat(stage.get("a", "inventory", ID)).startsWith("the latest state");
  }

  @Test
  void orItsDirectoryEntry() {
    save("inventory");
    ruin(key(Key.Kind.DIRECTORY));

    giveUp();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertThat(stage.get("b", "inventory", ID)).startsWith("the latest state");
    assertTheOthersAreKept("inventory");
  }

  @Test
  void aStandbyThatGaveUpItsCopyIsFilledAgain() {
    OTHERS.forEach(id -> stage.put("b", "escrow", id, "kept"));
    stage.put("b", "escrow", ID, "the latest state");
    new Forgetting(stage).hideNames();
    ruin(key(Key.Kind.COPY));

    giveUp();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");
    stage.darken("b");
    stage.retire("a", "b", "a");
    stage.run(30);

    assertThat(stage.get("c", "escrow", ID)).isEqualTo("the latest state");
  }

  @Test
  void aClassThatWasBeingProtectedKeepsItsOtherObjects() {
    save("inventory");
    ruin(key(Key.Kind.HOME));
    stage.group.change(
        "a",
        new ConfigChange.ApplyClasses(
            List.of(new ClassSpec("inventory", 3, true, SimGroup.INVENTORY.rules()))));
    stage.run(30);

    giveUp();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertThat(claim("inventory")).isEqualTo(ErrorCode.LOST);
    assertTheOthersAreKept("inventory");
  }

  @Test
  void aSecondGiveUpKeepsWhatTheFirstHasYetToHandOver() {
    save("inventory");
    stage.put("a", "inventory", "second", "a state that rots later");
    ruin(key(Key.Kind.HOME));
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.holdDeaf("a", "inventory", "second");
    giveUp();
    ruin(ByteString.copyFromUtf8("rots later"));

    giveUp();
    stalled.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertThat(claim("inventory")).isEqualTo(ErrorCode.LOST);
    assertTheOthersAreKept("inventory");
  }

  private void save(String className) {
    OTHERS.forEach(id -> stage.put("a", className, id, "kept"));
    stage.put("a", className, ID, "an older state");
    stage.put("a", className, ID, "the latest state");
  }

  /** Of every shard. The request's number is only there to be found on the disk. */
  private void ruinMarks(String cluster, int list) {
    ByteString key = new Key(Key.Kind.MARK, 0, list, "").bytes();
    ByteString mark =
        ShardMark.newBuilder().setForgottenRequest(0x123456789abcL).build().toByteString();
    for (Machine<Node> host : stage.group.hosts(cluster)) {
      List.copyOf(host.get().loop().shards().primaries())
          .forEach(primary -> stage.await(primary.commit(new Change.Mark(key, mark))));
    }
    ruin(cluster, mark);
  }

  private void restartAll(String cluster) {
    stage.group.hosts(cluster).forEach(Machine::powerOff);
    stage.group.hosts(cluster).forEach(Machine::start);
    stage.run(30);
  }

  private ByteString key(Key.Kind kind) {
    stage.run(2);
    return stage.records("a").stream()
        .filter(each -> each.kind() == kind && each.id().endsWith(ID))
        .findAny()
        .orElseThrow()
        .bytes();
  }

  private void ruin(ByteString bytes) {
    ruin("a", bytes);
  }

  /** In two bits, which no checksum can mend. The scrub then finds it. */
  private void ruin(String cluster, ByteString bytes) {
    stage.run(2);
    stage.group.hosts(cluster).forEach(host -> host.disk().corrupt(bytes));
    stage.run(90);
  }

  private ErrorCode claim(String className) {
    return stage.refusal(stage.client("b").activate(className, ID, Claim.FAIL.orCreate()));
  }

  private ChangeOutcome giveUp() {
    return stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));
  }

  private void assertTheOthersAreKept(String className) {
    assertThat(OTHERS).allMatch(id -> stage.get("b", className, id).equals("kept"));
  }
}
