package io.tenure.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.record.Doubt;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Rebuild;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** An heir finds the object at generation 8, and other seats have records of generation 9. */
class VerificationTest {
  private static final int HERE = 1;
  private static final Rebuild SOUND = Rebuild.getDefaultInstance();

  @Test
  void pointersThatLeadToItDoNotOutdateIt() {
    assertThat(generation(SOUND, pointerTo(HERE), pointerTo(HERE))).isEqualTo(9);
  }

  @Test
  void anySignThatItLeftDoes() {
    assertThat(generation(SOUND, pointerTo(HERE), pointerTo(3))).isEqualTo(8);
    assertThat(generation(SOUND, pointerTo(HERE).setCarrying(Head.Kind.HELD))).isEqualTo(8);
  }

  @Test
  void aCopyThatWasKeptAsOlderMayHaveMissedItsReturn() {
    assertThat(generation(Rebuild.newBuilder().setTrustedIn(5).build(), pointerTo(HERE)))
        .isEqualTo(8);
  }

  private static Head.Builder pointerTo(int seat) {
    return Head.newBuilder().setKind(Head.Kind.MOVED).setGeneration(9).setMovedTo(seat);
  }

  private static long generation(Rebuild rebuild, Head.Builder... elsewhere) {
    Head candidate = Head.newBuilder().setKind(Head.Kind.HELD).setGeneration(8).build();
    List<Survey.Sighting> others =
        Stream.of(elsewhere)
            .map(
                head ->
                    new Survey.Sighting(2, ClusterAnswer.newBuilder().setHead(head).build(), null))
            .toList();
    return Verification.asPointedTo(
            HERE, new Doubt(candidate, List.of(rebuild)), new Survey.Sightings(others))
        .getGeneration();
  }
}
