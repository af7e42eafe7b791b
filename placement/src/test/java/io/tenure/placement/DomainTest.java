package io.tenure.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DomainTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          disk = ssd                                           | rack
          at most 1 per zone                                   | rack zone
          at most 1 per host                                   | rack
          at most 2 where zone = a                             | rack zone
          at least 1 where disk = ssd                          | rack
          at least 1 where zone = a; at least 1 where zone = b | rack zone
          at least 1 where zone = a; at least 1 where disk = b | rack
          """)
  void aTagIsAFailureDomainOnlyIfReplicasAreSharedOutByIt(String rules, String tags) {
    Policy policy = Policy.parse(3, List.of(rules.split("; ", -1)));
    assertThat(Domain.usedBy(List.of(policy)))
        .extracting(Domain::tag)
        .containsExactly(tags.split(" ", -1));
  }
}
