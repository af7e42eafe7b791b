package io.tenure.core.handover;

import io.tenure.core.Settings;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.List;

/**
 * A superseded list whose records this cluster must pass on.
 *
 * @param member the seat as which this cluster is on the list
 * @param members how many the list has
 */
record Duty(
    Role role, int table, int subject, int index, int holderSince, int member, int members) {
  enum Role {
    /** The holder stays, and commits its records again with the new standbys. */
    RECOMMIT,
    /** The holder was retired, and has its heir adopt each record. */
    BEQUEATH,
    /** A standby does the same for a retired holder that has not done it. */
    STAND_IN,
    /** A directory member carries each entry into the current list. */
    CARRY
  }

  static List<Duty> all(ConfigView configView, Settings settings) {
    var duties = new ArrayList<Duty>();
    for (ConfigView.Superseded superseded : configView.unfinishedOfOurs()) {
      ListChain chain = superseded.chain();
      KeeperList list = superseded.list();
      for (int member : list.getMembersList()) {
        if (!configView.isOurs(member)) {
          continue;
        }
        Role role = role(chain, list, member);
        if (role != Role.STAND_IN || isOutwaited(configView, settings, list)) {
          duties.add(
              new Duty(
                  role,
                  chain.getTable(),
                  chain.getSubject(),
                  list.getIndex(),
                  list.getHolderSince(),
                  member,
                  list.getMembersCount()));
        }
      }
    }
    return duties;
  }

  boolean covers(Key key) {
    return key.subject() == subject
        && switch (role) {
          case RECOMMIT, BEQUEATH -> key.kind() == Key.Kind.HOME && key.list() == holderSince;
          case STAND_IN -> key.kind() == Key.Kind.COPY && key.list() == index;
          case CARRY -> key.kind() == Key.Kind.DIRECTORY && key.list() == index;
        };
  }

  private static Role role(ListChain chain, KeeperList list, int member) {
    if (chain.getTable() == ShardId.DIRECTORY) {
      return Role.CARRY;
    }
    if (member != ConfigView.holder(list)) {
      return Role.STAND_IN;
    }
    boolean stays = list.getHolderSince() == ConfigView.current(chain).getHolderSince();
    return stays ? Role.RECOMMIT : Role.BEQUEATH;
  }

  private static boolean isOutwaited(ConfigView configView, Settings settings, KeeperList list) {
    Seat holder = configView.seat(ConfigView.holder(list));
    return holder.getRemovedVersion() != 0
        && Heir.standingLeftNanos(configView, settings, holder) == 0;
  }
}
