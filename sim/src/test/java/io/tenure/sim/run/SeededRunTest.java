package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.world.TraceProvider;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeededRunTest {
  private static final Set<Trouble> ALL = EnumSet.allOf(Trouble.class);

  /** The child process of the replay test. */
  public static void main(String[] args) {
    TraceProvider.install();
    System.out.print(fingerprints());
  }

  private static String fingerprints() {
    return LongStream.rangeClosed(1, 8)
        .mapToObj(seed -> new SeededRun(seed, ALL).run())
        .map(outcome -> outcome.fingerprint() + " " + outcome.probes())
        .collect(Collectors.joining("\n"));
  }

  @Test
  void aFixedRangeOfSeedsKeepsEveryPromiseAndReachesTheRarePaths() throws InterruptedException {
    Sweep.Summary summary = Sweep.run(1, 100, ALL, 4, outcome -> {});
    assertThat(summary.failures()).isEmpty();
    assertThat(summary.probes())
        .containsKeys(
            "sim_write_torn",
            "controller_voter_rejoined",
            "shard_primary_chosen_by_disk",
            "configuration_settled_by_waiting",
            "grant_revoked",
            "handover_from_standbys",
            "call_write_unknown",
            "call_write_stale_epoch");
  }

  /** A seed keeps its topology and troubles, though any change to the code shifts its timing. */
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({
    "85, a silent voter was removed while another had lost its disk",
    "1254, a silent voter was removed while another's log was corrupt",
    "377, replacing a voter passed through a group of two",
    "543, one host held two of four votes and was wiped",
    "475, one host held two of four votes and was wiped",
    "2096, a refused write was repeated by the network and applied",
    "438, a repeated request to recover was refused because of its twin"
  })
  void aSeedThatOnceFoundABug(long seed, String bug) {
    assertThat(new SeededRun(seed, ALL).run().failure()).as(bug).isNull();
  }

  /** Another JVM has other identity hashes, and another order for its immutable sets. */
  @Test
  void aSeedReplaysExactlyHereAndInAnotherJvm() throws IOException, InterruptedException {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                SeededRunTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    String here = fingerprints();
    assertThat(here.lines().distinct()).hasSize(8);
    assertThat(fingerprints()).isEqualTo(here);
    assertThat(new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo(here);
    assertThat(other.waitFor()).isZero();
  }
}
