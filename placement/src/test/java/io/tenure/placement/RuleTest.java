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
                  "cluster",
                  "use",
                  "disk",
                  "ssd",
                  "cores",
                  "16",
                  "ram",
                  "64GiB",
                  "os",
                  "1.10",
                  "row",
                  "north 2",
                  "ip",
                  "10.0.1.7",
                  "Room",
                  " \"B\u00a0 07\"",
                  "slot",
                  "07",
                  "v6",
                  "fd00:0:0::1"))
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
          disk != SSD               | false
          DISK != “ssd”             | false
          disk != ss                | true
          room = "b 07"             | true
          slot != 7                 | false
          ram != "64 gib"           | false
          ram > 32gb                | true
          host != USE/H17           | false
          host != h1*               | false
          host != h*1*7             | false
          host != h17*7             | true
          host != use/*             | false
          host != u*                | true
          ip != 10.0.1.0/24         | false
          ip != 10.0.1.200/24       | false
          ip != 10.0.0.0/24         | true
          ip != 10.0.0.0/255.255.0.0 | false
          ip != 10.0.1.*            | false
          ip != 10.*                | false
          ip != 10.0.2.*            | true
          ip != 10.0.1.1-9          | false
          ip != 010.000.001.007     | false
          ip != 10.0.1.70           | true
          ip != db-*.example.com    | true
          v6 != [FD00::1]           | false
          v6 != fd00::/8            | false
          v6 != 10.0.0.0/8          | true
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
          freedisk != 1GiB             | 13 | compare it with > or <
          at most 1 per freedisk       | 15 | not a place
          disk != " "                  |  9 | an empty value
          ip != 10.0.1                 |  7 | a subnet such as
          ip != 10.0.1.x               |  7 | a subnet such as
          ip != 10.0.1.256             |  7 | a subnet such as
          ip != 10.0.1.300-            |  7 | a subnet such as
          ip != 10.0.1.0/33            |  7 | a subnet such as
          ip != 10.0.1.7:7400          |  7 | without its port
          ip != db1:7400               |  7 | without its port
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
  void aRefusalNamesASpaceThatIsNotPlain() {
    assertThatThrownBy(() -> Rule.parse("at most\u00a01 per rack"))
        .hasMessageContaining("no-break space (U+00A0)");
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.1.300-",
    "0b1111111111111111__..127.",
    "f-a:f-a:fe80:*:1%eth0/ff00:1:ffff:0b1111111111111111::",
    "1-9:_:*:1.2-3.4.5/ff00:ff::"
  })
  void whatOnlyLooksLikeAnAddressIsPlainText(String value) {
    assertThat(Policy.parse(1, List.of("ip != " + value)).excluding(H17)).isNull();
    assertThat(H17.has("rack", value)).isFalse();
    assertThat(Meaning.of(value)).isEqualTo(value);
  }

  @Test
  void aRuleIsShownOnOneLine() {
    assertThat(Rule.parse("rack =\r\nr1")).hasToString("rack = r1");
  }

  @Test
  void aMistakeThatWasOnceAcceptedStillOpens() {
    Policy stored = Policy.parse(1, List.of("ip != 10.0.1.x", "freedisk != 1GiB", "disk != ''"));

    assertThat(stored.excluding(H17)).isNull();
  }

  @Test
  void spellingsOfOneRackAreOneRack() {
    List<Site> layout =
        List.of(
            Site.of("a", Map.of("rack", "r1")),
            Site.of("A", Map.of("rack", "R1")),
            Site.of("c", Map.of("Rack", "r1 ")));

    assertThat(Rule.parse("at most 1 per rack").breaches(layout, 3)).isEqualTo(2);
    assertThat(Rule.parse("at most 1 per host").breaches(layout, 3)).isZero();
  }

  @Test
  void whatNoClusterHasIsRemarkedOnWithTheNearest() {
    Policy policy = Policy.parse(1, List.of("host not in (h44, h4, h17)", "dsik != hdd"));
    List<Site> elsewhere = List.of(Site.of("h4", Map.of()));

    assertThat(
            Stray.everywhere(
                List.of(Stray.among(policy, List.of(H17)), Stray.among(policy, elsewhere))))
        .map(Stray::toString)
        .containsExactly(
            "'host not in (h44, h4, h17)': no host has host = h44; the nearest is h4",
            "'dsik != hdd': no host has the tag dsik; the nearest is disk",
            "'dsik != hdd': no host has dsik = hdd");
  }

  @Test
  void aHostThatARuleCannotJudgeIsRemarkedOn() {
    Policy policy = Policy.parse(1, List.of("at most 0 where ram < 8", "ip != 10.0.0.0/8"));

    assertThat(Stray.unjudged(policy, List.of(H17, Site.of("h2", Map.of("ip", "db2.lan")))))
        .containsExactly(
            "'at most 0 where ram < 8': on h17 ram is 64GiB, which cannot be compared with that",
            "'ip != 10.0.0.0/8': on h2 ip is db2.lan, which cannot be compared with that");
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
