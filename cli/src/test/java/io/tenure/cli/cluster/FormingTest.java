package io.tenure.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormingTest {
  @ParameterizedTest
  @CsvSource({"3, ,", "102, ,", "103, , 2048", "300, , 3072", "300, 64, 64"})
  void aLargeClusterGetsShardsForAllTheHostsThatItWillHave(
      int hosts, Integer chosen, Integer askedFor) {
    assertThat(Forming.shardsFor(hosts, chosen)).isEqualTo(askedFor);
  }
}
