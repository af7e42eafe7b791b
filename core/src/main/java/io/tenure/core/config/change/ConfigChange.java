package io.tenure.core.config.change;

import io.tenure.core.wire.ArchivePlace;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Restore;
import io.tenure.core.wire.RuinedRecords;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What an operator may ask of the configuration. Clusters are given by name. */
public sealed interface ConfigChange {
  /** The clusters to ask before making the change, besides the joined ones. */
  default List<String> clusters() {
    return List.of();
  }

  /** Those that it adds or replaces. */
  default List<ClassSpec> classes() {
    return List.of();
  }

  /** Whether to go on even if objects are out of reach until a dark cluster returns. */
  default boolean strand() {
    return false;
  }

  /** Makes the first configuration. */
  record Found(List<String> clusters, List<ClassSpec> classes) implements ConfigChange {}

  /** Gives the whole new list, which may add clusters or remove them, but not both. */
  record Inject(List<String> clusters, boolean strand, @Nullable String heir)
      implements ConfigChange {}

  record Add(List<String> clusters) implements ConfigChange {}

  /**
   * Removes clusters.
   *
   * @param heir who takes over; null for the nearest to each
   */
  record Retire(List<String> leaving, boolean strand, @Nullable String heir)
      implements ConfigChange {}

  /** Adds or replaces these classes, and leaves the others. */
  record ApplyClasses(List<ClassSpec> classes) implements ConfigChange {}

  /** {@linkplain Closing Closes} a class, or opens it again. */
  record Close(String className, boolean closed) implements ConfigChange {}

  /**
   * Gives up the shards that a cluster has lost.
   *
   * @param clusterId tells it from an earlier or later cluster of that name
   * @param shardCount how many shards each of its tables has
   * @param shards the indexes of those that are lost, by table
   * @param ruined of other shards, the records that are damaged on every replica
   * @param deferred how many more such records are left to a later change
   */
  record GiveUp(
      String cluster,
      long clusterId,
      int shardCount,
      SortedMap<Integer, List<Integer>> shards,
      SortedMap<Integer, List<RuinedRecords>> ruined,
      int deferred)
      implements ConfigChange {
    /** For one change. Their digests stay in the configuration, at about 40 bytes each. */
    public static final int MOST_RECORDS = 256;

    public GiveUp(
        String cluster, long clusterId, int shardCount, SortedMap<Integer, List<Integer>> shards) {
      this(cluster, clusterId, shardCount, shards, Collections.emptySortedMap(), 0);
    }

    @Override
    public List<String> clusters() {
      return List.of(cluster);
    }
  }

  /**
   * Says that a cluster's controller was rebuilt. Its leader asks for this by itself.
   *
   * @param facts all but the version
   * @param stillDoubted the tables with a shard that an earlier rebuild has left in doubt
   * @param aboveEra its disks are from an earlier time, since when the group may have reached that
   *     era
   */
  record Rebuilt(
      String cluster, int shardCount, Rebuild facts, List<Integer> stillDoubted, int aboveEra)
      implements ConfigChange {
    @Override
    public List<String> clusters() {
      return List.of(cluster);
    }
  }

  /**
   * An operator's word that no host, tag or configuration changed while the survivors of a
   * cluster's last rebuild were away.
   *
   * @param controllerEra the cluster's present one
   */
  record Unchanged(String cluster, long clusterId, long controllerEra) implements ConfigChange {}

  /**
   * Has a rebuilt cluster go on from the only copies that it has, though they may be older.
   *
   * @param putBack the tables of which the last rebuild has found only older copies of some shard
   */
  record KeepOlder(String cluster, long clusterId, List<Integer> putBack) implements ConfigChange {
    public KeepOlder(String cluster, long clusterId) {
      this(cluster, clusterId, List.of());
    }
  }

  /** Closes the group to game servers, and begins an era above both its own and {@code era}. */
  record BeginRestore(Restore restore, int era) implements ConfigChange {}

  /** Made twice: the first ends the rewriting of objects, and the second opens the group. */
  record EndRestore() implements ConfigChange {}

  /** Has every later restore read that archive's list of erased objects. */
  record NoteErasures(ArchivePlace archive) implements ConfigChange {}

  /** Has hosts refuse unbound certificates, as those of a new group do from the start. */
  record BindCertificates() implements ConfigChange {}

  /** Gives up what a retired cluster never handed over. */
  record Abandon(String cluster) implements ConfigChange {
    @Override
    public List<String> clusters() {
      return List.of(cluster);
    }
  }
}
