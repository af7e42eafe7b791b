package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ShardBatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Each of nine hosts saves protected objects about 300 times a second. */
class BusyStandbysTest {
  private static final int OWNERS = 180;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final SimClient game;
  private boolean saving = true;
  private int saved;
  private int refused;
  private int passedOn;
  private int questions;
  private int questionsPassedOn;
  private int entriesSentAtHome;

  BusyStandbysTest() {
    group.addCluster("a", 9, 5);
    for (String standby : List.of("b", "c")) {
      group.addCluster(standby, 3, 3);
      world.network().roundTrip("a", standby, ofMillis(standby.equals("b") ? 10 : 30));
    }
    group.init(64);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.ESCROW));
    group.awaitServing();
    game = group.client("a");
    for (int owner = 0; owner < OWNERS; owner++) {
      game.mint("escrow").whenDone(this::keepSaving, _ -> refused++);
    }
    world.runFor(ofSeconds(1));
  }

  @Test
  void aSaveIsOneEntryAtHomeAndGoesStraightToEachStandbysPrimary() {
    saved = 0;
    world.network().watch(this::count);
    world.runFor(ofMillis(500));

    assertThat(passedOn).isLessThan(saved / 10);
    assertThat(entriesSentAtHome / 2).isBetween(saved * 9 / 10, saved * 11 / 10);
    stopAndCompareCopies(3);
  }

  @Test
  void aGrantsQuestionGoesStraightToEachStandbysPrimary() {
    List<String> ids = freeObjects();
    world.network().watch(this::count);

    world.await(Async.each(ids, id -> game.activate("escrow", id, Claim.FAIL)));

    assertThat(questions).isEqualTo(2 * ids.size());
    assertThat(questionsPassedOn).isLessThan(ids.size() / 4);
  }

  @Test
  void aGrantIsToldThoughTheStandbysPrimariesCannotBeReachedDirectly() {
    List<String> ids = freeObjects();
    world.network().cut(group.hosts("a"), List.of(group.host("b/h2"), group.host("c/h2")));

    Async<?> grants = Async.each(ids, id -> game.activate("escrow", id, Claim.FAIL));
    world.runFor(ofSeconds(1));

    assertThat(grants.succeeded()).isTrue();
    group.check();
  }

  private List<String> freeObjects() {
    return world.await(
        Async.each(
            Collections.nCopies(40, "escrow"),
            name -> game.mint(name).then(held -> game.release(held).map(_ -> held.id()))));
  }

  @Test
  void primariesThatTheHomeCannotReachAreReachedThroughOthers() {
    world.network().cut(group.hosts("a"), List.of(group.host("b/h2"), group.host("c/h2")));
    world.runFor(ofSeconds(1));
    saved = 0;
    world.runFor(ofMillis(500));

    assertThat(saved).isGreaterThan(6 * OWNERS);
    stopAndCompareCopies(30);
  }

  private void stopAndCompareCopies(int seconds) {
    saving = false;
    world.runFor(ofSeconds(seconds));
    Map<String, Head> atHome = storedHeads("a", Key.Kind.HOME);
    assertThat(atHome.values())
        .hasSize(OWNERS)
        .noneMatch(head -> head.getUnconfirmed() || head.getMissed());
    for (String standby : List.of("b", "c")) {
      assertThat(storedHeads(standby, Key.Kind.COPY))
          .hasSize(OWNERS)
          .allSatisfy(
              (id, copy) -> assertThat(copy.getVersion()).isEqualTo(atHome.get(id).getVersion()));
    }
    assertThat(refused).isZero();
    group.check();
  }

  private Map<String, Head> storedHeads(String cluster, Key.Kind kind) {
    var heads = new TreeMap<String, Head>();
    for (var host : group.hosts(cluster)) {
      for (var primary : host.get().loop().shards().primaries()) {
        for (var key : primary.scan().next(1_000)) {
          if (Key.parse(key).kind() == kind) {
            heads.put(
                Key.parse(key).id(),
                ServedShard.parse(primary.head(key), Head.getDefaultInstance()));
          }
        }
      }
    }
    return heads;
  }

  private void count(SimNetwork.Flight flight) {
    if (flight.body() instanceof ClusterRequest request && request.hasCheckOpen()) {
      questions += request.getForwarded() ? 0 : 1;
      questionsPassedOn += request.getForwarded() ? 1 : 0;
    }
    if (flight.body() instanceof ClusterRequest request && request.getForwarded()) {
      passedOn++;
    }
    if (flight.body() instanceof ShardBatch batch && group.hosts("a").contains(flight.from())) {
      batch.getRunsList().forEach(run -> entriesSentAtHome += run.getEntriesCount());
    }
  }

  private void keepSaving(Holding held) {
    if (saving) {
      world.after(ofMillis(world.random().nextInt(40)), () -> save(held));
    }
  }

  private void save(Holding held) {
    game.write(held, "at " + world.nowNanos())
        .whenDone(
            _ -> {
              saved++;
              keepSaving(held);
            },
            _ -> refused++);
  }
}
