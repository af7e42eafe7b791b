package io.tenure.core.shard;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.wire.TermProgressOrBuilder;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Small questions about terms and their members. */
public final class Terms {
  /** Why a placement in one rack is unmet. Other hosts know it by its words. */
  public static final String NEEDS_TWO_RACKS =
      "a save must be in two racks, and only one is available; bring another rack's hosts back, or drain them to go on in one";

  private Terms() {}

  /** The last term issued, open or not. */
  public static ShardTerm latest(ShardState state) {
    return state.hasNext() ? state.getNext() : state.getOpen();
  }

  /** The process that is to lead the shard; null before its first term, or after a recovery. */
  public static @Nullable ShardMember primary(ShardState state) {
    ShardTerm term = state.getRecovering() ? state.getNext() : latest(state);
    return term.getMembersCount() == 0 ? null : term.getMembers(0);
  }

  /** Whether the open term's primary is to be a backup in the next. */
  public static boolean isHandingOver(ShardState state) {
    if (!state.hasNext() || state.getOpen().getMembersCount() == 0) {
      return false;
    }
    ShardMember last = state.getOpen().getMembers(0);
    return has(state.getNext(), last)
        && !state.getNext().getMembers(0).getHost().equals(last.getHost());
  }

  public static List<String> hosts(ShardTerm term) {
    return term.getMembersList().stream().map(ShardMember::getHost).toList();
  }

  /** The hosts of the terms that may have made the latest commit. */
  public static List<String> holders(ShardState state) {
    return Stream.concat(hosts(state.getOpen()).stream(), hosts(state.getEarly()).stream())
        .distinct()
        .toList();
  }

  public static ShardMember member(Peer peer) {
    return ShardMember.newBuilder().setHost(peer.name()).setIncarnation(peer.incarnation()).build();
  }

  public static boolean is(@Nullable ShardMember member, Peer peer) {
    return member != null
        && member.getIncarnation() == peer.incarnation()
        && member.getHost().equals(peer.name());
  }

  /** Whether that run of that host is a member, leaving or not. */
  public static boolean has(ShardTerm term, ShardMember member) {
    for (ShardMember each : term.getMembersList()) {
      if (each.getIncarnation() == member.getIncarnation()
          && each.getHost().equals(member.getHost())) {
        return true;
      }
    }
    return false;
  }

  public static boolean includes(ShardTerm term, Peer peer) {
    for (int at = 0; at < term.getMembersCount(); at++) {
      if (is(term.getMembers(at), peer)) {
        return true;
      }
    }
    return false;
  }

  public static boolean isShortHanded(ShardTerm term) {
    return term.getMembersCount() < term.getReplicas();
  }

  /** Whether the report shows a full set of complete members, so that no former one is needed. */
  public static boolean settles(ShardTerm term, TermProgressOrBuilder progress) {
    return progress.getCompleteCount() == term.getMembersCount()
        && !isShortHanded(term)
        && !progress.getFallsShort();
  }

  /** Whether the term would save writes where the planner has since said that they may not go. */
  public static boolean overruled(ShardTerm term, ShardPlacement placement) {
    return term.getUnmet().isEmpty()
        && (!placement.getUnmet().isEmpty()
            || term.getMembersList().stream()
                .anyMatch(
                    each ->
                        !each.getLeaving() && !placement.getHostsList().contains(each.getHost())));
  }

  /** Whether fewer of its members are complete than it should have replicas. */
  public static boolean lacksACopy(@Nullable ShardState state) {
    return state != null && state.getCompleteCount() < state.getPlacement().getReplicas();
  }

  /** How many of its members count as replicas. */
  public static int counted(ShardTerm term) {
    return (int) term.getMembersList().stream().filter(member -> !member.getLeaving()).count();
  }

  /**
   * Whether it may acknowledge a whole record. One with no state needs no rule of its class to be
   * met.
   */
  public static boolean canSave(ShardTerm term) {
    return counted(term) >= term.getReplicas() && !term.getInOneRack();
  }

  /** A term since which no whole record has been acknowledged but in that term itself. */
  public static long lastSaving(ShardState state) {
    return canSave(state.getOpen()) || state.getEarlierSavingTerm() == 0
        ? state.getOpen().getNumber()
        : state.getEarlierSavingTerm();
  }

  /** How far a disk goes whose last term is that one, unless it was put back; 0 if unknown. */
  public static long savedThrough(ShardState state, long term) {
    return term == lastSaving(state) && term < state.getOpen().getNumber()
        ? state.getEarlierSavedThrough()
        : 0;
  }

  public static boolean isRecoveringDirectory(ShardState state) {
    return state.getRecovering() && state.getPlacement().getTable() == ShardId.DIRECTORY;
  }

  /** Whether the open term can serve only once a former member has supplied what it lacks. */
  public static boolean lacksCompleteMember(ShardState state) {
    return state.getPrimaryFilling() && state.getCompleteCount() == 0 && !state.hasNext();
  }

  /** Whether the shard was given up, and has committed nothing since. */
  public static boolean startsOver(ShardState state) {
    return state.getGivenUpIn() > 0 && !state.hasOpen() && !state.getRecovering();
  }

  /**
   * Whether the shard's rules have never been met, so that it has no state. A rebuilt controller
   * may have forgotten that they were, which only the disks can tell.
   */
  public static boolean isVacant(ShardState state) {
    return state.getPlacement().getVacant() && !state.getRecovering() && !state.getMaybeOccupied();
  }

  /** Whether any of these hosts is placed, a member, or about to be one. */
  public static boolean involves(ShardState state, Set<String> hosts) {
    return !Collections.disjoint(hosts, state.getPlacement().getHostsList())
        || involves(state.getOpen(), hosts)
        || involves(state.getEarly(), hosts)
        || involves(state.getNext(), hosts);
  }

  private static boolean involves(ShardTerm term, Set<String> hosts) {
    for (int at = 0; at < term.getMembersCount(); at++) {
      if (hosts.contains(term.getMembers(at).getHost())) {
        return true;
      }
    }
    return false;
  }

  /** The member's process, if the roster has it as up and not restarted since. */
  public static @Nullable Peer running(@Nullable ShardMember member, Hosts roster) {
    Roster.Host host = member == null ? null : roster.host(member.getHost());
    return host != null && host.up() && is(member, host.peer()) ? host.peer() : null;
  }
}
