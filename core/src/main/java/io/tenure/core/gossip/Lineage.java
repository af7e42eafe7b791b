package io.tenure.core.gossip;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.PastChange;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.VersionGap;
import java.util.List;
import java.util.Optional;

/**
 * Whether two decided configurations of one group have one history. They can differ only after a
 * rebuild that went on without every cluster that knew of a version.
 */
public final class Lineage {
  private Lineage() {}

  /** The version that this one was made from. */
  public static long previous(Configuration configuration) {
    return configuration.getGapsList().stream()
        .filter(gap -> gap.getNext() == configuration.getVersion())
        .mapToLong(VersionGap::getAfter)
        .findFirst()
        .orElse(configuration.getVersion() - 1);
  }

  static boolean forked(Configuration one, Configuration other) {
    long common = Math.min(one.getVersion(), other.getVersion());
    if (skips(one, common) || skips(other, common)) {
      return true;
    }
    Optional<Long> ours = changeId(one, common);
    Optional<Long> theirs = changeId(other, common);
    // The history is short, but every rebuild stays on record.
    return (ours.isPresent() && theirs.isPresent())
        ? !ours.equals(theirs)
        : !rebuildEras(one, common).equals(rebuildEras(other, common));
  }

  static boolean lacksRebuildOf(Configuration one, Configuration other) {
    return !rebuildEras(one, one.getVersion()).containsAll(rebuildEras(other, other.getVersion()));
  }

  static long lastRebuild(Configuration configuration) {
    List<Rebuild> rebuilds = configuration.getRebuildsList();
    return rebuilds.isEmpty() ? 0 : rebuilds.getLast().getControllerEra();
  }

  private static boolean skips(Configuration configuration, long version) {
    return configuration.getGapsList().stream()
        .anyMatch(gap -> gap.getAfter() < version && version < gap.getNext());
  }

  private static Optional<Long> changeId(Configuration configuration, long version) {
    return configuration.getHistoryList().stream()
        .filter(change -> change.getVersion() == version)
        .map(PastChange::getId)
        .findFirst();
  }

  private static List<Long> rebuildEras(Configuration configuration, long upToVersion) {
    return configuration.getRebuildsList().stream()
        .filter(rebuild -> rebuild.getVersion() <= upToVersion)
        .map(Rebuild::getControllerEra)
        .toList();
  }
}
