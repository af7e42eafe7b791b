package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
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
import org.junit.jupiter.params.provider.EnumSource;

class SeededRunTest {
  private static final Set<Trouble> ALL = EnumSet.allOf(Trouble.class);

  /** A seed that draws recoveries has no other trouble, so they have a range of their own. */
  private static final Set<Trouble> USUAL = EnumSet.complementOf(EnumSet.of(Trouble.RECOVERIES));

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
    Sweep.Summary summary = Sweep.run(1, 100, USUAL, Set.of(), 4, outcome -> {});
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

  @Test
  void aFixedRangeOfRecoveriesKeepsEveryPromise() throws InterruptedException {
    var recoveries = EnumSet.of(Trouble.RECOVERIES);
    Sweep.Summary summary = Sweep.run(1, 16, recoveries, Set.of(), 4, outcome -> {});
    assertThat(summary.failures()).isEmpty();
    assertThat(summary.probes())
        .containsKeys("operator_put_back", "operator_gather", "operator_keep_older");
  }

  /** Among all troubles, about one seed in a thousand has a disaster and nothing else. */
  @Test
  void aDisasterAloneLeavesNothingInDoubt() {
    var allowed = EnumSet.copyOf(Plan.HARMLESS);
    allowed.add(Trouble.DISASTER);
    int alone = 0;
    for (long seed = 1; seed <= 2000 && alone < 6; seed++) {
      var run = new SeededRun(seed, allowed);
      if (run.plan().allows(Trouble.DISASTER)) {
        Outcome outcome = run.run();
        assertThat(outcome.failure()).as("seed %d", seed).isNull();
        alone += outcome.probes().containsKey("fault_disaster_alone") ? 1 : 0;
      }
    }
    assertThat(alone).isEqualTo(6);
  }

  @ParameterizedTest
  @EnumSource
  void aRackThatHasJustComeBackHasEveryShard(Settings.ColdStart coldStart) {
    assertThat(new SeededRun(605_929, USUAL, coldStart).run().failure()).isNull();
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
