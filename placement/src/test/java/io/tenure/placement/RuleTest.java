package io.tenure.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleTest {
  private static final Site H17 =
      Site.of(
              "h17",
              Map.of(
                  "cluster", "use", "disk", "ssd", "cores", "16", "ram", "64GiB", "os", "1.10",
                  "row", "north 2"))
          .withDisk(200L << 30, 1000L << 30)
          .withShards(5);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          host != h17               | false
          host != use/h17           | false
          host != deu/h17           | true
          host in (h1,use/h17)      | true
          freedisk > 200GiB         | false
          freedisk>=200GiB          | true
          freedisk > 200GB          | true
          freedisk >= 20%           | true
          freedisk > 20.5%          | false
          disk in (ssd, nvme)       | true
          disk not in (ssd, nvme)   | false
          cores > 8                 | true
          cores <= 8                | false
          ram = 65536MiB            | true
          ram > 8                   | false
          disk < 8                  | false
          os = 1.1                  | false
          row = "north 2"           | true
          shards <= 5               | true
          shards < 5                | false
          gpu != a                  | true
          gpu not in (a)            | true
          gpu = a                   | false
          gpu in (a)                | false
          gpu < 1                   | false
          at most 1 per gpu         | false
          exactly 0 where disk = ssd | false
          at least 3 where disk = hdd | false
          at least 2 where disk = hdd | true
          """)
  void aHostIsAllowed(String rule, boolean allowed) {
    assertThat(Rule.parse(rule).excludes(H17, 3)).isNotEqualTo(allowed);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                           |  1 | a tag's name
          prefer                       |  7 | a tag's name
          at most one per rack         |  9 | a whole number
          at most 1 rack               | 11 | expected 'per' or 'where'
          at least 1 per rack          | 12 | expected 'where'
          at most 0 per rack           |  9 | allows no replica
          rack == r1                   |  6 | an operator
          rack =                       |  7 | a value
          freedisk > 200               | 12 | a size with its unit
          freedisk > 200gigs           | 12 | a size with its unit
          freedisk > 150%              | 12 | that a disk can have
          cores > many                 |  9 | a number
          disk in ssd                  |  9 | a list of values
          disk in (ssd nvme)           | 14 | or ')'
          disk in ()                   | 10 | a value
          row = "north                 |  7 | unclosed quote
          disk = ssd and rack = r1     | 12 | the end of the rule
          """)
  void aBadRuleIsRefusedAtItsFault(String rule, int column, String problem) {
    assertThatThrownBy(() -> Rule.parse(rule))
        .isInstanceOfSatisfying(
            RuleSyntaxException.class, bad -> assertThat(bad.column()).isEqualTo(column))
        .hasMessageContaining(problem)
        .hasMessageContaining("at most N per TAG");
  }

  @Test
  void aTagThatNoHostHasIsFound() {
    Policy policy = Policy.parse(3, List.of("at most 1 per rakc", "freedisk > 1GiB", "rack != r1"));

    assertThat(policy.withUnknownTag(List.of("rack")))
        .extracting(Rule::tag)
        .containsExactly("rakc");
  }

  @Property(seed = "1", tries = 5000)
  void anyTextIsReadOrRefusedWithAPosition(@ForAll("soup") String text) {
    try {
      assertThat(Rule.parse(text).breaches(List.of(H17), 3)).isNotNegative();
    } catch (RuleSyntaxException bad) {
      assertThat(bad.column()).isBetween(1, text.length() + 1);
    }
  }

  @Provide
  Arbitrary<String> soup() {
    Arbitrary<String> words =
        Arbitraries.of(
            "prefer",
            "at most",
            "at least",
            "exactly",
            "per",
            "where",
            "in",
            "not",
            "(",
            ")",
            ",",
            "=",
            ">",
            "\"",
            "2",
            "99999999999",
            "5%",
            "freedisk",
            "disk");
    return Arbitraries.oneOf(words, words, Arbitraries.strings().ofMaxLength(3))
        .list()
        .ofMaxSize(7)
        .map(parts -> String.join(" ", parts));
  }
}
