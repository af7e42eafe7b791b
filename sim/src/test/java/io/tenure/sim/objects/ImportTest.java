package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.record.Key;
import io.tenure.core.record.Scanned;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Names that are decided many at a time, each by a ballot of its own. */
class ImportTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");
  private final List<String> ids = Imports.ids(500);

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void anImportNeedsNoCallForAnyOneObjectEvenWithAKeeperDarkOrWhenRepeated() {
    stage.darken("e");
    var alone = new ArrayList<ClusterRequest>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && !request.hasParcel()) {
                alone.add(request);
              }
            });

    assertThat(stage.await(load("a"))).containsOnly(RestoreOutcome.RESTORE_CREATED);
    stage.run(1);
    assertThat(stage.await(load("a"))).containsOnly(RestoreOutcome.RESTORE_IDENTICAL);

    assertThat(alone).isEmpty();
    assertThat(stage.get("b", "inventory", ids.getLast())).endsWith("from a");
    assertThat(stage.world.probe("directory_classic_ballot")).isZero();
  }

  @Test
  void aKeeperThatVotesLateStillLearnsTheDecisions() {
    stage.group.hosts("e").forEach(host -> host.disk().latency(Duration.ofMillis(60)));
    stage.await(load("a"));
    stage.run(3);

    var entries = new ArrayList<DirectoryEntry>();
    for (int index = 0; index < 2; index++) {
      var shard = new Forgetting(stage).primary("e", new ShardId(ShardId.DIRECTORY, index));
      shard.scan().fronts(1_000).stream()
          .map(Scanned::of)
          .filter(record -> record.key().kind() == Key.Kind.DIRECTORY)
          .forEach(record -> entries.add(record.head(DirectoryEntry.getDefaultInstance())));
    }
    assertThat(entries).hasSameSizeAs(ids).allMatch(DirectoryEntry::getDecided);
  }

  @Test
  void rivalImportsCreateEachNameOnce() {
    Async<List<RestoreOutcome>> atA = stage.group.persist(() -> load("a"));
    Async<List<RestoreOutcome>> atB = stage.group.persist(() -> load("b"));
    stage.await(atA);
    stage.await(atB);

    var created = new ArrayList<>(homeRecords("a"));
    created.addAll(homeRecords("b"));
    assertThat(created).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void votesOfABareMajorityDecideNothing() {
    var cut =
        stage.drop(
            ClusterRequest.KindCase.DIRECTORY,
            (from, to) -> from.equals("a") && to.compareTo("c") > 0);
    var classic =
        stage
            .world
            .network()
            .drop(
                flight -> flight.body() instanceof ClusterRequest request && !request.hasParcel());

    assertThat(stage.refusal(load("a"))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(homeRecords("a")).isEmpty();
    cut.heal();
    classic.heal();
  }

  @Test
  void aBatchMayPartlyLoseAndNeverOverwrites() {
    stage.put("a", "inventory", ids.get(0), "here");
    stage.put("b", "inventory", ids.get(1), "elsewhere");
    var twice = new ArrayList<>(ids);
    twice.add(ids.getLast());

    List<RestoreOutcome> outcomes =
        stage.await(Imports.load(stage.group.node("a"), "inventory", twice));

    assertThat(outcomes.subList(0, 2)).containsOnly(RestoreOutcome.RESTORE_KEPT);
    assertThat(outcomes.subList(2, ids.size())).containsOnly(RestoreOutcome.RESTORE_CREATED);
    assertThat(outcomes.getLast()).isEqualTo(RestoreOutcome.RESTORE_IDENTICAL);
    assertThat(stage.get("c", "inventory", ids.get(0))).isEqualTo("here");
    assertThat(stage.get("c", "inventory", ids.get(1))).isEqualTo("elsewhere");
  }

  private Async<List<RestoreOutcome>> load(String cluster) {
    return Imports.load(stage.group.node(cluster), "inventory", ids, " from " + cluster);
  }

  private List<String> homeRecords(String cluster) {
    return stage.records(cluster).stream()
        .filter(key -> key.kind() == Key.Kind.HOME)
        .map(Key::id)
        .toList();
  }
}
