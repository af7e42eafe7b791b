package io.tenure.core.move;

import static io.tenure.core.config.change.Loss.LATEST_CHANGES;
import static io.tenure.core.config.change.Loss.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.Loss;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Head;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An heir finds the object at generation 8, and other seats have records of generation 9. */
class VerificationTest {
  private static final int HERE = 1;
  private static final int SECOND = 2;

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
  void aCopyThatWasKeptAsOlderStandsForTheReturnThatItMissed() {
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 9))).isEqualTo(9);
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 11), unmarked(SECOND, 10))).isEqualTo(11);
  }

  @Test
  void aCopyThatWasKeptAsOlderIsOutdatedByACarriedStateOrATrailThatLeadsAway() {
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 10).setCarrying(Head.Kind.HELD)))
        .isEqualTo(8);
    assertThat(generation(LATEST_CHANGES, unmarked(HERE, 10), unmarked(4, 12))).isEqualTo(8);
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

  /** The unconfirmed candidate is held at generation 9, and the other record is at another seat. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # kind  | generation | carried to | verified | candidate was created | gives way
          HELD    | 9          | 0          | true     | false                 | true
          DELETED | 7          | 0          | true     | true                  | true
          HELD    | 9          | 0          | false    | false                 | true
          HELD    | 8          | 0          | false    | false                 | false
          MOVED   | 9          | 3          | true     | false                 | true
          MOVED   | 8          | 3          | true     | true                  | true
          MOVED   | 8          | 3          | true     | false                 | false
          MOVED   | 9          | 3          | false    | false                 | false
          MOVED   | 9          | 1          | true     | false                 | false
          """)
  void anUnconfirmedCandidateGivesWayToAnObjectThatHasGoneOn(
      Head.Kind kind,
      long generation,
      int to,
      boolean verified,
      boolean created,
      boolean givesWay) {
    var candidate = Head.newBuilder().setKind(Head.Kind.HELD).setGeneration(9).setCreated(created);
    var other = Head.newBuilder().setKind(kind).setGeneration(generation).setMovedTo(to);
    other.setCarrying(to == 0 ? Head.Kind.NONE : Head.Kind.HELD);
    var answer = ClusterAnswer.newBuilder().setHead(other).setVersion(verified ? 5 : 0).build();
    var others = new Survey.Sightings(List.of(new Survey.Sighting(SECOND, answer, null)));

    assertThat(Verification.rival(HERE, candidate.build(), others).isPresent()).isEqualTo(givesWay);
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
    return Verification.asPointedTo(HERE, loss, candidate, new Survey.Sightings(others))
        .getGeneration();
  }
}
