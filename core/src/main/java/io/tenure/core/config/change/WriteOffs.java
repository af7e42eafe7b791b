package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.WriteOff;
import java.util.LinkedHashMap;
import java.util.List;

/** Records the lists that a change writes off, since their names stay in doubt after they go. */
final class WriteOffs {
  private record Kind(int table, List<Integer> members) {}

  private WriteOffs() {}

  /** The next configuration has all its seats, lists and losses, and its gate. */
  static void record(Configuration current, Configuration.Builder next) {
    if (!Gate.isOpen(next)) {
      return;
    }
    var subjects = new LinkedHashMap<Kind, WriteOff.Builder>();
    for (ListChain chain : next.getChainsList()) {
      for (KeeperList list : Chains.superseded(chain)) {
        // What was lost while the gate was shut is recorded as it opens.
        if (list.getLostStandbysIn() == next.getVersion()
            || (!isRecordedElsewhere(chain, list)
                && (!Gate.isOpen(current)
                    || list.getMembersList().stream().anyMatch(m -> isHit(next, m))))) {
          subjects
              .computeIfAbsent(
                  new Kind(chain.getTable(), list.getMembersList()), _ -> WriteOff.newBuilder())
              .addSubjects(chain.getSubject());
        }
      }
    }
    subjects.keySet().removeIf(kind -> !Gone.in(next).writesOffAny(kind.table(), kind.members()));
    subjects.forEach(
        (kind, writeOff) ->
            next.addWriteOffs(
                writeOff
                    .setVersion(next.getVersion())
                    .setTable(kind.table())
                    .addAllMembers(kind.members())));
    // Claims that are under way must not act on what the directory has told them.
    if (!subjects.isEmpty() && next.getEra() == current.getEra()) {
      Abandonment.beginEra(next);
    }
  }

  /** In the chain's {@code after_loss}, or the loss's {@code kept_alone}. */
  private static boolean isRecordedElsewhere(ListChain chain, KeeperList list) {
    return !ChainId.isDirectory(chain) && (list.getAbandoned() || list.getMembersCount() == 1);
  }

  /** Whether this very change abandons the member, or gives up shards of its cluster. */
  private static boolean isHit(Configuration.Builder next, int member) {
    var seat = Seats.byId(next, member);
    return seat.getAbandonedVersion() == next.getVersion()
        || next.getLossesList().stream()
            .anyMatch(
                loss ->
                    loss.getVersion() == next.getVersion()
                        && loss.getClusterId() == seat.getClusterId());
  }
}
