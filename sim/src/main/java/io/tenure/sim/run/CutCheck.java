package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import io.tenure.core.wire.SavedObject;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.Keeper;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds a backup against the history: it has nothing from after its cut, and lacks no change that
 * was acknowledged before the cut began, or before a write that it has was sent.
 *
 * @param beganUs when the cut was asked for
 * @param madeUs when it was reported
 */
record CutCheck(Keeper.Backup backup, long beganUs, long madeUs) {
  void holdAgainst(List<Call> history) {
    var saved = new HashMap<String, SavedObject>();
    backup.objects().forEach((name, object) -> saved.put(name.toString(), object));
    Map<String, Call> writers = writers(history, saved);
    long lastSentInside = beganUs;
    for (Call writer : writers.values()) {
      require(writer.startUs() <= madeUs, "it has a write from after the cut: " + writer);
      lastSentInside = Math.max(lastSentInside, writer.startUs());
    }
    if (backup.era() > 0) {
      return; // Operators have written acknowledged changes off.
    }
    var deletedUnder = new HashMap<String, Long>();
    for (Call call : history) {
      if (call.op() == Op.DELETE && call.startUs() <= madeUs) {
        deletedUnder.merge(call.object(), call.epoch(), Math::max);
      }
    }
    for (Call call : history) {
      boolean change = call.saves() || call.op() == Op.DELETE;
      if (change && call.outcome().equals(Call.OK) && call.endUs() < lastSentInside) {
        Call writer = writers.get(call.object());
        SavedObject object = saved.get(call.object());
        // With no write to show, it is gone or has been created afresh.
        boolean covered =
            writer == null
                ? (object == null || object.getVersion() == 0)
                    && deletedUnder.getOrDefault(call.object(), -1L) >= call.epoch()
                : writer.epoch() > call.epoch()
                    || (call.saves()
                        && writer.epoch() == call.epoch()
                        && writer.version() >= call.version());
        require(
            covered,
            "it lacks %s; it has %s, from %s"
                .formatted(
                    call, object == null ? "nothing" : "version " + object.getVersion(), writer));
      }
    }
  }

  /** The first call that sent each saved state. Every write has a state of its own. */
  private static Map<String, Call> writers(List<Call> history, Map<String, SavedObject> saved) {
    var digests = new HashMap<String, Long>();
    saved.forEach(
        (name, object) -> digests.put(name, Call.digest(object.getState().asReadOnlyByteBuffer())));
    var writers = new HashMap<String, Call>();
    for (Call call : history) {
      if (call.saves() && Long.valueOf(call.state()).equals(digests.get(call.object()))) {
        writers.putIfAbsent(call.object(), call);
      }
    }
    return writers;
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BrokenInvariant("BACKUP_IS_A_CUT", "backup " + backup.name() + ": " + otherwise);
    }
  }
}
