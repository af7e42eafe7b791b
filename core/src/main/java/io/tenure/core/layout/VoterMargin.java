package io.tenure.core.layout;

import io.tenure.core.controller.BrokenPaths;
import io.tenure.core.wire.HostSurvey;
import io.tenure.placement.Site;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the departure of some hosts means for the controller's majority.
 *
 * @param able the voters that can be counted on
 */
record VoterMargin(Terrain terrain, List<String> voters, List<String> able) {
  /** Goes by the published voters if the survey has no roll call of them. */
  static VoterMargin of(Terrain terrain, List<String> published) {
    HostSurvey survey = terrain.survey();
    List<String> answering =
        survey.getAnsweringVotersCount() > 0 ? survey.getAnsweringVotersList() : published;
    return new VoterMargin(
        terrain,
        Stream.concat(answering.stream(), survey.getSilentVotersList().stream()).toList(),
        answering.stream().filter(terrain::lasting).toList());
  }

  /** Why the controller would stop without those hosts; null if it would not. */
  @Nullable String shortfall(Predicate<String> absent) {
    long left = able.stream().filter(absent.negate()).count();
    return left > voters.size() / 2
        ? null
        : "the controller would have only %s of its %s voters".formatted(left, voters.size());
  }

  /** Why enough voters would be left, and still elect nobody; null if they would. */
  @Nullable String rift(Predicate<String> absent, BrokenPaths paths) {
    List<String> left = able.stream().filter(absent.negate()).toList();
    return shortfall(absent) != null || paths.oneReaches(voters.size() / 2 + 1, left)
        ? null
        : "the controller would have no leader, as its voters %s do not all reach each other; mend their network, or add a host"
            .formatted(String.join(", ", left));
  }

  /** Of these drained hosts' votes, how many are yet to move. A needless last one may stay. */
  int toMove(Set<String> hosts) {
    boolean willMove = staying().count() >= Math.min(3, voters.size());
    return willMove || shortfall(terrain::draining) != null
        ? (int) voters.stream().filter(hosts::contains).count()
        : 0;
  }

  /** Why those votes cannot move; null if they can. */
  @Nullable String stall(Set<String> hosts) {
    String shortfall = shortfall(terrain::draining);
    if (shortfall == null || toMove(hosts) == 0) {
      return null;
    }
    // Three or more voters come down to three, of which two are a majority. Two come down to one.
    return staying().count() < (voters.size() >= 3 ? 2 : 1)
        ? "without drained hosts, %s. Add a host, or undrain it".formatted(shortfall)
        : null;
  }

  private Stream<String> staying() {
    return terrain.sites().stream()
        .map(Site::name)
        .filter(name -> terrain.up(name) && !terrain.draining(name));
  }
}
