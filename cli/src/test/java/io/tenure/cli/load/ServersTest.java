package io.tenure.cli.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Options;
import io.tenure.client.net.EventLoop;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServersTest {
  private static final String TOPOLOGY =
      """
      clusters: {deu: {hosts: 1}, swe: {hosts: 1}, uae: {hosts: 1}}
      joined: [swe, uae]
      shards: 1
      java-options: [-XX:TieredStopAtLevel=1]
      classes: {inventory: {replicas: 1, survive: rack}}
      """;

  private static final int HEIR = 1;

  private final EventLoop loop = new EventLoop(null);
  private Lab lab;

  @BeforeEach
  void startLab(@TempDir Path folder) throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {});
  }

  @AfterEach
  void stopLab() {
    loop.close();
    lab.close();
  }

  @Test
  void aLateRefusalByTheClusterThatPlayersLeftDoesNotSendThemPastItsHeir() throws Exception {
    Servers servers = connected();
    awaitCluster(servers, HEIR);
    Failure refusal = Failure.newBuilder().setCode(ErrorCode.NOT_JOINED).build();
    int moved =
        onLoop(
            () -> {
              int before = servers.cluster();
              servers.refused(0, refusal);
              return servers.cluster() - before;
            });
    assertThat(moved).isZero();
  }

  @Test
  void playersStartBesideAClusterThatIsOffAndReturnToAnHeirThatWasSilent() throws Exception {
    lab.kill("deu/h1");
    lab.pause("swe/h1");
    Servers servers = connected();
    assertThat(onLoop(servers::cluster)).isEqualTo(HEIR + 1);
    lab.resume("swe/h1");
    awaitCluster(servers, HEIR);
  }

  private Servers connected() throws Exception {
    List<Options> clusters =
        Stream.of("deu/h1", "swe/h1", "uae/h1")
            .map(host -> Options.of(List.of(lab.host(host).address())))
            .map(options -> options.withTimeout(Duration.ofSeconds(5)))
            .toList();
    Servers servers = onLoop(() -> new Servers(loop, clusters));
    onLoop(servers::connect).get(60, SECONDS);
    return servers;
  }

  private void awaitCluster(Servers servers, int cluster) throws InterruptedException {
    for (int waited = 0; onLoop(servers::cluster) != cluster; waited += 20) {
      assertThat(waited).as("milliseconds waited").isLessThan(60_000);
      Thread.sleep(20);
    }
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, loop).join();
  }
}
