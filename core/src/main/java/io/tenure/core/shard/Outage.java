package io.tenure.core.shard;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard that has no primary, and what it waits for.
 *
 * @param lost no disk has it, so it waits for an operator
 */
public record Outage(ShardId shard, boolean lost, String reason) {
  /** Null if the map and the roster show nothing wrong. */
  public static @Nullable String reason(@Nullable ShardState state, Hosts roster) {
    if (state == null) {
      return "this host has not yet heard from its controller where the shard is";
    }
    if (state.getClosedFor() != 0) {
      return "it is LOST, and `tenure config give-up` has begun to give it up. Run that again; or"
          + " make any other change of configuration, and a disk that is put back counts again";
    }
    if (state.getLost() && state.getMayBeOlder()) {
      return "it is LOST: the hosts that a rebuild gave up may have saved writes that no surviving"
          + " disk has. `tenure cluster recover` shows whether --unchanged opens it, or whether it takes"
          + " --keep-older or `tenure config give-up`";
    }
    if (state.getLost()) {
      return "it is LOST: no surviving disk has all its writes, which were on "
          + String.join(", ", lastHolders(state))
          + ". Put one of those disks back"
          + (mayBeGathered(state)
              ? ", or try `tenure cluster recover --gather` once, as the other disks may have them together"
              : "")
          + (mayBeKept(state)
              ? ", or serve its older states with `tenure cluster recover --keep-older`"
              : "")
          + ". Failing that, see `tenure config give-up`";
    }
    if (Terms.running(Terms.primary(state), roster) != null) {
      if (state.hasNext()) {
        return "its members are being changed";
      }
      List<String> gone =
          state.getOpen().getMembersList().stream()
              .filter(member -> Terms.running(member, roster) == null)
              .map(ShardMember::getHost)
              .toList();
      if (!gone.isEmpty()) {
        return "it waits for a substitute, or for " + String.join(", ", gone) + returnOrRecover();
      }
      return state.getPrimaryFilling()
          ? "its primary is fetching records that it lacks" + from(down(state, roster))
          : null;
    }
    String unmet = state.getPlacement().getUnmet();
    if (!state.hasOpen()) {
      return unmet.isEmpty() ? "it has not been opened yet" : "it cannot be placed: " + unmet;
    }
    if (state.getRecovering()) {
      List<String> silent =
          roster.hosts().stream()
              .filter(host -> !host.up())
              .map(host -> host.peer().name())
              .toList();
      return silent.isEmpty()
          ? "it has yet to be opened after a recovery"
          : "after a recovery it waits for " + String.join(", ", silent) + returnOrRecover();
    }
    List<String> down = down(state, roster);
    return down.isEmpty()
        ? "a new primary is being chosen from the disks of "
            + String.join(", ", Terms.holders(state))
        : "no reachable copy is known to be current; it waits for "
            + String.join(", ", down)
            + returnOrRecover()
            + (unmet.isEmpty() ? "" : "; " + unmet);
  }

  /**
   * Whether a rebuild may open this lost shard. It does without grants and releases, so it asks
   * less of a primary that has gaps, and it needs no disk of a term that took no saves. It would
   * only empty a shard of the directory.
   */
  public static boolean mayBeGathered(ShardState state) {
    return !state.getRecovering()
        && state.getClosedFor() == 0
        && state.getPlacement().getTable() != ShardId.DIRECTORY
        && (state.getPrimaryFilling() || Terms.lastSaving(state) < state.getOpen().getNumber());
  }

  /** Whether a rebuild has found only copies that were put back, which an operator may want. */
  public static boolean mayBeKept(ShardState state) {
    return state.getLost()
        && state.getPutBack()
        && state.getRecovering()
        && state.getClosedFor() == 0;
  }

  private static String returnOrRecover() {
    return " to return, or to be declared lost with `tenure cluster recover`";
  }

  private static String from(List<String> down) {
    return down.isEmpty() ? "" : ", and may need " + String.join(", ", down) + " to return";
  }

  private static List<String> lastHolders(ShardState state) {
    return state.getPrimaryFilling() && state.getFormerCount() > 0
        ? state.getFormerList()
        : Terms.holders(state);
  }

  private static List<String> down(ShardState state, Hosts roster) {
    return lastHolders(state).stream()
        .filter(
            name -> {
              Roster.Host host = roster.host(name);
              return host == null || !host.up();
            })
        .toList();
  }
}
