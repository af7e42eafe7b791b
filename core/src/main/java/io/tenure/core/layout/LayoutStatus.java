package io.tenure.core.layout;

import io.tenure.core.controller.BrokenPaths;
import io.tenure.core.wire.BrokenPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one cluster's shards are from where they should be.
 *
 * @param replicasToCopy the repair backlog: placed replicas that are not yet complete
 * @param replicasWaiting those of the backlog that wait for a lost host to return
 * @param shardsAtOneCopy shards that should have several complete copies and have one in reach
 * @param lostShards those of the {@code unavailableShards} of which no disk has a current copy
 * @param unavailable the first few of the {@code unavailableShards}, the lost ones first
 */
public record LayoutStatus(
    String cluster,
    List<ClassStatus> classes,
    int replicasToCopy,
    int replicasWaiting,
    int shardsAtOneCopy,
    int unavailableShards,
    int lostShards,
    List<UnavailableShard> unavailable,
    RepairPace pace,
    List<DrainProgress> drains,
    List<SickHost> sick,
    @Nullable List<FaultyPath> brokenPaths) {

  /**
   * A path that fails though both its ends are up.
   *
   * @param drops {@code all} packets, or only {@code large} ones
   * @param via the host that traffic goes through instead, if there is one
   */
  public record FaultyPath(
      String from, String to, String drops, @Nullable String via, String text) {
    static FaultyPath of(BrokenPath path) {
      return new FaultyPath(
          path.getFrom(),
          path.getTo(),
          path.getDropsLarge() ? "large" : "all",
          path.getVia().isEmpty() ? null : path.getVia(),
          BrokenPaths.describe(path));
    }
  }

  /** A host before 0.5.0 gives none. */
  @Override
  public List<FaultyPath> brokenPaths() {
    return brokenPaths == null ? List.of() : brokenPaths;
  }

  /**
   * A host that is up, but is kept out of every shard that can do without it.
   *
   * @param kind a word for metrics, such as {@code slow_disk}
   * @param replicasLeft those that have no substitute
   */
  public record SickHost(String name, String kind, String reason, int replicasLeft) {}

  /**
   * One class's conformance.
   *
   * @param conforming shards that serve, with all their replicas complete, within every rule
   * @param underReplicated shards short of complete copies in reach, even with nowhere to put more
   * @param relaxed shards that bend a {@code prefer} rule, or are in one rack and need not be
   * @param unmet shards that refuse writes, as no layout meets the strict rules
   * @param reasons the rules that are bent or unmet
   */
  public record ClassStatus(
      String name,
      int shards,
      int conforming,
      int repairing,
      int underReplicated,
      int relaxed,
      int unmet,
      List<String> reasons) {}

  /** A shard whose objects are refused until a host with its data returns. */
  public record UnavailableShard(String className, int shard, String reason) {}

  /** How fast each host may copy in. */
  public record RepairPace(long bytesPerSecond, boolean paused) {}
}
