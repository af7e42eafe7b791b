package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.catalog.Importer;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Envelope;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An object that took posts dated ahead is deleted. The next of its name takes none of them again.
 */
class InheritedPostKeysTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);
  private final long past = stage.world.wallMillis();
  private final long ahead = past + Duration.ofMinutes(4).toMillis();

  InheritedPostKeysTest() {
    stage.put("a", CLUSTER, "bob", "first");
    assertThat(post("past", past)).isEqualTo("new");
    assertThat(post("ahead", ahead)).isEqualTo("new");
  }

  @Test
  void whereverAndHoweverOftenItIsMadeAgain() {
    remake("a", "b");
    remake("b", "b");
    long ordered = stage.world.wallMillis();
    stage.get("c", CLUSTER, "bob");
    assertThat(post("honest", ordered)).isEqualTo("new");
    assertThat(post("ahead", ahead)).isEqualTo("repeat");
    remake("c", "a");

    assertThat(post("past", past)).isEqualTo("TOO_OLD");
    assertThat(post("honest", ordered)).isEqualTo("TOO_OLD");
    assertThat(post("ahead", ahead)).isEqualTo("repeat");
    assertThat(post("later", stage.world.wallMillis())).isEqualTo("new");
    assertThat(story.inbox("a", stage.hold("a", CLUSTER, "bob"))).containsExactly("later");
  }

  @Test
  void norAtAnHeir() {
    remake("a", "b");
    stage.darken("b");
    stage.retire("a", "b", "a");

    assertThat(post("honest", stage.world.wallMillis())).isEqualTo("new");
    assertThat(post("ahead", ahead)).isEqualTo("repeat");
  }

  @Test
  void norThoseThatItsTombstoneHadNoRoomFor() {
    IntStream.rangeClosed(1, 64).forEach(n -> post("k" + n, ahead + n));
    remake("a", "a");

    assertThat(post("ahead", ahead)).isEqualTo("TOO_OLD");
    assertThat(post("k1", ahead + 1)).isEqualTo("repeat");
  }

  @Test
  void norAfterAnErasureWhichLeavesNoKey() {
    Hold hold = stage.holdPastTheLibrary("a", CLUSTER, "bob");
    var erasure = hold.toBuilder().setErase(true).setDiscard(true);
    assertThat(stage.raw("a", Request.newBuilder().setDelete(erasure)).hasFailure()).isFalse();
    stage.put("b", CLUSTER, "bob", "next");

    assertThat(post("ahead", ahead)).isEqualTo("TOO_OLD");
  }

  @Test
  void norThoseThatAnImportHasFencedSince() {
    remake("a", "a");
    var fence = Envelope.newBuilder().setPostsAfterMs(ahead - 1).build();
    var line = new Importer.Line("bob", new Wrapped(fence, ByteString.EMPTY), 0, null);
    var importer = stage.group.node("a").objects().importer();
    stage.await(importer.loadDeleted(CLUSTER, List.of(line)).then(Async::all));

    assertThat(post("taken elsewhere", ahead - 1)).isEqualTo("TOO_OLD");
  }

  private void remake(String deletedIn, String madeIn) {
    Holding bob = stage.hold(deletedIn, CLUSTER, "bob");
    stage.await(stage.client(deletedIn).deleteWithLetters(bob));
    stage.put(madeIn, CLUSTER, "bob", "next");
  }

  private String post(String key, long issuedAtMs) {
    return story.post("a", CLUSTER, "bob", key, issuedAtMs);
  }
}
