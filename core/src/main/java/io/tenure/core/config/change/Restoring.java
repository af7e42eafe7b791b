package io.tenure.core.config.change;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ArchivePlace;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.LossRule;
import io.tenure.core.wire.Restore;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;

/** The changes that close a group for a restore, and open it again. */
final class Restoring {
  private static final int MAX_NAME = 200;

  private Restoring() {}

  static String begin(Configuration.Builder next, ConfigChange.BeginRestore change) {
    String backup = change.restore().getBackup();
    if (backup.isEmpty() || backup.length() > MAX_NAME) {
      throw NextConfiguration.invalid("a backup's name has 1 to %d characters", MAX_NAME);
    }
    int era = Math.max(next.getEra(), change.era());
    if (era >= Abandonment.LAST_ERA) {
      throw NextConfiguration.invalid("all %d eras have been used", Abandonment.LAST_ERA);
    }
    next.setEra(era + 1).setRestore(change.restore().toBuilder().setSince(next.getVersion()));
    return "close for the restore of backup " + backup;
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
    Restore restore = next.getRestore();
    List<LossRule> rules =
        Stream.concat(
                next.getLossRulesList().stream()
                    .filter(rule -> !restore.getWholeTablesList().contains(rule.getTable())),
                // The group's own follow from its losses.
                restore.getLossRulesList().stream()
                    .filter(rule -> rule.getGroup() != (int) next.getGroup()))
            .distinct()
            .toList();
    next.clearLossRules().addAllLossRules(rules);
    return "backup " + backup + " is restored";
  }

  static String noteErasures(Configuration.Builder next, ArchivePlace archive) {
    if (next.hasRestore()) {
      throw new Refusal(ErrorCode.CONFLICT, "a restore is unfinished; finish it, and then erase");
    }
    next.addErasures(archive);
    return "list erased objects in " + archive.getPlace();
  }
}
