package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Restore;

/** The changes that close a group for a restore, and open it again. */
final class Restoring {
  private static final int MAX_NAME = 200;

  private Restoring() {}

  static String begin(Configuration.Builder next, Change.BeginRestore change) {
    if (change.backup().isEmpty() || change.backup().length() > MAX_NAME) {
      throw NextConfiguration.invalid("a backup's name has 1 to %d characters", MAX_NAME);
    }
    int era = Math.max(next.getEra(), change.era());
    if (era >= Abandonment.LAST_ERA) {
      throw NextConfiguration.invalid("all %d eras have been used", Abandonment.LAST_ERA);
    }
    next.setEra(era + 1)
        .setRestore(
            Restore.newBuilder()
                .setBackup(change.backup())
                .setSince(next.getVersion())
                .addAllLostMints(change.lost()));
    return "close for the restore of backup " + change.backup();
  }

  static String end(Configuration.Builder next) {
    if (!next.hasRestore()) {
      throw NextConfiguration.invalid("no restore is under way");
    }
    String backup = next.getRestore().getBackup();
    if (next.getRestore().getLoaded()) {
      next.clearRestore();
      return "open after the restore of backup " + backup;
    }
    next.getRestoreBuilder().setLoaded(true);
    // The group's own follow from its losses.
    next.getRestore().getLostMintsList().stream()
        .filter(lost -> lost.getGroup() != (int) next.getGroup())
        .filter(lost -> !next.getLostMintsList().contains(lost))
        .forEach(next::addLostMints);
    return "backup " + backup + " is restored";
  }
}
