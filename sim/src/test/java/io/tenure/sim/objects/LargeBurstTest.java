package io.tenure.sim.objects;

import static io.tenure.sim.world.HeapGauge.largestState;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.backup.Backups;
import io.tenure.core.catalog.Pages;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.gateway.Caller;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.PageRequest;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Write;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.HeapGauge;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * Calls on more of the largest states than a heap holds, all at once. Each cluster is one host. The
 * calls go straight to its gateway, since a recorded history would keep every state.
 */
final class LargeBurstTest {
  private static final int OBJECTS = 44;
  private static final int SHARDS = 32;
  private static final String CLASS = "world";

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final List<Hold> holds = new ArrayList<>();
  private final long session;

  LargeBurstTest() {
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(cluster -> group.addCluster(cluster, 1, 1));
    world.network().roundTrip("a", "b", Duration.ofMillis(40));
    world.network().roundTrip("a", "c", Duration.ofMillis(120));
    world.network().roundTrip("b", "c", Duration.ofMillis(120));
    group.hosts().forEach(host -> host.heap(HeapGauge.HEAP_BYTES));
    group.init(SHARDS);
    group.found(clusters, List.of(new ClassSpec(CLASS, 1, true, List.of())));
    world.runFor(Duration.ofSeconds(3));
    session = open("a");
    for (int n = 0; n < OBJECTS; n++) {
      long epoch = world.await(claim("a", session, n)).getGrant().getEpoch();
      holds.add(
          Hold.newBuilder()
              .setClassName(CLASS)
              .setId(id(n))
              .setSession(session)
              .setEpoch(epoch)
              .build());
      world.await(write(n, 1));
    }
    world.runFor(Duration.ofSeconds(1));
  }

  @AfterEach
  void everyPermitHasBeenReturned() {
    world.network().heal();
    world.runFor(Duration.ofSeconds(15));
    assertThat(group.hosts())
        .allSatisfy(host -> assertThat(host.get().work().memory().statesBytes()).isZero());
  }

  @Test
  void claimsFromAnotherCluster() {
    releaseAll();
    long roamer = open("b");
    burst(n -> claim("b", roamer, n).map(granted -> granted.getGrant().getState().size()));
  }

  @Test
  void claimsAfterARetirement() {
    releaseAll();
    long roamer = open("b");
    group.isolate(group.site("a"));
    world.runFor(Duration.ofSeconds(8));
    group.change("b", new ConfigChange.Retire(List.of("a"), true, "b"));
    burst(n -> claim("b", roamer, n).map(granted -> granted.getGrant().getState().size()));
  }

  @Test
  void lookUpsThatWaitForAFarCluster() {
    burst(
        n ->
            node("b")
                .objects()
                .inspector()
                .show(CLASS, id(n), true, false)
                .map(found -> Objects.requireNonNull(found.state()))
                .map(text -> Base64.getDecoder().decode(text).length));
  }

  @Test
  void savesWhileAStandbyIsSilent() {
    group.hosts("c").getFirst().pause();
    for (int n = 0; n < OBJECTS; n++) {
      world.await(write(n, 2));
      HeapGauge.assertFits(group.hosts("a").getFirst());
    }
    group.hosts("c").getFirst().resume();
  }

