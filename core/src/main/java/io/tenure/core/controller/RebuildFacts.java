package io.tenure.core.controller;

import java.util.List;

/**
 * What a host knows beyond its controller, for an operator who must answer a rebuild's questions.
 *
 * @param version that of the latest configuration that it has; 0 if it has none
 * @param change what made that version, at {@code timestampMs}
 * @param standsAlone the cluster has standing without any other, so hosts that are only cut off
 *     would serve for ever
 * @param awaitsSwitchedOff a rebuild keeps the cluster closed, as its lost hosts may still run
 * @param awaitsUnchanged a rebuild doubts shards, and no operator has said that nothing had changed
 * @param soundIfUnchanged the classes that are in doubt only until one does
 * @param mayBeOlder those that are in doubt whatever an operator says
 */
public record RebuildFacts(
    long version,
    long timestampMs,
    String change,
    List<Rules> classes,
    boolean standsAlone,
    boolean awaitsSwitchedOff,
    boolean awaitsUnchanged,
    List<String> soundIfUnchanged,
    List<String> mayBeOlder,
    Losses losses) {

  /**
   * Counts of the shards that are lost.
   *
   * @param gatherable those that {@code --gather} may bring back
   * @param openIfUnchanged those that {@code --unchanged} may open
   */
  public record Losses(long shards, long gatherable, long openIfUnchanged) {}

  /** Where a class may save. */
  public record Rules(String name, int replicas, List<String> rules) {}

  /** Those of a host that is in no group. */
  public static final RebuildFacts NONE =
      new RebuildFacts(
          0, 0, "", List.of(), false, false, false, List.of(), List.of(), new Losses(0, 0, 0));
}
