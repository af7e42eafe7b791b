package io.tenure.sim.shard;

import static io.tenure.sim.shard.ShardCluster.SHARD;
import static io.tenure.sim.shard.ShardCluster.bytes;
import static io.tenure.sim.shard.ShardCluster.placement;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a repair may take from the clients. */
class CopyingUnderLoadTest extends OnSpareHosts {
  private static final String PAGE = "x".repeat(300_000);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPressedSourceOrTargetSlowsTheCopyButDoesNotStopIt(boolean source) {
    fill(SHARD, 60);
    long atEase = nanosToCopy(d, List.of());
    long pressed = nanosToCopy(e, source ? List.of(a, b, d) : List.of(e));

    assertThat(pressed).isBetween(3 * atEase, 15 * atEase);
  }

  @Test
  void aPressedSourceServesTheShardWithFewestCopiesFirst() {
    List<ShardId> safer = IntStream.range(0, 4).mapToObj(n -> new ShardId(2, n)).toList();
    cluster.place(safer.stream().map(id -> placement(id, 3, List.of(a, b, c))).toList());
    cluster.until(() -> safer.stream().allMatch(cluster::settled));
    safer.forEach(id -> fill(id, 20));
    cluster.place(List.of(placement(SHARD, 1, List.of(c))));
    cluster.settle();
    fill(SHARD, 20);
    var served = new ArrayList<String>();
    cluster
        .world
        .network()
        .drop(
            flight -> {
              if (flight.body() instanceof CopyPage && flight.from().name().equals(c)) {
                served.add(flight.to().name());
              }
              // Leaves them no other source.
              return flight.body() instanceof CopyRequest && !flight.to().name().equals(c);
            });

    cluster.place(safer.stream().map(id -> placement(id, 3, List.of(a, b, d))).toList());
    cluster.until(() -> served.contains(d));
    cluster.place(c, e);
    pressUntilComplete(List.of(c), e);

    List<String> meanwhile = served.subList(served.indexOf(e), served.lastIndexOf(e));
    assertThat(meanwhile).filteredOn(d::equals).hasSizeLessThan(10);
    assertThat(served.subList(served.lastIndexOf(e), served.size())).contains(d);
  }

  @Test
  void aSubstituteIsSentEachBodyOnceAndCanServeIt() {
    cluster.save("k", "a sword");
    cluster.copying = false;
    cluster.place(a, b, d);
    var sent = new ArrayList<ShardEntry>();
    cluster
        .world
        .network()
        .drop(
            flight -> {
              if (flight.body() instanceof ShardBatch batch && flight.to().name().equals(d)) {
                batch.getRunsList().forEach(run -> sent.addAll(run.getEntriesList()));
              }
              return false;
            });

    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("granted"))));
    cluster.world.await(cluster.primary().commit(new Change.Amend(bytes("k"), bytes("released"))));
    cluster.world.runFor(Duration.ofSeconds(2));

    assertThat(sent)
        .filteredOn(entry -> entry.getPosition() > 1)
        .extracting(ShardEntry::getKind)
        .containsExactly(ShardEntry.Kind.PUT, ShardEntry.Kind.HEAD);
    assertThat(cluster.onDisk(d, "k")).isEqualTo("a sword");
  }

  private void fill(ShardId shard, int pages) {
    for (int n = 0; n < pages; n++) {
      cluster.world.await(
          Objects.requireNonNull(cluster.primary(shard))
              .commit(new Change.Save(bytes("key" + n), bytes("head"), bytes(PAGE))));
    }
  }

  /** From the first page to the last. */
  private long nanosToCopy(String target, List<String> pressed) {
    var times = new ArrayList<Long>();
    cluster
        .world
        .network()
        .drop(flight -> flight.body() instanceof CopyPage && !times.add(cluster.world.nowNanos()));
    cluster.place(List.of(placement(SHARD, 3, List.of(a, b, target))));
    pressUntilComplete(pressed, target);
    cluster.settle();
    return times.getLast() - times.getFirst();
  }

  private void pressUntilComplete(List<String> pressed, String target) {
    cluster.until(
        () -> {
          pressed.forEach(name -> Overload.turnAClaimAway(cluster.host(name).work));
          return cluster.state(SHARD).getCompleteList().contains(target);
        });
  }
}
