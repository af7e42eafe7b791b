package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.host.lab.Slowness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is told of slow calls, by real processes. */
class SlowCallTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 3}, deu: {hosts: 1}}
      joined: [use, deu]
      rtt: azure
      shards: 6
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack}
        escrow: {survive: cluster, replicas: 1}
      """;

  @TempDir(cleanup = ON_SUCCESS)
  Path folder;

  @Test
  void aSlowSaveNamesTheDiskOrTheStandbyThatItAwaited() throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder, _ -> {});
        Tenure server = new Players(lab, "use").connect()) {
      var operator = new Terminal(lab.host("use/h1"));
      List<Owned> bags =
          IntStream.range(0, 6)
              .mapToObj(n -> server.activate("inventory", "p" + n, Claim.WAIT.orCreate()))
              .toList();
      Owned deal = server.activate("escrow", "p0", Claim.WAIT.orCreate());

      lab.slow("use/h3", new Slowness(0, 200, 0, 1_000, 1));
      bags.forEach(bag -> bag.write(new byte[] {1}));
      lab.heal();
      assertThat(operator.run("top"))
          .containsPattern("h[12] +inventory/p. +WRITE +OK .* replica .* h3: its disk took up to")
          .containsPattern("Slowest disks:\\n.*\\nh3 ");
      assertThat(log(lab, "h3")).contains("slow disk: a sync took");

      lab.pause("deu/h1");
      CompletableFuture.delayedExecutor(1_500, MILLISECONDS).execute(() -> lab.resume("deu/h1"));
      deal.write(new byte[] {1});
      var farAway = new Terminal(lab.host("deu/h1"));
      until(
          () ->
              assertThat(farAway.run("top --cluster use"))
                  .containsPattern("escrow/p0 +WRITE +OK .* standby .* deu\\n")
                  .doesNotContainPattern("inventory/.* standby"));
      assertThat(log(lab, "h1") + log(lab, "h2") + log(lab, "h3")).contains("slow call: ");

      deal.release();
      assertThat(new Players(lab, "deu").load("escrow", "p0")).hasSize(1);
      assertThat(farAway.run("top")).containsPattern("escrow/p0 +ACTIVATE +ROAMED .* use\\n");
      assertThat(operator.badInput("top --since 2h")).contains("3600 seconds");
    }
  }

  private static String log(Lab lab, String host) throws IOException {
    return Files.readString(lab.host("use/" + host).log());
  }
}
