package io.tenure.core.config.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.Configuration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SummariesTest {
  private final Globe globe = new Globe("abc");

  @Test
  void changesOfLongRulesLeaveTheConfigurationLittleLargerThanItsRules() {
    for (int change = 0; change < 40; change++) {
      String stem = "host != " + change + "x".repeat(4_000);
      List<String> rules = IntStream.range(0, 31).mapToObj(n -> stem + n).toList();
      globe.apply(
          new ConfigChange.ApplyClasses(List.of(new ClassSpec("inventory", 3, false, rules))));
    }
    assertThat(globe.now.getSerializedSize()).isLessThan(200 << 10);
    assertThat(globe.now.getHistoryList().getLast().getSummary())
        .startsWith("change class inventory (drop 'host != 38x")
        .endsWith("...");
  }

  @Test
  void theNextChangeShortensWhatAnOlderReleaseWrote() {
    Configuration.Builder old = globe.now.toBuilder();
    old.getHistoryBuilder(0).setSummary("🙂".repeat(100_000));
    globe.now = old.build();
    globe.touch();
    assertThat(globe.now.getHistory(0).getSummary()).isEqualTo("🙂".repeat(997) + "...");
  }
}
