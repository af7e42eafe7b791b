package io.tenure.core.shard;

import io.tenure.core.port.Peer;
import io.tenure.core.wire.DiskReport;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The rules for a shard's next term: who may be its primary, and who its members are. Pure. */
final class Succession {
  /** The hosts that can be members now. */
  interface Usable {
    @Nullable Peer process(String host);

    default boolean stillRuns(@Nullable ShardMember member) {
      Peer process = member == null ? null : process(member.getHost());
      return process != null && Terms.is(member, process);
    }
  }

  private Succession() {}

  /**
   * A primary that is sure to have every committed entry or know that it lacks it, without asking
   * any disk: a member of the open term that never stopped, or one already chosen to succeed it.
   */
  static @Nullable String survivor(ShardState state, Usable usable) {
    if (state.hasNext() && usable.stillRuns(Terms.primary(state))) {
      return state.getNext().getMembers(0).getHost();
    }
    if (state.getRecovering()) {
      return null;
    }
    if (!state.hasOpen()) {
      return firstPlaced(state, usable);
    }
    return state.getOpen().getMembersList().stream()
        .filter(usable::stillRuns)
        .map(ShardMember::getHost)
        .max(Comparator.comparingInt(host -> merit(state, host)))
        .orElse(null);
  }

  /**
   * The primary when every reachable member has restarted. Any one disk may have been rolled back,
   * so it takes the later of two that reached the open term, or else everyone's answer.
   *
   * @param asked the hosts that may have the latest disk
   * @param answers by host; a host without the shard reports term 0
   */
  static @Nullable String latestDisk(
      ShardState state, List<String> asked, Map<String, DiskReport> answers, Usable usable) {
    long open = state.getOpen().getNumber();
    List<Map.Entry<String, DiskReport>> reached =
        answers.entrySet().stream()
            .filter(answer -> answer.getValue().getTerm() >= Math.max(1, open))
            .toList();
    boolean everyone = answers.keySet().containsAll(asked);
    if (!everyone && (state.getRecovering() || reached.size() < 2)) {
      return null;
    }
    if (open == 0 && reached.isEmpty()) {
      return firstPlaced(state, usable);
    }
    return reached.stream()
        .max(
            Comparator.<Map.Entry<String, DiskReport>>comparingLong(a -> a.getValue().getTerm())
                .thenComparingLong(answer -> answer.getValue().getLast())
                .thenComparingInt(answer -> merit(state, answer.getKey())))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** The term that the shard should have, unnumbered; null if too few hosts are usable. */
  static @Nullable ShardTerm term(ShardState state, String primary, Usable usable) {
    ShardPlacement placement = state.getPlacement();
    var backups = new TreeSet<>(placement.getHostsList());
    if (!placedAreComplete(state, usable)) {
      backups.addAll(state.getCompleteList());
    }
    backups.removeIf(host -> host.equals(primary) || usable.process(host) == null);
    // A lone member could be rolled back with nobody to tell.
    int fewestBackups = Math.min(2, placement.getReplicas()) - 1;
    for (String host : new TreeSet<>(Terms.hosts(state.getOpen()))) {
      if (backups.size() < fewestBackups && !host.equals(primary) && usable.process(host) != null) {
        backups.add(host);
      }
    }
    if (backups.size() < fewestBackups) {
      return null;
    }
    ShardTerm.Builder term =
        ShardTerm.newBuilder()
            .setRelaxed(placement.getRelaxed())
            .setUnmet(placement.getUnmet())
            .setReplicas(placement.getReplicas());
    addMember(term, primary, placement, usable);
    backups.forEach(host -> addMember(term, host, placement, usable));
    return term.build();
  }

  private static void addMember(
      ShardTerm.Builder term, String host, ShardPlacement placement, Usable usable) {
    Peer process = usable.process(host);
    if (process == null) {
      throw new IllegalArgumentException(host + " is not usable");
    }
    term.addMembers(
        Terms.member(process).toBuilder().setLeaving(!placement.getHostsList().contains(host)));
  }

  /** A host that restarted may have lost its disk, so it is not complete until it says so again. */
  private static boolean placedAreComplete(ShardState state, Usable usable) {
    List<String> complete =
        state.getOpen().getMembersList().stream()
            .filter(usable::stillRuns)
            .map(ShardMember::getHost)
            .filter(state.getCompleteList()::contains)
            .toList();
    return complete.containsAll(state.getPlacement().getHostsList());
  }

  private static @Nullable String firstPlaced(ShardState state, Usable usable) {
    return state.getPlacement().getHostsList().stream()
        .filter(host -> usable.process(host) != null)
        .findFirst()
        .orElse(null);
  }

  /** Complete first; then the planner's choice; then no change, which fails no request. */
  private static int merit(ShardState state, String host) {
    int placedAt = state.getPlacement().getHostsList().indexOf(host);
    boolean complete = state.getCompleteList().contains(host);
    boolean leads = state.hasOpen() && state.getOpen().getMembers(0).getHost().equals(host);
    return (complete ? 8 : 0)
        + (complete && placedAt == 0 ? 4 : 0)
        + (leads ? 2 : 0)
        + (placedAt >= 0 ? 1 : 0);
  }
}
