package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.FeedEntry;
import io.tenure.sim.group.Chronicler;
import io.tenure.sim.group.SimGroup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a feed tells its archiver, so that readers need no clock. */
class FeedPositionsTest {
  private final Stage stage = Stage.of("a", "b");
  private final Chronicler chronicler;

  FeedPositionsTest() {
    stage.group.change(
        "a", new ConfigChange.ApplyClasses(List.of(SimGroup.INVENTORY.withHistory())));
    stage.run(5);
    chronicler = new Chronicler(stage.group, RACK);
    stage.run(4);
  }

  @Test
  void onlyTheFirstChangeAfterAMoveNamesThePositionBeforeIt() {
    stage.put("a", RACK, "ann", "1");
    stage.put("b", RACK, "ann", "2");
    stage.put("b", RACK, "ann", "3");
    stage.run(5);

    assertThat(entryOf("1").hasPrevious()).isFalse();
    assertThat(entryOf("2").getPrevious()).isEqualTo(entryOf("1").getPosition());
    assertThat(entryOf("3").hasPrevious()).isFalse();
  }

  @Test
  void anArchiveClaimsNoTimeThatAClockHasTakenBack() {
    stepClocks(Duration.ofHours(1));
    stepClocks(Duration.ofHours(-1));

    long nowMs = stage.world.wallMillis();
    assertThat(chronicler.vouchesFor("a", nowMs - 4000, nowMs - 4000)).isTrue();
    assertThat(chronicler.vouchesFor("a", nowMs, nowMs + 60_000)).isFalse();
  }

  private void stepClocks(Duration step) {
    stage.group.hosts("a").forEach(host -> host.stepWallClock(step));
    stage.run(5);
  }

  private FeedEntry entryOf(String state) {
    return chronicler.changes().stream()
        .filter(change -> change.getState().toStringUtf8().equals(state))
        .findFirst()
        .orElseThrow()
        .getStamp()
        .getEntry();
  }
}