  @Test
  void aListingOfManyShardsAtOnce() {
    Pages pages = node("b").objects().pages();
    int seat =
        pages.sources(CLASS).objects().stream()
            .filter(each -> each.cluster().equals("a"))
            .findAny()
            .orElseThrow()
            .seat();
    // The other shards' pages wait for the first one's.
    SimNetwork.Fault late =
        world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof ClusterRequest asked
                        && asked.hasPage()
                        && asked.getPage().getHash() == 0);
    world.after(Duration.ofMillis(100), late::heal);
    Set<String> listed = new HashSet<>();
    long cursor = 0;
    for (long hash = 0; hash < Pages.HASH_END; ) {
      var request = PageRequest.newBuilder().setStates(true).setEndHash(Pages.HASH_END);
      Pages.Page page =
          measured(pages.read(CLASS, seat, false, request.setHash(hash).setCursor(cursor).build()));
      assertThat(page.objects().size()).isLessThan(12);
      page.objects().forEach(object -> listed.add(object.id()));
      cursor = Long.parseLong(page.cursor());
      hash = cursor == 0 ? page.nextHash() : hash;
    }
    assertThat(listed).hasSize(OBJECTS);
  }

  @Test
  void aBackupOfManyShardsAtOnce() {
    Backups.Taken cut = new Keeper(group, () -> group.hosts("b").getFirst(), Keeper.PATIENCE).cut();
    var reading =
        new Backups.Reading(
            cut.id(),
            cut.configuration().getEra(),
            CLASS,
            Objects.requireNonNull(cut.holders().get(CLASS)),
            cut.sources().stream()
                .filter(each -> each.cluster().equals("a"))
                .findAny()
                .orElseThrow());
    Set<String> saved = new HashSet<>();
    List<Backups.Cursor> cursors =
        IntStream.range(0, SHARDS).mapToObj(shard -> new Backups.Cursor(shard, 0)).toList();
    while (!cursors.isEmpty()) {
      List<CutPage> pages =
          measured(node("b").objects().backupService().backups().pages(reading, cursors));
      assertThat(pages.stream().mapToInt(CutPage::getRecordsCount).sum()).isLessThan(12);
      var next = new ArrayList<Backups.Cursor>();
      for (int i = 0; i < pages.size(); i++) {
        pages.get(i).getRecordsList().stream()
            .filter(record -> record.getObject().getState().equals(largestState()))
            .forEach(record -> saved.add(record.getObject().getId()));
        if (pages.get(i).getNext() != 0) {
          next.add(new Backups.Cursor(cursors.get(i).shard(), pages.get(i).getNext()));
        }
      }
      cursors = next;
    }
    assertThat(saved).hasSize(OBJECTS);
  }

  /** Makes every call at once, and those that were refused again, until each has its state. */
  private void burst(IntFunction<Async<Integer>> call) {
    List<Integer> left = IntStream.range(0, OBJECTS).boxed().toList();
    for (int round = 0; !left.isEmpty(); round++) {
      assertThat(round).as("rounds").isLessThan(200);
      List<Async<Integer>> calls =
          left.stream()
              .map(
                  n ->
                      Async.attempt(() -> call.apply(n))
                          .handle(
                              bytes -> {
                                assertThat(bytes).isEqualTo(Limits.STATE_BYTES);
                                return Async.of(-1);
                              },
                              refusal -> {
                                assertThat(refusal.code())
                                    .isIn(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE);
                                return Async.of(n);
                              }))
              .toList();
      left = measured(Async.all(calls)).stream().filter(n -> n >= 0).toList();
      world.runFor(Duration.ofMillis(200));
    }
  }

  private <T> T measured(Async<T> result) {
    while (!world.runWithin(Duration.ofMillis(15), result::isDone)) {
      group.hosts().forEach(HeapGauge::assertFits);
    }
    return result.now();
  }

  private void releaseAll() {
    holds.forEach(hold -> world.await(ask("a", Request.newBuilder().setRelease(hold))));
  }

  private Async<Response> write(int n, long version) {
    var write = Write.newBuilder().setHold(holds.get(n)).setVersion(version);
    return ask("a", Request.newBuilder().setWrite(write.setState(largestState())));
  }

  private Async<Response> claim(String cluster, long claimant, int n) {
    var claim = Activate.newBuilder().setClassName(CLASS).setId(id(n)).setSession(claimant);
    return ask(cluster, Request.newBuilder().setActivate(claim.setRequest(n + 1).setCreate(true)));
  }

  private long open(String cluster) {
    var open = Request.newBuilder().setOpenSession(OpenSession.newBuilder().setLabel("game"));
    long opened = world.await(ask(cluster, open)).getLease().getSession();
    keepRenewing(cluster, opened);
    return opened;
  }

  private void keepRenewing(String cluster, long opened) {
    ask(cluster, Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(opened)));
    world.after(Duration.ofSeconds(2), () -> keepRenewing(cluster, opened));
  }

  private Async<Response> ask(String cluster, Request.Builder request) {
    return node(cluster)
        .gateway()
        .handle(new Game("game"), request.build())
        .then(
            response ->
                response.hasFailure()
                    ? Async.refused(new Refusal(response.getFailure()))
                    : Async.of(response));
  }

  private record Game(String principal) implements Caller {
    @Override
    public boolean tellWanted(Tenancy tenancy) {
      return false;
    }
  }

  private Node node(String cluster) {
    return group.node(cluster);
  }

  /** Every shard gets an object. */
  private static String id(int n) {
    return IntStream.iterate(0, k -> k + 1)
        .mapToObj(k -> "world-" + n + "-" + k)
        .filter(id -> Ids.shard(Ids.hash(id), SHARDS) == n % SHARDS)
        .findFirst()
        .orElseThrow();
  }
}
