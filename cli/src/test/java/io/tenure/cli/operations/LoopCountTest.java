package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.host.LoopCount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real hosts with several shard loops. One class has a single copy, so no peer can hide a loss. */
class LoopCountTest {
  private static final int OBJECTS = 40;
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 3}}
      joined: [use]
      shards: 12
      loops: 3
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        lone: {replicas: 1, survive: rack}
        inventory: {replicas: 3, survive: rack}
      """;

  @TempDir Path folder;

  @Test
  void aNewFolderGetsTwoThirdsOfTheCoresFromEightUp() {
    long heap = 8L << 30;
    assertThat(LoopCount.fitting(7, heap).count()).isOne();
    assertThat(LoopCount.fitting(8, heap).count()).isEqualTo(5);
    assertThat(LoopCount.fitting(12, heap).count()).isEqualTo(8);
    assertThat(LoopCount.fitting(96, heap).count()).isEqualTo(16);
    assertThat(LoopCount.fitting(96, 512 << 20).count()).isEqualTo(2);
  }

  @Test
  void hostsChangeTheirCountsAndKeepEveryObject() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder, _ -> {})) {
      var players = new Players(lab, "use");
      forEachObject(players, object -> object.write(object.id().getBytes(UTF_8)));
      String backup = folder.resolve("backup").toString();
      until(() -> new Terminal(lab.host("use/h1")).run("backup", backup));

      restartWith(lab, "use/h1", 1);
      restartWith(lab, "use/h2", 2);

      until(() -> forEachObject(players, LoopCountTest::assertSaved));
      for (int n = 0; n < OBJECTS; n++) {
        String look = "/v1/objects/lone/p" + n + "/look";
        assertThat(lab.host("use/h3").client().get(look, Map.class).get("state")).isNotNull();
      }
      assertThat(Files.readAllLines(Path.of(backup, "SHA256SUMS"))).isNotEmpty();
      assertThat(new Terminal(lab.host("use/h2")).run("object list lone").lines()).hasSize(OBJECTS);
    }
  }

  private static void assertSaved(Owned object) {
    assertThat(object.state()).asString(UTF_8).isEqualTo(object.id());
  }

  private static void restartWith(Lab lab, String id, int loops) throws IOException {
    LabHost host = lab.host(id);
    lab.kill(id);
    Path file = host.log().resolveSibling("host.json");
    Files.writeString(file, Files.readString(file).replaceFirst("(\"loops\" ?: ?)3", "$1" + loops));
    lab.start(id);
    String metrics = new String(lab.host(id).client().get("/metrics", byte[].class), UTF_8);
    assertThat(metrics).containsPattern("tenure_loops(\\{.*\\})? " + loops);
  }

  private static void forEachObject(Players players, Consumer<Owned> step) {
    try (var tenure = players.connect()) {
      for (int n = 0; n < 2 * OBJECTS; n++) {
        String className = n < OBJECTS ? "lone" : "inventory";
        try (Owned object = tenure.activate(className, "p" + n % OBJECTS, Claim.WAIT.orCreate())) {
          step.accept(object);
        }
      }
    }
  }
}
