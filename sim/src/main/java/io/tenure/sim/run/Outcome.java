package io.tenure.sim.run;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How one seed's run went.
 *
 * @param plan what the seed chose, in words
 * @param failure null if every promise held
 * @param fingerprint a hash of every event and call; the same whenever the seed is run
 * @param probes how often each rare path was reached
 */
public record Outcome(
    long seed,
    String plan,
    @Nullable Failure failure,
    long simulatedMs,
    long events,
    long calls,
    String fingerprint,
    SortedMap<String, Long> probes) {

  /**
   * Why a run failed.
   *
   * @param kind an invariant's name, or where the code crashed
   */
  public record Failure(String kind, String evidence) {
    public String headline() {
      return evidence.lines().findFirst().orElse(kind);
    }
  }

  public String describe() {
    return "seed %d: %s\n%d events and %d calls in %d simulated seconds; fingerprint %s\n%s"
        .formatted(
            seed,
            plan,
            events,
            calls,
            simulatedMs / 1000,
            fingerprint,
            failure == null ? "every promise held" : "FAILED " + failure.evidence());
  }
}
