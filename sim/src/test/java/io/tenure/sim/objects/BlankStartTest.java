package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.history.FeedCursors;
import io.tenure.core.wire.FeedPages;
import io.tenure.core.wire.FeedPull;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cluster d is added, and the archive has the end of an earlier cluster of that name. */
class BlankStartTest {
  private static final ClassSpec BAG = new ClassSpec("bag", 3, false, List.of());
  private static final FeedPull PULL =
      FeedPull.newBuilder().setClassName("bag").setArchive(1).setParts(1).build();

  private final Stage stage = new Stage(List.of("a"), "d");

  @Test
  void aFeedThatBeginsWithItsShardIsNoGap() {
    apply(BAG.withHistory());
    add();
    stage.put("d", "bag", "ann", "sword");

    assertThat(gapAfterTheEndOf(1, List.of("d", "a", "d"))).isNull();
    assertThat(gapAfterTheEndOf(1, List.of("d", "a"))).as("before it is added").isNull();
  }

  @Test
  void aBlankStartIsAGapIfAStayOfTheClusterMayHaveBeenMissed() {
    apply(BAG.withHistory());
    add();

    assertThat(gapAfterTheEndOf(1, List.of("d", "a", "d", "d"))).isNotNull();
    assertThat(gapAfterTheEndOf(0, List.of("d", "a", "d"))).isNotNull();
  }

  @Test
  void aFeedThatBeginsInAShardWhoseObjectsHaveGoneIsAGap() {
    apply(BAG);
    add();
    var minted = stage.await(stage.client("d").mint("bag", ByteString.EMPTY));
    stage.await(stage.client("d").delete(minted));
    stage.run(100);
    apply(BAG.withHistory());
    stage.run(5);

    assertThat(gapAfterTheEndOf(1, List.of("d", "a", "d"))).isNotNull();
  }

  private void apply(ClassSpec type) {
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(type)));
  }

  private void add() {
    stage.group.change("a", new ConfigChange.Add(List.of("d")));
    stage.run(10);
  }

  private FeedCursors.Gap gapAfterTheEndOf(int endedSeat, List<String> seats) {
    var cursors = new FeedCursors(PULL, 1, 0);
    cursors.noteEndOf(endedSeat);
    int shards = 0;
    for (var host : stage.group.hosts("d")) {
      FeedPages pages = stage.await(host.get().objects().feeds().pull(PULL));
      cursors.accept(host.toString(), pages.toBuilder().clearSeats().addAllSeats(seats).build());
      shards += pages.getPagesCount();
    }
    assertThat(shards).isEqualTo(2);
    return cursors.gap();
  }
}
