package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Removing hosts, and switching a retired cluster off, on real processes. */
class ShrinkingTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 6}, aus: {hosts: 1}}
      joined: [use, aus]
      shards: 4
      settings: {gossip-interval: 200ms}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack, rules: [at most 1 per rack]}
      """;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  private Lab lab;
  private Terminal operator;

  @Test
  void aGroupShrinksWithNoDisasterCommand() throws IOException {
    lab = Lab.temporary(Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY), folder, _ -> {});
    try {
      operator = new Terminal(lab.host("use/h6"));
      hostsAreRemovedWhilePlayersSave();
      aRetiredClusterThatIsOffIsLeftAloneUntilItCalls();
    } finally {
      lab.close();
    }
  }

  private void hostsAreRemovedWhilePlayersSave() {
    assertThat(operator.run("status")).contains("no class can use more than 4 of its 6 hosts");
    assertThatThrownBy(() -> lab.host("use/h6").client().delete("/v1/hosts/h1", Map.class))
        .hasMessageContaining("is not drained");
    int saves = 0;
    try (Tenure server = new Players(lab, "use").connect()) {
      List<Owned> bags =
          IntStream.range(0, 8)
              .mapToObj(n -> server.activate("inventory", "p" + n, Claim.WAIT.orCreate()))
              .toList();
      var removals =
          CompletableFuture.runAsync(
              () -> {
                assertThat(operator.run("remove h1")).contains("Removed h1.");
                assertThat(new Terminal(lab.host("use/h2")).run("remove h2"))
                    .contains("Removed h2.");
              });
      for (int after = 0; after < 10; after += removals.isDone() ? 1 : 0) {
        byte[] state = Integer.toString(++saves).getBytes(StandardCharsets.UTF_8);
        bags.forEach(bag -> bag.write(state));
      }
      removals.join();
    }
    assertThat(operator.run("status")).containsPattern("use .* 4/4 ").doesNotContain("too few");
    List.of("use/h1", "use/h2", "use/h3").forEach(lab::kill);
    assertThat(operator.run("remove r3")).contains("Removed h3.");
    assertThat(operator.refused("remove h4")).contains("No host was removed", "undrain");
    operator.run("undrain h4");
    until(() -> assertThat(operator.run("status")).containsPattern("use .* 3/3 .* 8/8 conform"));
    for (int n = 0; n < 8; n++) {
      assertThat(new Players(lab, "use").load("inventory", "p" + n)).isEqualTo("" + saves);
    }
  }

  private void aRetiredClusterThatIsOffIsLeftAloneUntilItCalls() throws IOException {
    operator.run("config retire aus --wait");
    lab.kill("aus/h1");
    until(() -> assertThat(operator.run("status")).doesNotContain("aus"));
    assertThat(operator.run("status --all")).containsPattern("aus +retired, DARK");

    int port = URI.create("tcp://" + lab.host("aus/h1").address()).getPort();
    until(() -> assertThat(isDialled(port)).isFalse());

    lab.start("aus/h1");
    until(() -> assertThat(operator.run("status")).containsPattern("aus +retired +\\d"));
    operator.run("config add aus --wait");
  }

  /** Listens for fifteen rounds of gossip. */
  private static boolean isDialled(int port) {
    try (var listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      listener.setSoTimeout(3_000);
      listener.accept().close();
      return true;
    } catch (SocketTimeoutException quiet) {
      return false;
    } catch (IOException failed) {
      throw new AssertionError(failed);
    }
  }
}
