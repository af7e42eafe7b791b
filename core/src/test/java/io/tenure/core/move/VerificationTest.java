package io.tenure.core.move;

import static io.tenure.core.config.change.Loss.LATEST_CHANGES;
import static io.tenure.core.config.change.Loss.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.Loss;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Head;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** An heir finds the object at generation 8, and other seats have records of generation 9. */
class VerificationTest {
  private static final int HERE = 1;
  private static final int SECOND = 2;
  private static final long RETURNS_BELOW = 100;

  @Test
  void pointersThatLeadToItDoNotOutdateIt() {
    assertThat(generation(NOTHING, pointerTo(HERE), pointerTo(HERE))).isEqualTo(9);
  }

  @Test
  void anySignThatItLeftDoes() {
    assertThat(generation(NOTHING, pointerTo(HERE), pointerTo(3))).isEqualTo(8);
    assertThat(generation(NOTHING, pointerTo(HERE).setCarrying(Head.Kind.HELD))).isEqualTo(8);
    assertThat(generation(NOTHING, pointerTo(HERE), inferred(3, 9))).isEqualTo(8);
    assertThat(generation(NOTHING, pointerTo(HERE), inferred(SECOND, 9))).isEqualTo(8);
  }

  @Test
  void aCopyThatWasKeptAsOlderMayHaveMissedItsReturn() {
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 10))).isEqualTo(8);
    assertThat(generation(LATEST_CHANGES, inferred(HERE, 10), unmarked(HERE, 10))).isEqualTo(8);
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 10).setInferredAt(7))).isEqualTo(8);
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, RETURNS_BELOW - 1))).isEqualTo(8);
  }

  @Test
  void butNotAtAGenerationThatNoReturnCanHaveHad() {
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 9))).isEqualTo(9);
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, RETURNS_BELOW))).isEqualTo(RETURNS_BELOW);
  }

  @Test
  void anUnmarkedPointerMayHaveBeenInferredFromAnother() {
    assertThat(generation(NOTHING, unmarked(HERE, 10), unmarked(SECOND, 9))).isEqualTo(10);
  }

  @Test
  void noInferredPointerShowsAReturn() {
    assertThat(generation(LATEST_CHANGES, inferred(HERE, 9))).isEqualTo(9);
    assertThat(generation(LATEST_CHANGES, inferred(HERE, 10), inferred(SECOND, 9))).isEqualTo(10);
  }

  @Test
  void whereRecordsWereWrittenOffSuchAPointerMayHaveSeenOneOfThem() {
    assertThat(generation(Loss.SHARD, inferred(HERE, 9))).isEqualTo(8);
  }

  private static Head.Builder inferred(int seat, long generation) {
    return unmarked(seat, generation).setInferredAt(generation);
  }

  /** As release 0.3.1 wrote every pointer. */
  private static Head.Builder unmarked(int seat, long generation) {
    return pointerTo(seat).setGeneration(generation);
  }

  private static Head.Builder pointerTo(int seat) {
    return Head.newBuilder().setKind(Head.Kind.MOVED).setGeneration(9).setMovedTo(seat);
  }

  /** The first of the others is at seat {@link #SECOND}. */
  private static long generation(Loss loss, Head.Builder... elsewhere) {
    Head candidate = Head.newBuilder().setKind(Head.Kind.HELD).setGeneration(8).build();
    var others = new ArrayList<Survey.Sighting>();
    for (Head.Builder head : elsewhere) {
      ClusterAnswer answer = ClusterAnswer.newBuilder().setHead(head).build();
      others.add(new Survey.Sighting(SECOND + others.size(), answer, null));
    }
    return Verification.asPointedTo(
            HERE, loss, RETURNS_BELOW, candidate, new Survey.Sightings(others))
        .getGeneration();
  }
}
