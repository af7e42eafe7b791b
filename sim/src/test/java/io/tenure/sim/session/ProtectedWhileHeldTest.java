package io.tenure.sim.session;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A class gains {@code survive: cluster} while an object is held, whose cluster then retires. */
class ProtectedWhileHeldTest {
  private static final ConfigChange PROTECT = apply("inventory", true);
  private static final ConfigChange RETIRE = new ConfigChange.Retire(List.of("a"), true, "b");

  private final World world = new World(1);
  private SimGroup group;

  @Test
  void anOwnerOnHttpStopsBeforeTheHeirGrants() {
    start(ofSeconds(10));
    Holding old = hold(group.client("a").likeHttp());
    group.change("b", PROTECT);
    world.runFor(ofSeconds(20));
    group.isolate(group.site("a"));
    world.runFor(ofSeconds(8));
    group.change("b", RETIRE);

    world.await(claimInB());
    assertThat(old.isOwned()).isFalse();
  }

  @Test
  void aSessionOnHttpThatIsNewerThanTheProtectionKeepsItsOtherObjectsWhenCutOff() {
    start(ofSeconds(10));
    Holding held = hold(group.client("a").likeHttp());
    group.isolate(group.site("a"));
    world.runFor(ofSeconds(60));
    assertThat(held.isOwned()).isTrue();
  }

  @Test
  void soDoesOneThatIsOlderThanAClassWhichWasAlwaysProtected() {
    start(ofSeconds(10));
    group.change("b", apply("guild", false));
    assertKeptWhenCutOffAfter(apply("mail", true));
  }

  @Test
  void soDoesOneThatIsOlderThanAnotherClassesProtection() {
    start(ofSeconds(10));
    group.change("b", apply("mail", false));
    assertKeptWhenCutOffAfter(apply("mail", true));
  }

  @Test
  void soDoesOneThatHadLetGoOfThatClassesObjects() {
    start(ofSeconds(10));
    group.change("b", apply("mail", false));
    SimClient owner = group.client("a").likeHttp();
    Holding held = hold(owner);
    world.await(owner.release(holdMail(owner)));
    group.change("b", apply("mail", true));
    world.runFor(ofSeconds(20));
    Holding later = holdMail(owner);

    assertKeptWhenCutOff(held);
    assertThat(later.isOwned()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "older-http-session-evicted: its whole lease is cut to the standing",
      withExceptions = AssertionError.class)
  void soDoesOneThatHeldOneOfThemAtTheTime() {
    start(ofSeconds(10));
    group.change("b", apply("mail", false));
    SimClient owner = group.client("a").likeHttp();
    Holding held = hold(owner);
    holdMail(owner);
    group.change("b", apply("mail", true));
    world.runFor(ofSeconds(20));

    assertKeptWhenCutOff(held);
  }

  /** Whichever host leads, and whichever serves the shard, is restarted as the sweep goes on. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 11, 12, 13, 30})
  void anEarlyGrantIsNotOverlookedAfterRestarts(int seconds) {
    start(ofSeconds(10));
    Holding old = hold(group.client("a").likeHttp());
    group.change("b", PROTECT);
    world.runFor(ofSeconds(seconds));
    for (var host : group.hosts("a")) {
      host.kill();
      host.start();
      world.runFor(ofSeconds(4));
    }
    world.runFor(ofSeconds(30));
    assertThat(old.isOwned()).isTrue();

    group.isolate(group.site("a"));
    world.runFor(ofSeconds(21));
    assertThat(old.isOwned()).isFalse();
  }

  private Holding holdMail(SimClient owner) {
    return world.await(owner.activate("mail", "m", Claim.FAIL.orCreate()));
  }

  private void assertKeptWhenCutOffAfter(ConfigChange change) {
    Holding held = hold(group.client("a").likeHttp());
    group.change("b", change);
    world.runFor(ofSeconds(20));
    assertKeptWhenCutOff(held);
  }

  private void assertKeptWhenCutOff(Holding held) {
    group.isolate(group.site("a"));
    world.runFor(ofSeconds(60));
    assertThat(held.isOwned()).isTrue();
  }

  private static ConfigChange apply(String name, boolean survivesCluster) {
    return new ConfigChange.ApplyClasses(
        List.of(new ClassSpec(name, 3, survivesCluster, SimGroup.INVENTORY.rules())));
  }

  @Test
  void aLeaseFromBeforeTheChangeThatOutlastsStandingIsNotGrantedOver() {
    start(Duration.ofMinutes(2));
    SimClient owner = group.client("a");
    Holding old = hold(owner);
    group.isolate(List.of(owner.machine()));
    group.change("b", PROTECT);
    world.runFor(ofSeconds(8));
    group.hosts("a").forEach(Machine::kill);
    world.runFor(ofSeconds(8));
    group.change("b", RETIRE);

    world.runFor(ofSeconds(30));
    assertThat(old.isOwned()).isTrue();
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(claimInB()))
        .withMessageContaining("stranded");
  }

  /** The heir has long outwaited the standing when the owner's cluster first hears of it all. */
  @Test
  void aWriteAfterALateReturnDoesNotLetTheHeirPassItsOwner() {
    start(Duration.ofMinutes(2));
    SimClient owner = group.client("a");
    Holding old = hold(owner);
    var cut = group.isolate(group.site("a"));
    world.runFor(ofSeconds(8));
    group.change("b", PROTECT);
    group.change("b", RETIRE);
    world.runFor(ofSeconds(25));
    cut.heal();
    long retired = group.configurations().latest().getVersion();
    world.runUntil(
        () ->
            group.hosts("a").stream()
                .allMatch(host -> host.get().group().configuration().getVersion() == retired));
    world.await(owner.write(old, "last"));
    group.isolate(List.of(owner.machine()));

    Async<Holding> next = claimInB();
    world.runUntil(next::isDone);
    assertThat(old.isOwned()).isTrue();
    assertThatExceptionOfType(Refusal.class).isThrownBy(next::now);
    group.check();
  }

  @Test
  void aClaimThatWaitedAcrossTheChangeIsToldThatItNeedsStanding() {
    start(Duration.ofMinutes(2));
    SimClient owner = group.client("a");
    Holding first = hold(owner);
    Async<Holding> waiter = group.client("a").activate("inventory", "p", Claim.WAIT);
    world.runFor(ofSeconds(1));
    group.change("b", PROTECT);
    world.runFor(ofSeconds(1));
    world.await(owner.release(first));

    assertThat(world.await(waiter).grant().getNeedsStanding()).isTrue();
  }

  private void start(Duration sessionTtl) {
    Settings usual = Settings.DEFAULTS;
    group =
        new SimGroup(
            world,
            new Settings(
                usual.gossipInterval(),
                sessionTtl,
                usual.hostLease(),
                usual.standing(),
                usual.isolationLimit(),
                true));
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(name -> group.addCluster(name, 3, 3));
    group.init(2);
    group.found(clusters, List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    world.runFor(ofSeconds(8));
  }

  private Holding hold(SimClient owner) {
    Holding held = world.await(owner.activate("inventory", "p", Claim.FAIL.orCreate()));
    world.await(owner.write(held, "sword"));
    return held;
  }

  private Async<Holding> claimInB() {
    return group.client("b", ofSeconds(40)).activate("inventory", "p", Claim.FAIL);
  }
}
