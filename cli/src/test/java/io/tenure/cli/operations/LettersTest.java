package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.HostClient;
import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.core.catalog.Pages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Letters and atomic writes over HTTP, and through every command that copies objects. */
class LettersTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 2
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {replicas: 1, survive: rack}
        copy: {replicas: 1, survive: rack}
      """;

  private HostClient host;
  private String session;
  private int requests;

  @Test
  void theyAreMadeOverHttpAndKeptByBackupsAndExports(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder, _ -> {})) {
      var players = new Players(lab, "use");
      var terminal = new Terminal(lab.host("use/h1"));
      players.save("inventory", "ann", "sword");
      players.save("inventory", "bob", "shield");
      host = lab.host("use/h1").client();
      tradeAndSend();
      players.save("inventory", "cat", "");
      try (var tenure = players.connect()) {
        tenure.post("inventory", "cat", "order", Instant.ofEpochMilli(1234), bytes("coins"));
        tenure.activate("inventory", "cat", Claim.WAIT).deleteWithLetters();
      }

      terminal.run("backup " + folder.resolve("backup"));
      terminal.run("export inventory " + folder.resolve("export.jsonl"));
      assertThat(folder.resolve("backup/backup.json")).content().containsPattern("\"format\" ?: 3");
      assertThat(folder.resolve("backup/absent.jsonl")).content().contains("\"postsAfterMs\":1234");
      String page =
          "/v1/catalog/inventory/page?seat=1&hash=0&cursor=0&rereads&states&end=" + Pages.HASH_END;
      assertThatThrownBy(() -> host.get(page, JsonNode.class))
          .hasMessageContaining("command before 0.4.0");
      String lookUp = "/v1/objects/inventory/bob?state";
      assertThatThrownBy(() -> host.get(lookUp + "=true", JsonNode.class))
          .hasMessageContaining("command before 0.4.0");
      assertThat(host.get(lookUp, JsonNode.class).has("envelope")).isTrue();

      terminal.run("import copy " + folder.resolve("export.jsonl"));
      try (var tenure = players.connect()) {
        assertHasOneLetter(tenure, "copy");
        tenure.activate("inventory", "bob", Claim.WAIT).deleteWithLetters();
      }
      terminal.run("restore " + folder.resolve("backup") + " --overwrite");
      try (var tenure = players.connect()) {
        assertHasOneLetter(tenure, "inventory");
      }

      Path edited =
          Files.writeString(
              folder.resolve("edited.jsonl"),
              "{\"id\":\"x\",\"state\":\"\",\"envelope\":\"/w==\"}");
      assertThat(terminal.badInput("import copy " + edited)).contains("envelope is damaged");
    }
  }

  private void tradeAndSend() {
    session = host.post("/v1/sessions", Map.of(), JsonNode.class).get("session").asString();
    var party =
        Stream.of("ann", "nobody", "bob")
            .map(id -> Map.of("class", "inventory", "id", id, "request", ++requests))
            .toList();
    assertThat(
            host.post("/v1/prefetch", Map.of("session", session, "objects", party), JsonNode.class)
                .toString())
        .isEqualTo("{\"results\":[{},{},{}]}");
    JsonNode claimed =
        host.post("/v1/activate", Map.of("session", session, "objects", party), JsonNode.class);
    assertThat(claimed.at("/results/1/failure/error").asString()).isEqualTo("NOT_FOUND");
    String ann = claimed.at("/results/0/grant/epoch").asString();
    String bob = claimed.at("/results/2/grant/epoch").asString();
    var both =
        List.of(
            Map.of(
                "class",
                "inventory",
                "id",
                "ann",
                "epoch",
                ann,
                "version",
                2,
                "state",
                bytes("shield")),
            Map.of(
                "class",
                "inventory",
                "id",
                "bob",
                "epoch",
                bob,
                "version",
                2,
                "state",
                bytes("sword")));
    assertThat(
            host.post("/v1/write", Map.of("session", session, "writes", both), JsonNode.class)
                .toString())
        .isEqualTo("{\"versions\":[2,2]}");

    var order =
        Map.of("key", "order", "issuedAt", System.currentTimeMillis(), "body", bytes("coins"));
    assertThat(
            host.post("/v1/objects/inventory/ann/letters", order, JsonNode.class)
                .get("repeat")
                .asBoolean())
        .isFalse();
    assertThat(call("ann/inbox", Map.of("epoch", ann)).at("/inbox/0/body").binaryValue())
        .isEqualTo(bytes("coins"));
    String coins = call("ann/inbox", Map.of("epoch", ann)).at("/inbox/0/letter").asString();
    var gift = Map.of("class", "inventory", "id", "bob", "body", bytes("shield"));
    JsonNode saved =
        call(
            "ann/write",
            Map.of(
                "epoch",
                ann,
                "version",
                3,
                "state",
                bytes("coins"),
                "send",
                List.of(gift),
                "consume",
                List.of(coins)));
    assertThat(saved.get("inbox")).isEmpty();
    until(
        () ->
            assertThat(call("bob/inbox", Map.of("epoch", bob)).at("/inbox/0/from/id").asString(""))
                .isEqualTo("ann"));
    assertThatThrownBy(() -> call("bob/delete", Map.of("epoch", bob, "version", 2)))
        .hasMessageContaining("inbox has letters");
    assertThat(
            host.get("/v1/objects/inventory/ann/look", JsonNode.class).get("state").binaryValue())
        .isEqualTo(bytes("coins"));
    host.delete("/v1/sessions/" + session, JsonNode.class);
  }

  private static void assertHasOneLetter(Tenure tenure, String className) {
    try (Owned bob = tenure.activate(className, "bob", Claim.WAIT)) {
      assertThat(bob.state()).isEqualTo(bytes("sword"));
      assertThat(bob.inbox())
          .extracting(letter -> letter.getBody().toStringUtf8())
          .containsExactly("shield");
    }
  }

  private JsonNode call(String path, Map<String, Object> keys) {
    host.post("/v1/sessions/" + session + "/renew", Map.of(), JsonNode.class);
    var body = new HashMap<>(keys);
    body.put("session", session);
    return host.post("/v1/objects/inventory/" + path, body, JsonNode.class);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
