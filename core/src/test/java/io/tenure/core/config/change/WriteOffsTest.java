package io.tenure.core.config.change;

import static io.tenure.core.config.change.Globe.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.Seat;
import io.tenure.core.wire.WriteOff;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WriteOffsTest {
  private final Globe globe = new Globe("abc");

  @Test
  void aGiveUpIsRecordedAgainstTheClusterThatAsked() {
    long earlierA = 7;
    globe.apply(
        new ConfigChange.GiveUp("a", earlierA, 2, new TreeMap<>(Map.of(CLUSTER, List.of(0)))));

    assertThat(globe.now.getLosses(0).getClusterId()).isEqualTo(earlierA);
    assertThat(Seats.joined(globe.now)).extracting(Seat::getId).containsExactly(1, 2, 3);
  }

  @Test
  void onlyHashesThatBothHaveLostAreWrittenOff() {
    giveUp('a', 2, 0);
    giveUp('b', 4, 2);
    assertThat(globe.now.getWriteOffsList()).isEmpty();

    giveUp('c', 3, 1);
    List<Integer> holderAndStandbys = List.of(1, 2, 3);
    assertThat(globe.now.getWriteOffsList())
        .extracting(WriteOff::getMembersList)
        .contains(holderAndStandbys);
    assertThat(Casualties.of(globe.now))
        .contains("the trade objects that both a and one of its standbys have lost");
    Gone gone = Gone.in(globe.now);
    assertThat(gone.writesOff(CLUSTER, holderAndStandbys, 0x5000_0000L)).isFalse();
    assertThat(gone.writesOff(CLUSTER, holderAndStandbys, 0x7000_0000L)).isTrue();
    assertThat(gone.writesOff(CLUSTER, holderAndStandbys, 0x9000_0000L)).isFalse();
  }

  @Test
  void lossesFromBeforeTheUpgradeAreWrittenOffByTheFirstChangeAfterIt() {
    globe.now = globe.now.toBuilder().clearGateVersion().build();
    globe.older.add("c");
    giveUp('a', 2, 0);
    giveUp('b', 2, 0);
    assertThat(globe.now.getWriteOffsList()).isEmpty();

    globe.older.clear();
    globe.touch();

    assertThat(globe.now.getWriteOffsList()).isNotEmpty();
    assertThat(globe.now.getEra()).isEqualTo(3);
  }

  @Test
  void anAbandonmentDoesNotCallLostWhatADarkStandbyStillHas() {
    var five = new Globe("abcde");
    five.dark.addAll(List.of("a", "b"));
    five.apply(new ConfigChange.Retire(List.of("a", "b"), true, "e"));
    five.held = Duration.ofHours(2);

    assertThat(Casualties.of(five.apply(new ConfigChange.Abandon("a"))))
        .containsExactly("inventory objects of a (joined at version 1)");
    assertThat(Casualties.of(five.apply(new ConfigChange.Abandon("b"))))
        .contains("trade objects of a (joined at version 1)")
        .doesNotContain("inventory objects of a (joined at version 1)");
  }

  private void giveUp(char cluster, int shards, int index) {
    var lost = new TreeMap<>(Map.of(CLUSTER, List.of(index)));
    globe.apply(new ConfigChange.GiveUp(Character.toString(cluster), cluster, shards, lost));
  }
}
