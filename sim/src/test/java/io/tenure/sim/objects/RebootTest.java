package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.HostIdentity;
import io.tenure.core.wire.VoteAnswer;
import io.tenure.core.wire.VoteCommand;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What reopens cluster a once its hosts have restarted, with no operator unless a test has one. */
@SuppressWarnings("NullAway.Init") // Each test begins with start.
class RebootTest {
  private static final String COMMAND = "tenure cluster recover --current";

  private final World world = new World(1);
  private Settings settings = Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES);
  private SimGroup group;
  private List<Machine<Node>> hosts;

  /** Clusters are named by letters. Only a has more than one host. */
  private void start(int hostsOfA, String joined, String spare) {
    group = new SimGroup(world, settings);
    group.dismissAttendant();
    group.skipComparingMaps();
    names(joined + spare)
        .forEach(name -> group.addCluster(name, name.equals("a") ? hostsOfA : 1, 5));
    group.init(2);
    group.found(
        names(joined),
        List.of(new ClassSpec("inventory", Math.min(hostsOfA, 3), false, List.of())));
    hosts = group.hosts("a");
    save("old");
    run(10);
  }

  @ParameterizedTest
  @CsvSource({"1, a", "2, a", "3, a", "5, a", "1, ab", "3, abc"})
  void restartingEveryProcessOfAGroupNeedsNoOperator(int size, String joined) {
    start(size, joined, "");

    for (int again = 0; again < 2; again++) {
      group.hosts().forEach(Machine::kill);
      run(30);
      group.hosts().forEach(Machine::start);
      assertOpensWith("old");
    }
  }

  @Test
  void restartingEveryProcessNeedsNoOperatorBesideADarkCluster() {
    start(3, "ab", "");
    group.hosts("b").forEach(Machine::powerOff);

    hosts.forEach(Machine::restart);

    world.runUntil(ofSeconds(10), this::isOpen);
  }

  @ParameterizedTest
  @CsvSource({
    "3, ab, '', ''",
    "1, abc, '', ''",
    "3, abc, '', ''",
    "5, abcde, '', e",
    "3, a, b, ''"
  })
  void oneClustersPowerCutNeedsNoOperator(int size, String joined, String spare, String dark) {
    start(size, joined, spare);
    names(dark).forEach(name -> group.hosts(name).forEach(Machine::powerOff));

    for (int again = 0; again < 2; again++) {
      reboot(hosts);
      assertOpensWith("old");
    }
  }

  @Test
  void witnessesStillVouchAfterTheirProcessesHaveRestarted() {
    start(3, "abc", "");
    hosts.forEach(Machine::powerOff);
    Stream.of("b/h1", "c/h1").map(group::host).forEach(Machine::restart);

    hosts.forEach(Machine::start);

    assertOpensWith("old");
  }

  @Test
  void aSparesPowerCutNeedsNoOperator() {
    start(1, "a", "b");

    reboot(group.hosts("b"));
    group.change("a", new ConfigChange.Inject(names("ab"), false, null));

    group.awaitServing();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true", "5, true"})
  void aLoneClustersHostsRebootOrMoveInTurnWithNoOperator(int size, boolean moved) {
    start(size, "a", "");

    for (Machine<Node> host : hosts) {
      host.powerOff();
      host.disk().place(host.disk().place() + (moved ? 100 : 0));
      host.start();
      world.runUntil(ofSeconds(10), this::isOpen);
    }

    assertOpensWith("old");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLoneClustersPowerCutTakesOneCommandEachTime(int size) {
    start(size, "a", "");

    for (Machine<Node> asked : hosts) {
      reboot(hosts);
      assertWaits();
      world.await(member(asked).coldStart().declareCurrent());
      assertOpensWith("old");
    }
  }

  @Test
  void statusAndClientsAreToldTheCommand() {
    start(3, "a", "");
    reboot(hosts);
    assertWaits();

    assertThat(
            world.await(member(hosts.getLast()).operator().status()).clusters().getFirst().notes())
        .anyMatch(note -> note.contains(COMMAND));
    assertThatThrownBy(() -> world.await(group.client("a").activate("inventory", "p", Claim.FAIL)))
        .hasMessageContaining(COMMAND);
    assertThat(member(hosts.getLast()).coldStart().question()).contains("--put-back");
  }

  @Test
  void restartingTheProcessesDoesNotEndTheWait() {
    start(3, "a", "");
    reboot(hosts);
    assertWaits();

    hosts.forEach(Machine::restart);

    assertWaits();
  }

  @Test
  void emptyHostsThatJoinMeanwhileNeitherEndTheWaitNorProlongIt() {
    start(1, "ab", "");
    group.host("b/h1").kill();
    reboot(hosts);
    Stream.of("r2", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    run(15);
    hosts.getFirst().restart();
    assertWaits();

    group.host("b/h1").start();

    assertOpensWith("old");
    world.runUntil(ofSeconds(10), () -> hosts.getFirst().get().roster().voters().size() == 3);
  }

  @Test
  void aWholeGroupsPowerCutTakesOneCommand() {
    start(3, "abcde", "f");
    reboot(group.hosts());
    assertWaits();
    assertThat(group.hosts()).noneMatch(host -> member(host).active());

    assertThat(world.await(member(hosts.getLast()).coldStart().declareAllCurrent()))
        .contains("a", "b", "c", "d", "e");

    group.awaitServing();
    assertOpensWith("old");
  }

  @Test
  void aClusterThatWaitsGivesNoStandingAndCastsNoVote() {
    start(1, "abc", "");
    group.hosts("b").forEach(Machine::powerOff);
    reboot(hosts);
    assertWaits();

    assertThat(group.node("c").group().active()).isFalse();
    var retire = new ConfigChange.Retire(List.of("b"), true, "c");
    assertThatThrownBy(() -> world.await(group.inject(group.host("c/h1"), retire)))
        .hasMessageContaining("nothing was changed");
    // A proposer may have looked before the reboot.
    var prepare = VoteCommand.Prepare.newBuilder().setBase(group.node("c").group().configuration());
    var ask =
        VoteCommand.newBuilder()
            .setTo(group.node("a").controller().clusterId())
            .setPrepare(prepare)
            .setRelease(Release.CURRENT.number());
    var vote =
        group
            .node("c")
            .messenger()
            .call(
                hosts.getFirst().address(), ask.build(), VoteAnswer.class, ofSeconds(5).toNanos());
    assertThatThrownBy(() -> world.await(vote)).hasMessageContaining(COMMAND);
  }

  @Test
  void aDarkWitnessEndsTheWaitWhenItReturns() {
    start(3, "abc", "");
    group.host("b/h1").kill();
    reboot(hosts);
    assertWaits();
    assertThat(member(hosts.getFirst()).whyInactive()).contains("waits for b)");

    group.host("b/h1").start();

    assertOpensWith("old");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void witnessesDoNotVouchForMachinesThatAreOthersOrUnknown(long place) {
    start(3, "abc", "");
    hosts.forEach(host -> host.disk().place(place));

    reboot(hosts);

    assertWaits();
  }

  @Test
  void witnessesDoNotVouchForFoldersThatWereCopiedBack() {
    start(3, "abc", "");
    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().copyBack(host.disk().snapshot()));
    hosts.forEach(Machine::start);
    assertWaits();

    reboot(hosts);

    assertWaits();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void disksThatArePutBackWithNoRebootShowHoweverOftenTheyRestart(int size) {
    start(size, "ab", "");
    List<SimDisk.Snapshot> images = images(hosts);
    save("new");
    hosts.forEach(Machine::kill);
    restore(hosts, images);
    hosts.forEach(Machine::start);
    assertWaits();
    assertThat(member(hosts.getFirst()).whyInactive()).contains("were put back or damaged");

    hosts.forEach(Machine::restart);
    assertWaits();
    reboot(hosts);
    assertWaits();
  }

  @Test
  void aSaveAloneShowsThatADiskWasPutBack() {
    start(1, "a", "");
    SimClient owner = group.client("a");
    Holding holding = world.await(owner.activate("inventory", "p", Claim.FAIL));
    run(10);
    List<SimDisk.Snapshot> images = images(hosts);
    world.await(owner.write(holding, "new"));
    hosts.forEach(Machine::kill);

    restore(hosts, images);
    hosts.forEach(Machine::start);

    assertWaits();
  }

  @Test
  void aSpareStopsALoneClusterThatWasPutBack() {
    start(3, "a", "b");
    List<SimDisk.Snapshot> images = images(hosts);
    save("new");
    run(3);

    putBack(hosts, images);

    assertThat(world.runWithin(ofSeconds(20), this::anyIsActive)).isFalse();
    assertThat(hosts).anyMatch(host -> host.get().controller().isLeftBehind());
  }

  @Test
  void aSpareThatIsFormedAfterThePowerCutIsNoWitness() {
    start(1, "a", "");
    reboot(hosts);

    group.addCluster("b", 1, 1);
    group.init(2);

    assertWaits();
    assertThat(member(hosts.getFirst()).whyInactive()).contains("waits for b)");
  }

  @Test
  void aClusterThatWasPutBackTooIsNoWitnessAfterItsRebuild() {
    start(1, "ab", "");
    List<SimDisk.Snapshot> images = images(group.hosts());
    save("new");
    putBack(group.hosts(), images);
    run(10);

    world.await(group.node("b").controller().recover(List.of(), false, 5, RecoveryOption.PUT_BACK));

    assertWaits();
  }

  /**
   * In another run the save is never made, and the cluster only loses power. Every disk, machine
   * and witness is then the same, so no default can both reopen that one and refuse this.
   */
  @ParameterizedTest
  @EnumSource
  void onlyAskingCatchesAPutBackOfWorkThatNoWitnessHeard(Settings.ColdStart setting) {
    settings = settings.with(setting);
    start(3, "ab", "");
    List<SimDisk.Snapshot> images = images(hosts);
    var cut = world.network().cut(hosts, group.hosts("b"));
    save("new");
    putBack(hosts, images);
    cut.heal();

    if (setting == Settings.ColdStart.ASK) {
      assertWaits();
    } else {
      assertOpensWith("old");
    }
  }

  /** In another run the original has lost power, and the copy is that machine booting again. */
  @ParameterizedTest
  @EnumSource
  void onlyAskingCatchesACopyWithTheHardwareIdsOfAnOriginalThatIsCutOff(
      Settings.ColdStart setting) {
    settings = settings.with(setting);
    start(1, "ab", "");
    Machine<Node> copy = exactCopy();
    world.network().cut(hosts, List.of(copy, group.host("b/h1")));

    copy.start();
    run(30);

    assertThat(member(copy).active()).isEqualTo(setting != Settings.ColdStart.ASK);
  }

  @Test
  void aCopyWithTheSameHardwareIdsWaitsWhileWitnessesHearItsOriginal() {
    start(1, "abc", "");
    Machine<Node> copy = exactCopy();
    world.network().cut(hosts, List.of(copy));

    copy.start();

    assertThat(world.runWithin(ofSeconds(60), () -> member(copy).active())).isFalse();
  }

  /** With no witness, this is the run in which the original was only stopped for a while. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "ab"})
  void onlyAWitnessStopsAnOriginalThatRestartsAfterItsCopyTookOver(String joined) {
    start(1, joined, "");
    Machine<Node> original = hosts.getFirst();
    original.kill();
    Machine<Node> copy = group.cloneOf(original);
    group.swapAddresses(original, copy);
    copy.start();
    run(5);
    world.await(member(copy).coldStart().declareCurrent());
    run(5);
    copy.powerOff();
    group.swapAddresses(original, copy);
    SimNetwork.Fault slow = world.network().hold(flight -> flight.from().cluster().equals("b"));

    original.start();
    world.runUntil(() -> original.get().controller().leading());
    world.after(ofMillis(1_500), slow::heal);

    // The lack of standing would keep it from granting, but not from answering by its old records.
    assertThat(world.runWithin(ofSeconds(10), () -> member(original).doubtAboutDisks() == null))
        .isEqualTo(joined.equals("a"));
    assertThat(world.runWithin(ofSeconds(10), this::anyIsActive)).isEqualTo(joined.equals("a"));
  }

  @Test
  void byDefaultARegionsPowerCutWaitsForTheWordWhateverWitnessesSay() {
    settings = Settings.DEFAULTS;
    start(3, "abc", "");

    reboot(hosts);
    assertWaits();
    world.await(member(hosts.getFirst()).coldStart().declareCurrent());

    assertOpensWith("old");
  }

  /** In another run the host that rebooted is a clone, and its original votes with a clone too. */
  @Test
  void byDefaultAClusterOfTwoWaitsAfterEitherHostsReboot() {
    settings = Settings.DEFAULTS;
    start(2, "a", "");

    reboot(hosts.subList(0, 1));

    world.runUntil(
        ofSeconds(10),
        () -> hosts.stream().allMatch(host -> member(host).coldStart().question() != null));
    assertWaits();
  }

  @Test
  void byDefaultRestartsAndRebootsInTurnNeedNobody() {
    settings = Settings.DEFAULTS;
    start(3, "a", "");

    hosts.forEach(Machine::restart);
    assertOpensWith("old");
    for (Machine<Node> host : hosts) {
      reboot(List.of(host));
      assertOpensWith("old");
    }
  }

  @Test
  void theFolderOfAnEarlierReleaseOpensInTheBootThatItLastRanIn() throws IOException {
    start(1, "a", "");
    Machine<Node> host = hosts.getFirst();
    host.kill();
    asAnEarlierReleaseLeftIt(host.disk());

    host.start();

    assertOpensWith("old");
  }

  @Test
  void theFolderOfAnEarlierReleaseIsNotJudgedByADeletedFoldersLogs() throws IOException {
    start(1, "a", "");
    Machine<Node> host = hosts.getFirst();
    host.kill();
    asAnEarlierReleaseLeftIt(host.disk());
    host.disk().inheritBootMemory();

    host.start();

    assertOpensWith("old");
  }

  @Test
  void aCopyOfAnEarlierReleasesFolderWaitsHoweverOftenItRestarts() throws IOException {
    start(1, "ab", "");
    Machine<Node> copy = group.cloneOf(hosts.getFirst());
    asAnEarlierReleaseLeftIt(copy.disk());
    hosts.forEach(Machine::powerOff);
    hosts = List.of(copy);

    copy.start();
    assertWaits();
    copy.restart();
    assertWaits();
  }

  private static void asAnEarlierReleaseLeftIt(SimDisk disk) throws IOException {
    for (String name : List.of("controller.identity", "controller.identity.copy")) {
      var identity = HostIdentity.parseFrom(disk.contents(name)).toBuilder().clearPlace();
      disk.rewrite(name, identity.build().toByteString());
    }
    disk.forgetBootMemory();
  }

  private Machine<Node> exactCopy() {
    Machine<Node> copy = group.cloneOf(hosts.getFirst());
    copy.disk().place(hosts.getFirst().disk().place());
    return copy;
  }

  private void assertWaits() {
    assertThat(world.runWithin(ofSeconds(30), this::anyIsActive)).as("a host may grant").isFalse();
    assertThat(hosts).allSatisfy(host -> assertThat(member(host).whyInactive()).contains(COMMAND));
  }

  private void assertOpensWith(String state) {
    world.runUntil(ofSeconds(10), this::isOpen);
    SimClient client = group.client("a");
    assertThat(world.await(client.activate("inventory", "p", Claim.WAIT).map(Stage::text)))
        .isEqualTo(state);
    world.await(client.close());
  }

  private boolean isOpen() {
    return hosts.stream().allMatch(host -> member(host).active());
  }

  private boolean anyIsActive() {
    return hosts.stream().anyMatch(host -> member(host).active());
  }

  private void save(String state) {
    SimClient client = group.client("a");
    Async<Holding> held = client.activate("inventory", "p", Claim.FAIL.orCreate());
    world.await(held.then(holding -> client.write(holding, state)).then(_ -> client.close()));
  }

  private void reboot(List<Machine<Node>> some) {
    some.forEach(Machine::powerOff);
    run(1);
    some.forEach(Machine::start);
  }

  private static void putBack(List<Machine<Node>> some, List<SimDisk.Snapshot> images) {
    some.forEach(Machine::powerOff);
    restore(some, images);
    some.forEach(Machine::start);
  }

  private static List<SimDisk.Snapshot> images(List<Machine<Node>> some) {
    return some.stream().map(host -> host.disk().snapshot()).toList();
  }

  private static void restore(List<Machine<Node>> some, List<SimDisk.Snapshot> images) {
    some.forEach(host -> host.disk().restore(images.get(some.indexOf(host))));
  }

  private void run(int seconds) {
    world.runFor(ofSeconds(seconds));
  }

  private static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  private static GroupMember member(Machine<Node> host) {
    return host.get().group();
  }
}
