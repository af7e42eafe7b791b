package io.tenure.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Chains;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ListChain;
import io.tenure.core.work.Work;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A large cluster is retired, and small ones inherit its objects and keep the directory. */
class QuietHandoverTest {
  private static final List<String> SMALL = List.of("a", "b", "c", "d");
  private static final int OBJECTS = 4_000;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private Release release = Release.CURRENT;
  private int stateBytes;
  private ClassSpec escrow = SimGroup.ESCROW;

  @Test
  void whatASmallClustersHostReceivesDoesNotGrowWithTheRetiredCluster() {
    int fromFew = mostReceived(12);
    int fromMany = new QuietHandoverTest().mostReceived(48);

    assertThat(fromFew).isLessThan(OBJECTS / 3);
    assertThat(fromMany).isLessThan(Math.min(OBJECTS / 3, fromFew * 6 / 5));
  }

  /** Messages of every kind count, heartbeats and the leader's own included. */
  private int mostReceived(int retiredHosts) {
    populate(retiredHosts, 64, 64);
    Map<Machine<?>, Integer> received = new HashMap<>();
    world
        .network()
        .watch(
            flight -> {
              if (SMALL.contains(flight.to().cluster())) {
                received.merge(flight.to(), 1, Integer::sum);
              }
            });
    retire();

    assertThat(world.pollWithin(Duration.ofSeconds(5), this::handedOver)).isTrue();
    int most = received.values().stream().max(Integer::compare).orElseThrow();
    everyObjectIsThere();
    return most;
  }

  @Test
  void bundlesAreCutToFitAReceiverWithMoreShards() {
    populate(3, 2, 16);
    int[] requests = {0};
    world.network().watch(flight -> requests[0] += flight.body() instanceof ClusterRequest ? 1 : 0);
    retire();

    assertThat(world.pollWithin(Duration.ofMinutes(3), this::handedOver)).isTrue();
    assertThat(requests[0]).isLessThan(3 * OBJECTS);
    everyObjectIsThere();
  }

