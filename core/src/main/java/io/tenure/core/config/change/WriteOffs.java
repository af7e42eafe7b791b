package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.WriteOff;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Records the lists that a change writes off, or leaves with older copies, since their names stay
 * in doubt after they go.
 */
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
        if (!isRecordedElsewhere(next, chain, list)
            && (!Gate.isOpen(current)
                || list.getMembersList().stream()
                    .anyMatch(m -> isHit(next, m, chain.getTable())))) {
          subjects
              .computeIfAbsent(
                  new Kind(chain.getTable(), list.getMembersList()), _ -> WriteOff.newBuilder())
              .addSubjects(chain.getSubject());
        }
      }
    }
    Function<Kind, Loss> loss = kind -> Gone.in(next).ofList(kind.table(), kind.members());
    subjects.keySet().removeIf(kind -> loss.apply(kind) == Loss.NOTHING);
    subjects.forEach(
        (kind, writeOff) ->
            next.addWriteOffs(
                writeOff
                    .setVersion(next.getVersion())
                    .setTable(kind.table())
                    .addAllMembers(kind.members())));
    // Claims that are under way must not act on what the directory has told them.
    if (subjects.keySet().stream().map(loss).anyMatch(Loss::isWrittenOff)
        && next.getEra() == current.getEra()) {
      Abandonment.beginEra(next);
    }
  }

  /** In the chain's {@code after_loss}, or the loss's {@code kept_alone}. */
  private static boolean isRecordedElsewhere(
      Configuration.Builder next, ListChain chain, KeeperList list) {
    boolean isOnlyCopy =
        list.getMembersCount() == 1 && !Gone.in(next).isOlder(list.getMembers(0), chain.getTable());
    return !ChainId.isDirectory(chain) && (list.getAbandoned() || isOnlyCopy);
  }

  /** Whether this very change abandons the member, keeps its older copies, or gives shards up. */
  private static boolean isHit(Configuration.Builder next, int member, int table) {
    var seat = Seats.byId(next, member);
    return Gone.in(next).wentAfter(next.getVersion() - 1, member, table, Gone.Part.ANY)
        || next.getLossesList().stream()
            .anyMatch(
                loss ->
                    loss.getVersion() == next.getVersion()
                        && loss.getClusterId() == seat.getClusterId());
  }
}
