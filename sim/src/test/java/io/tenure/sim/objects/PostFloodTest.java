package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One poster's keys make no other's new post too old. */
class PostFloodTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);
  private final Holding bob = story.holding("a", RACK, "bob", "");
  private final long ahead = stage.world.wallMillis() + Duration.ofMinutes(4).toMillis();
  private int keys;

  @Test
  void ifTheyAreDatedAhead() {
    long earlier = stage.world.wallMillis() - Duration.ofMinutes(8).toMillis();
    assertThat(post("first", earlier)).isEqualTo("new");
    List<String> answers = flood(2304, ahead);

    assertThat(post("honest", stage.world.wallMillis() - 100)).isEqualTo("new");
    assertThat(post("first", earlier)).isEqualTo("repeat");
    assertThat(answers)
        .containsOnly("new", "UNKNOWN, as dated ahead")
        .filteredOn("new"::equals)
        .hasSize(2048);
  }

  @Test
  void orComeFast() {
    long ordered = stage.world.wallMillis() - 100;
    List<String> answers = flood(2304, ordered + 1);
    assertThat(post("honest", ordered)).isEqualTo("new");

    answers.addAll(flood(2048, stage.world.wallMillis()));
    assertThat(answers).hasSize(4352).containsOnly("new");
    stage.run(15);
    assertThat(post("later", stage.world.wallMillis())).isEqualTo("new");
    assertThat(post("honest", ordered)).isEqualTo("TOO_OLD");
  }

  @Test
  void aSteadyStreamIsTakenWhole() {
    long began = stage.world.wallMillis();
    for (int round = 0; round < 20; round++) {
      assertThat(flood(256, stage.world.wallMillis())).containsOnly("new");
    }

    assertThat(stage.world.wallMillis() - began).isLessThan(15_000);
    assertThat(post("k0", began)).isEqualTo("TOO_OLD");
  }

  /** The limit: the receiver cannot tell these two apart, so it takes neither. */
  @Test
  void aPostThatOver4096HaveOvertakenIsTooOldWhetherOrNotItWasDelivered() {
    long ordered = stage.world.wallMillis() - 100;
    assertThat(post("delivered", ordered)).isEqualTo("new");
    flood(4352, ordered + 1);

    assertThat(post("delivered", ordered)).isEqualTo("TOO_OLD");
    assertThat(post("delayed", ordered)).isEqualTo("TOO_OLD");
    assertThat(post("delayed", stage.world.wallMillis())).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "limits-have-other-codes: programs of 0.4.0 rely on FULL",
      withExceptions = AssertionError.class)
  void oneLetterTooManyIsOverloaded() {
    long now = stage.world.wallMillis();
    for (int sent = 0; sent < Limits.INBOX_LETTERS; sent += 256) {
      sendMany(now);
    }

    // One attempt, since the library would repeat that code and then say UNKNOWN.
    var post =
        Post.newBuilder().setTo(Requests.name(RACK, "bob")).setKey("last").setIssuedAtMs(now);
    assertThat(describe(stage.raw("a", Request.newBuilder().setPost(post)).getFailure()))
        .isEqualTo("OVERLOADED");
  }

  @Test
  void orWereTakenByADeletedObjectOfTheName() {
    post("early", ahead);
    stage.await(stage.client("a").deleteWithLetters(bob));
    stage.put("a", RACK, "bob", "new");
    assertThat(post("honest", stage.world.wallMillis())).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(
      value = "tombstone-fences-ahead: a tombstone has room for only 64 keys",
      withExceptions = AssertionError.class)
  void evenIfThatTookAFloodOfThem() {
    flood(256, ahead);
    stage.await(stage.client("a").delete(bob));
    stage.put("a", RACK, "bob", "new");
    assertThat(post("honest", stage.world.wallMillis())).isEqualTo("new");
  }

  private String post(String key, long issuedAtMs) {
    return story.post("a", RACK, "bob", key, issuedAtMs);
  }

  /** The owner consumes them as they come. */
  private List<String> flood(int count, long issuedAtMs) {
    var answers = new ArrayList<String>();
    while (answers.size() < count) {
      answers.addAll(sendMany(issuedAtMs));
      story.consumeAll("a", bob, "");
    }
    return answers;
  }

  private List<String> sendMany(long issuedAtMs) {
    return stage.await(Async.all(Stream.generate(() -> send(issuedAtMs)).limit(256).toList()));
  }

  private Async<String> send(long issuedAtMs) {
    return stage
        .client("a")
        .post(RACK, "bob", "k" + keys++, issuedAtMs, ByteString.EMPTY)
        .map(posted -> posted.getRepeat() ? "repeat" : "new")
        .recover(refusal -> Async.of(describe(refusal.failure())));
  }

  private static String describe(Failure failure) {
    return failure.getCode()
        + (failure.getMessage().contains("2048 keys that are dated ahead")
            ? ", as dated ahead"
            : "");
  }
}
