package io.tenure.cli.operations;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;

import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.host.status.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rolling upgrade of docs/install.md, with default settings, while game servers play. */
class RollingRestartTest {
  private static final int PLAYERS = 16;
  private static final String TOPOLOGY =
      """
      clusters: {eu: {hosts: 5}}
      joined: [eu]
      shards: 16
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack, rules: [at most 1 per rack]}
      """;

  private final AtomicLong rounds = new AtomicLong();
  private volatile boolean playing = true;

  @Test
  void noCallFailsNoOwnerIsEvictedAndNothingIsLost(@TempDir(cleanup = ON_SUCCESS) Path folder)
      throws IOException {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder, _ -> {})) {
      var players = new Players(lab, "eu");
      List<CompletableFuture<Long>> games;
      try (Tenure tenure = players.connect()) {
        games =
            IntStream.range(0, PLAYERS)
                .mapToObj(
                    i ->
                        CompletableFuture.supplyAsync(
                            () -> play(tenure, i), Thread::startVirtualThread))
                .toList();
        for (LabHost host : leaderLast(lab)) {
          long before = rounds.get();
          until(() -> assertThat(rounds).hasValueGreaterThan(before + 10 * PLAYERS));
          restart(lab, host);
        }
        playing = false;
        games.forEach(CompletableFuture::join);
      } finally {
        playing = false;
      }
      for (int i = 0; i < PLAYERS; i++) {
        String saved = games.get(i).join().toString();
        assertThat(players.load("inventory", "held" + i)).isEqualTo(saved);
        assertThat(players.load("inventory", "visited" + i)).isEqualTo(saved);
      }
    }
  }

  private static void restart(Lab lab, LabHost host) {
    var operator = new Terminal(host);
    until(() -> operator.run("safe-to-stop", host.name()));
    lab.kill(host.id());
    lab.start(host.id());
    until(() -> assertThat(operator.run("status")).containsPattern("5/5 .* 32/32 conform"));
  }

  private static List<LabHost> leaderLast(Lab lab) {
    Status status = lab.hosts().getFirst().client().get("/v1/status", Status.class);
    String leader = status.clusters().getFirst().leader();
    return lab.hosts().stream().sorted(Comparator.comparing(h -> h.name().equals(leader))).toList();
  }

  /** Holds one object throughout and visits another, counting in both. Returns the last count. */
  private long play(Tenure tenure, int player) {
    long count = 0;
    try (Owned held = tenure.activate("inventory", "held" + player, Claim.FAIL.orCreate())) {
      while (playing) {
        byte[] next = Long.toString(++count).getBytes(UTF_8);
        try (Owned visited =
            tenure.activate("inventory", "visited" + player, Claim.FAIL.orCreate())) {
          assertThat(visited.state()).isEqualTo(held.state());
          visited.write(next);
        }
        held.write(next);
        assertThat(held.isOwned()).isTrue();
        rounds.incrementAndGet();
      }
    }
    return count;
  }
}
