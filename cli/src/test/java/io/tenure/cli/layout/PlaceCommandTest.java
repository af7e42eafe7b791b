package io.tenure.cli.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.Main;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

class PlaceCommandTest {
  private static final String HOSTS =
      """
      hosts:
        - {name: a, tags: {rack: 1, freedisk: "20GiB, 10%"}}
        - {name: b, tags: {rack: 1, freedisk: "90GiB, 45%"}}
        - {name: c, tags: {rack: 2, freedisk: 50%}}
        - {name: d}
      replicas: 2
      """;

  @TempDir Path folder;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  static Stream<Named<JsonNode>> cases() throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/placement-cases.jsonl")).stream()
        .map(Json.TOLERANT::readTree)
        .map(example -> Named.of(example.get("name").asString(), example));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void givesTheKnownAnswer(JsonNode example) throws IOException {
    int status = place("in.json", example.get("input").toString(), "--json");

    JsonNode expected = example.get("expect");
    JsonNode answer = Json.TOLERANT.readTree(out.toString());
    assertThat(answer.get("feasible").asBoolean()).isEqualTo(expected.get("feasible").asBoolean());
    assertThat(answer.get("reasons").size()).isPositive();
    assertThat(status).isEqualTo(expected.get("feasible").asBoolean() ? 0 : 1);
    if (status == 0) {
      assertThat(answer.get("relaxed").asBoolean()).isEqualTo(expected.get("relaxed").asBoolean());
      assertThat(expected.get("anyOf").values()).contains(answer.get("placements").get(0));
    }
  }

  @Test
  void explainsEachHost() throws IOException {
    assertThat(place("in.yaml", HOSTS + "rules: [at most 1 per rack, freedisk >= 15%]")).isZero();

    assertThat(out.toString())
        .contains("shard 0: b, c")
        .contains("a has none: ruled out by 'freedisk >= 15%' (freedisk is 20GiB (10%))")
        .contains("d has none: ruled out by 'at most 1 per rack' (it has no tag rack)");
  }

  @Test
  void aValueThatNoHostHasIsRemarkedOn() throws IOException {
    assertThat(place("in.yaml", HOSTS + "rules: [host != bb]")).isZero();

    assertThat(out.toString()).contains("'host != bb': no host has host = bb; the nearest is b");
  }

  @Test
  void spreadsManyShards() throws IOException {
    assertThat(place("in.yaml", HOSTS + "rules: []\nshards: 100")).isZero();

    assertThat(out.toString()).contains("from 50 to 50 replicas");
  }

  @Test
  void aBadRuleIsShownWithItsLineAndColumn() throws IOException {
    assertThat(place("in.yaml", HOSTS + "rules:\n  - rack != 3\n  - at most 1 rack\n"))
        .isEqualTo(2);

    assertThat(err.toString()).contains("in.yaml:9: bad rule at column 11", "at most N per TAG");
  }

  @Test
  void anUnknownHostIsRefused() throws IOException {
    assertThat(place("in.yaml", HOSTS + "rules: []\nexisting: [a, z]")).isEqualTo(2);

    assertThat(err.toString()).contains("in.yaml:8: existing: z is not among the hosts");
  }

  private int place(String name, String input, String... options) throws IOException {
    Path file = Files.writeString(folder.resolve(name), input);
    String[] args =
        Stream.concat(Stream.of("place", file.toString()), Stream.of(options))
            .toArray(String[]::new);
    return Main.commandLine(args)
        .setOut(new PrintWriter(out))
        .setErr(new PrintWriter(err, true))
        .execute(args);
  }
}