  @Test
  void beforeAnUpgradeEachOldKeeperOffersANameToOnlyAMajority() {
    release = Release.V0_2;
    populate(3, 4, 4);
    int[] offers = {0};
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request
                  && request.hasDirectory()
                  && !flight.from().cluster().equals(flight.to().cluster())) {
                offers[0] += 1 + request.getRidersCount();
              }
            });
    retire();

    assertThat(world.pollWithin(Duration.ofMinutes(3), this::handedOver)).isTrue();
    // The four that stay ask two others each, and the retired one asks three.
    assertThat(offers[0]).isBetween(OBJECTS, 11 * OBJECTS);
    everyObjectIsThere();
  }

  @Test
  void distanceDoesNotSetThePaceOfManyShards() {
    populate(3, 1024, 1024);
    SMALL.forEach(small -> world.network().roundTrip("big", small, Duration.ofMillis(300)));
    retire();

    assertThat(world.pollWithin(Duration.ofSeconds(40), this::handedOver)).isTrue();
    everyObjectIsThere();
  }

  @Test
  void ownersAreAskedToLeaveLongBeforeTheHandoverReachesThem() {
    populate(3, 16, 16);
    SimClient game = group.client("big");
    var asked = new ArrayList<Holding>();
    for (int i = 0; i < OBJECTS; i += OBJECTS / 40) {
      Holding owner = world.await(game.activate(classOf(i), "p" + i, Claim.FAIL));
      owner.onWanted(() -> asked.add(owner));
    }
    world
        .network()
        .drop(flight -> flight.body() instanceof ClusterRequest request && request.hasAdopt());
    retire();

    world.runFor(Duration.ofSeconds(2));
    assertThat(asked).hasSize(40);
  }

  @Test
  void aNameThatIsNotCarriedYetIsFoundWithoutABallot() {
    populate(3, 2, 2);
    world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.getPriority() == ClusterRequest.Priority.SWEEP);
    retire();
    long ballots = world.probe("directory_classic_ballot");

    SimClient game = group.client("b");
    for (int i = 0; i < OBJECTS; i += 97) {
      assertIsThere(game, i);
    }
    assertThat(world.probe("directory_classic_ballot")).isEqualTo(ballots);
  }

  @Test
  void keepersThatStayLeaveASlowShipmentToItsLeaver() {
    Set<String> senders = retireOneOfSix();
    for (int second = 1; second <= 150; second++) {
      // All the thread's spare time is spoken for, but for a moment every 15 s.
      for (String cluster : List.of("a", "b", "c", "d", "new")) {
        for (Machine<Node> host : group.hosts(cluster)) {
          host.submit(() -> host.get().work().charge(Work.HANDOVER, 1_000_000_000));
        }
      }
      world.runFor(Duration.ofMillis(second % 15 == 0 ? 1_001 : 990));
    }

    assertThat(handedOver()).isFalse();
    assertThat(world.pollWithin(Duration.ofSeconds(30), this::handedOver)).isTrue();
    assertThat(senders).containsExactly("big");
  }

  @Test
  void keepersThatStayShipForALeaverThatAnswersButIsStuck() {
    Set<String> senders = retireOneOfSix();
    world.network().drop(flight -> isShipped(flight) && flight.from().cluster().equals("big"));

    assertThat(world.pollWithin(Duration.ofSeconds(90), this::handedOver)).isTrue();
    assertThat(senders).hasSizeGreaterThan(3);
  }

  @Test
  void aChangeOfTheDirectoryWhoseTurnComesLateDoesNotWaitBehindTheObjects() {
    populate(3, 256, 4);
    group.addCluster("new", 3, 3);
    group.init(4);
    var earlierChange = world.network().hold(QuietHandoverTest::isShipped);
    group.change("a", new ConfigChange.Add(List.of("new")));
    world
        .network()
        .hold(flight -> flight.body() instanceof ClusterRequest request && request.hasAdopt());
    retire();
    world.runFor(Duration.ofSeconds(1));

    earlierChange.heal();

    var view = group.node("a").group();
    assertThat(
            world.pollWithin(
                Duration.ofSeconds(10),
                () ->
                    view.configuration().getChainsList().stream()
                        .filter(chain -> chain.getTable() == ShardId.DIRECTORY)
                        .allMatch(
                            chain ->
                                Chains.superseded(chain).stream()
                                    .allMatch(list -> view.finished(chain, list)))))
        .isTrue();
  }

  @Test
  void parcelsSoonGoStraightToTheHeirsPrimaries() {
    stateBytes = 6_000;
    populate(3, 3, 3);
    var forwarded = new ArrayList<Boolean>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && request.hasAdopt()) {
                forwarded.add(request.getForwarded());
              }
            });
    retire();

    assertThat(world.pollWithin(Duration.ofMinutes(1), this::handedOver)).isTrue();
    assertThat(Collections.frequency(forwarded, true)).isLessThan(forwarded.size() / 5);
  }

  @Test
  void aStandbyThatCannotStandInStillGetsNewStandbysOfItsOwn() {
    // Among equal round trips, chance would choose them.
    var standbys = Map.of("big", List.of("a", "d"), "a", List.of("b", "c"));
    escrow = new ClassSpec("escrow", 3, true, escrow.rules(), standbys);
    populate(3, 4, 4);
    var view = group.node("a").group();
    int big = group.node("big").group().seat().getId();
    var stuck = new HashSet<String>();
    world
        .network()
        .drop(
            flight -> {
              boolean aboutBig =
                  flight.body() instanceof ClusterRequest request
                      && request.getTable() != ShardId.DIRECTORY
                      && request.getSubject() == big;
              if (aboutBig) {
                stuck.add(flight.from().cluster());
              }
              return aboutBig;
            });
    group.change("a", new ConfigChange.Retire(List.of("big"), false, "d"));
    assertThat(world.pollWithin(Duration.ofMinutes(5), () -> stuck.contains("a"))).isTrue();
    group.change("a", new ConfigChange.Retire(List.of("c"), false, "d"));
    ListChain own =
        view.configuration().getChainsList().stream()
            .filter(chain -> chain.getTable() != ShardId.DIRECTORY)
            .filter(chain -> chain.getSubject() == view.seat().getId() && chain.getListsCount() > 1)
            .findAny()
            .orElseThrow();

    assertThat(world.pollWithin(Duration.ofMinutes(5), () -> view.finished(own, own.getLists(0))))
        .isTrue();
    assertThat(handedOver()).isFalse();
  }

  @Test
  void changesThatComeWhileHostsHaveNoTimeShareTheirSweepsOfEachShard() {
    int shards = 16;
    populate(3, shards, 4);
    var busy = new AtomicBoolean(true);
    for (Machine<Node> host : group.hosts("big")) {
      var work = host.get().work();
      Runnable useAllTime = () -> work.charge(Work.HANDOVER, busy.get() ? 1_000_000_000 : 0);
      host.submit(() -> host.get().ports().scheduler().every(500_000_000, useAllTime));
    }
    for (int change = 0; change < 8; change++) {
      var standbys = Map.of("big", List.of(SMALL.get(change % 4), SMALL.get((change + 1) % 4)));
      var next = new ClassSpec("escrow", 3, true, escrow.rules(), standbys);
      group.change("a", new ConfigChange.ApplyClasses(List.of(next)));
      world.runFor(Duration.ofSeconds(2));
    }
    assertThat(handedOver()).isFalse();
    long before = world.probe("handover_sweep_begun");

    busy.set(false);

    assertThat(world.pollWithin(Duration.ofSeconds(20), this::handedOver)).isTrue();
    assertThat(world.probe("handover_sweep_begun") - before).isEqualTo(shards);
  }

  /** Gives the clusters that ship names from then on. */
  private Set<String> retireOneOfSix() {
    populate(3, 64, 64);
    group.addCluster("new", 3, 3);
    group.init(64);
    group.change("a", new ConfigChange.Add(List.of("new")));
    assertThat(world.pollWithin(Duration.ofMinutes(1), this::handedOver)).isTrue();
    var senders = new HashSet<String>();
    world
        .network()
        .watch(
            flight -> {
              if (isShipped(flight)) {
                senders.add(flight.from().cluster());
              }
            });
    retire();
    return senders;
  }

  private static boolean isShipped(SimNetwork.Flight flight) {
    return flight.body() instanceof ClusterRequest request
        && request.getPriority() == ClusterRequest.Priority.SWEEP
        && request.getTable() == ShardId.DIRECTORY
        && !flight.from().cluster().equals(flight.to().cluster());
  }

  private void populate(int hosts, int shards, int shardsElsewhere) {
    group.skipComparingMaps();
    group.addCluster("big", hosts, 3);
    group.hosts("big").forEach(host -> host.install(release));
    group.init(shards);
    SMALL.forEach(cluster -> group.addCluster(cluster, 3, 3));
    group.hosts().forEach(host -> host.install(release));
    group.init(shardsElsewhere);
    group.found(group.clusters(), List.of(SimGroup.INVENTORY, escrow));
    world.runFor(Duration.ofSeconds(3));

    Machine<Node> host = group.hosts("big").getFirst();
    var created = new ArrayList<Async<?>>();
    host.submit(
        () -> {
          for (int i = 0; i < OBJECTS; i++) {
            var state = ByteString.copyFromUtf8("state " + i + " ".repeat(stateBytes));
            created.add(
                host.get().objects().restorer().restore(classOf(i), null, "p" + i, 1, state));
          }
        });
    world.runFor(Duration.ofSeconds(1));
    created.forEach(world::await);
  }

  private static String classOf(int object) {
    return object % 3 == 0 ? "escrow" : "inventory";
  }

  private void retire() {
    group.change("a", new ConfigChange.Retire(List.of("big"), false, "a"));
  }

  private boolean handedOver() {
    var view = group.node("a").group();
    return view.configuration().getChainsList().stream()
        .allMatch(
            chain ->
                chain.getListsList().subList(0, chain.getListsCount() - 1).stream()
                    .allMatch(list -> view.finished(chain, list)));
  }

  private void everyObjectIsThere() {
    assertThat(world.probe("handover_inherited")).isEqualTo(OBJECTS);
    group.hosts("big").forEach(Machine::powerOff);
    SimClient game = group.client("c");
    for (int i = 0; i < OBJECTS; i += 41) {
      assertIsThere(game, i);
    }
  }

  private void assertIsThere(SimClient game, int object) {
    Holding holding =
        world.await(game.activate(classOf(object), "p" + object, Claim.FAIL.orCreate()));
    assertThat(holding.contents().getState().toStringUtf8()).isEqualTo("state " + object);
  }
}
