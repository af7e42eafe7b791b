package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** In what pages, and in what order, a lost host's replicas are made again. */
class RepairPaceTest {
  private static final int KIB = 1 << 10;

  @Test
  void pagesThatComePromptlyGrowToAMegabyte() {
    Rig rig = Rig.of(4, 4, 2, BY_RACK).populate(1_200, 50 * KIB);
    List<Integer> pages = pagesFromNowOn(rig);

    lose(rig, rig.layouts().getFirst().getFirst());
    rig.settle().assertNothingLost();

    assertThat(pages).anyMatch(bytes -> bytes > 900 * KIB).allMatch(bytes -> bytes < 1_100 * KIB);
  }

  @Test
  void underATightThrottleTheyStaySmall() {
    Rig rig = Rig.of(4, 4, 2, BY_RACK).populate(300, 50 * KIB);
    rig.ask(layout -> layout.throttle(512 * KIB));
    List<Integer> pages = pagesFromNowOn(rig);

    lose(rig, rig.layouts().getFirst().getFirst());
    rig.settle().assertNothingLost();

    assertThat(pages).hasSizeGreaterThan(20).allMatch(bytes -> bytes < 320 * KIB);
  }

  @Test
  void aShardWithOneCopyWaitsForNoneThatHasTwo() {
    Rig rig = Rig.of(6, 6, 64, BY_RACK).populate(1_280, 50 * KIB);
    rig.ask(layout -> layout.throttle(64 * KIB));
    lose(rig, "h5");
    rig.world.runFor(ofSeconds(5));
    lose(rig, "h6");
    rig.world.runFor(ofSeconds(15));
    long withOne = count(rig, shard -> shard.getCompleteCount() == 1);
    assertThat(withOne).isGreaterThan(5);
    assertThat(count(rig, shard -> shard.getCompleteCount() == 2)).isGreaterThan(2 * withOne);

    int seconds = 0;
    for (; seconds < 600 && count(rig, shard -> shard.getCompleteCount() == 1) > 0; seconds++) {
      rig.world.runFor(ofSeconds(1));
    }

    // Each needs a megabyte, and four hosts share that. A quarter more allows for uneven shards.
    assertThat((long) seconds).isLessThan(withOne * 1_280 / 4 / 64);
  }

  /** Nobody waits for a host that is drained. */
  private static void lose(Rig rig, String host) {
    rig.host(host).kill();
    rig.ask(layout -> layout.drain(host));
  }

  private static long count(Rig rig, Predicate<ShardState> test) {
    return rig.shards().stream().filter(test).count();
  }

  private static List<Integer> pagesFromNowOn(Rig rig) {
    var sizes = new ArrayList<Integer>();
    rig.world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof CopyPage page && page.getRecordsCount() > 0) {
                sizes.add(page.getSerializedSize());
              }
            });
    return sizes;
  }
}
