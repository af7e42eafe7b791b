package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clusters give up damaged records amid unfinished moves, copies and handovers, which no seeded run
 * does. Every other object must come through with its last save.
 */
class RandomRuinsTest {
  static LongStream seeds() {
    long first = Long.getLong("ruins.seed", 1);
    return LongStream.range(first, first + Long.getLong("ruins.seeds", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void onlyAnObjectWhoseRecordWasDamagedIsLost(long seed) {
    new Story(seed).tell();
  }

  /** An object, with the answers that a claim of it may get. */
  private record Tracked(String className, String id, Set<String> allowed) {}

  private static final class Story {
    private final List<String> joined = new ArrayList<>(List.of("a", "b", "c", "d"));
    private final Map<String, Tracked> objects = new LinkedHashMap<>();
    private final Set<String> mayBeLost = new HashSet<>();
    private final List<SimNetwork.Fault> faults = new ArrayList<>();
    private final Stage stage;
    private final Forgetting forgetting;
    private final Random random;
    private int saves;

    Story(long seed) {
      stage = new Stage(new World(seed), 3, List.copyOf(joined));
      forgetting = new Forgetting(stage);
      random = new Random(stage.world.random().nextLong());
    }

    void tell() {
      for (int n = 0; n < 10; n++) {
        create("inventory", n % 2 == 0 ? "player" + n : "");
        create("escrow", n % 2 == 0 ? "trade" + n : "");
      }
      int departure = random.nextInt(4);
      for (int round = 0; round < 4; round++) {
        leaveWorkUnfinished();
        for (int n = 0; n < 8; n++) {
          save(any(List.copyOf(objects.values())));
        }
        breakMovesOff();
        if (round == departure) {
          loseACluster();
        }
        giveUpARecord();
      }
      faults.forEach(SimNetwork.Fault::heal);
      stage.run(Forgetting.OWNERS_STOP_SECONDS);
      GoneKeepersTest.assertHandedOver(stage, joined.getFirst());

      for (Tracked object : objects.values()) {
        if (mayBeLost.contains(object.id)) {
          object.allowed.add("LOST");
        }
        assertThat(stage.shown(any(joined), object.className, object.id))
            .as(object.id)
            .isIn(object.allowed);
      }
      stage.group.check();
    }

    /** Mints it if it has no name. */
    private void create(String className, String name) {
      SimClient client = stage.client(any(joined));
      Holding held =
          stage.await(
              name.isEmpty()
                  ? client.mint(className, ByteString.EMPTY)
                  : client.activate(className, name, Claim.FAIL.orCreate()));
      stage.await(client.write(held, "first"));
      stage.await(client.release(held));
      objects.put(held.id(), new Tracked(className, held.id(), new HashSet<>(Set.of("first"))));
    }

    private void leaveWorkUnfinished() {
      faults.forEach(SimNetwork.Fault::heal);
      faults.clear();
      String deaf = any(joined);
      faults.add(stage.drop(ClusterRequest.KindCase.COPY, (_, to) -> to.equals(deaf)));
      faults.add(stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (_, _) -> true));
      if (random.nextBoolean()) {
        faults.add(stage.drop(ClusterRequest.KindCase.RECEIVED, (_, _) -> true));
      }
      if (random.nextInt(4) > 0) {
        faults.add(forgetting.stallSweeps());
      }
    }

    private void save(Tracked object) {
      SimClient client = stage.client(any(joined));
      boolean deletes = random.nextInt(8) == 0;
      String outcome = deletes ? "NOT_FOUND" : "save " + ++saves;
      try {
        Holding held = stage.await(client.activate(object.className, object.id, Claim.FAIL));
        object.allowed.add(outcome);
        Async<?> change = deletes ? client.delete(held) : client.write(held, outcome);
        stage.await(change);
        object.allowed.retainAll(Set.of(outcome));
        if (!deletes) {
          stage.await(client.release(held));
        }
      } catch (Refusal expected) {
        // The object may be lost, deleted or out of reach. The end of the story shows which.
      }
    }

    private void breakMovesOff() {
      String cluster = any(joined);
      SimNetwork.Fault unanswered =
          stage
              .world
              .network()
              .drop(
                  flight ->
                      flight.to().cluster().equals(cluster)
                          && flight.body() instanceof ClusterAnswer answer
                          && !answer.getBody().isEmpty());
      for (int n = 0; n < 5; n++) {
        Tracked object = any(List.copyOf(objects.values()));
        stage.client(cluster).activate(object.className, object.id, Claim.FAIL);
      }
      stage.run(1);
      stage.killClient(cluster);
      stage.run(20);
      unanswered.heal();
    }

    private void loseACluster() {
      String leaving = joined.remove(random.nextInt(joined.size()));
      String heir = any(joined);
      if (random.nextBoolean()) {
        stage.retire(heir, leaving, heir);
        return;
      }
      faults.add(forgetting.stallSweeps());
      stage.darken(leaving);
      stage.retire(heir, leaving, heir);
      giveUpARecord();
      faults.forEach(SimNetwork.Fault::heal);
      stage.run(Forgetting.OWNERS_STOP_SECONDS);
      stage.abandon(heir, leaving);
      objects.values().stream()
          .filter(each -> each.className.equals("inventory"))
          .forEach(each -> mayBeLost.add(each.id));
    }

    private void giveUpARecord() {
      String cluster = any(joined);
      Key key =
          any(
              stage.records(cluster).stream()
                  .filter(each -> objects.containsKey(each.id()))
                  .toList());
      stage.group.hosts(cluster).forEach(host -> host.disk().corrupt(key.bytes()));
      // One minted id may be the beginning of another.
      objects.keySet().stream().filter(id -> id.startsWith(key.id())).forEach(mayBeLost::add);
      stage.run(90);
      // The record may have been replaced or cleared up meanwhile.
      if (stage.group.node(cluster).shards().map().states().stream()
          .anyMatch(shard -> shard.getRuinedCount() > 0)) {
        forgetting.giveUpRuins(cluster);
        stage.client(cluster);
        stage.killClient(cluster);
        stage.run(30);
      }
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
