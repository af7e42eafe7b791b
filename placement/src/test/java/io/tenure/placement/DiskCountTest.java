package io.tenure.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskCountTest {
  @ParameterizedTest
  @CsvSource({
    "at least 2 where freedisk > 100B, true, false, true",
    "at most 1 where freedisk < 100B, true, false, true",
    "at most 1 where freedisk > 100B, true, true, false",
    "exactly 2 where freedisk > 100B, true, true, true",
    "at least 3 where freedisk > 100B, false, false, true",
    "at most 0 where freedisk < 100B, false, false, true",
    "prefer at least 2 where freedisk > 100B, false, false, false",
    "at least 2 where shards < 100, false, false, false"
  })
  void aStoredCountOfDisksBindsEachHost(
      String rule, boolean counts, boolean excludesRoomy, boolean excludesFull) {
    Policy kept = Policy.parse(3, List.of(rule)).forEachHost();
    Site host = Site.of("h1", Map.of());

    assertThat(Rule.parse(rule).countsDisks(3)).isEqualTo(counts);
    assertThat(kept.excluding(host.withDisk(900, 1000)) != null).isEqualTo(excludesRoomy);
    assertThat(kept.excluding(host.withDisk(10, 1000)) != null).isEqualTo(excludesFull);
  }
}
