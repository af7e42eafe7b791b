package io.tenure.sim.model;

import io.tenure.sim.model.Group.Keepers;
import io.tenure.sim.model.Group.Loss;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a seat's present holder answers, as the core's {@code Heir} and {@code ListReader} would.
 *
 * @param list the index of the earlier list that has the record
 * @param rebuilds those that may have made it forget something
 */
record Shown(
    Answer answer, Head head, int list, int rebuilds, boolean unconfirmed, boolean fenced) {
  enum Answer {
    SILENT,
    STRANDED,
    SURE,
    /** An earlier list has the record, and it needs no verdict. */
    UNINHERITED,
    CANDIDATE
  }

  private Shown(Answer answer, Head head) {
    this(answer, head, 0, 0, false, false);
  }

  /** Of every seat, while the clusters in that mask are dark. */
  static List<Shown> survey(State state, int dark) {
    return IntStream.range(0, state.group.seats.size())
        .mapToObj(seat -> read(state, seat, dark))
        .toList();
  }

  static Shown read(State state, int id, int dark) {
    Group group = state.group;
    Group.Seat seat = group.seat(id);
    if (!answers(group, group.siteOf(seat.current()), dark)) {
      return new Shown(Answer.SILENT, Head.NONE);
    }
    if (!seat.current().home.isNone()) {
      return new Shown(Answer.SURE, seat.current().home);
    }
    boolean afterLoss = false;
    for (int index = seat.lists.size() - 2; index >= seat.firstUnfinished; index--) {
      Keepers list = seat.lists.get(index);
      if (list.holderLoss == Loss.SHARD && !list.hasStandby()) {
        afterLoss = true;
        continue;
      }
      if (afterLoss && list.hadStandby()) {
        break;
      }
      Head found = list.home;
      boolean unconfirmed = found.unconfirmed() && group.era > 0;
      boolean holderAnswers = answers(group, group.siteOf(list), dark);
      if (list.hasStandby() && (list.holderLoss != Loss.NOTHING || unconfirmed || !holderAnswers)) {
        if (!answers(group, list.standby, dark)) {
          return new Shown(Answer.SILENT, Head.NONE);
        }
        found = list.copy;
        unconfirmed = false;
      } else if (!holderAnswers) {
        return new Shown(list.hadStandby() ? Answer.SILENT : Answer.STRANDED, Head.NONE);
      }
      if (afterLoss && found.read()) {
        break;
      }
      if (!found.isNone()) {
        int rebuilds = group.rebuildsSince(id, index);
        boolean fenced = state.rule().hasSecondLine() && found.hasState() && group.isFenced(list);
        Answer answer =
            rebuilds != 0 || unconfirmed || fenced ? Answer.CANDIDATE : Answer.UNINHERITED;
        return new Shown(answer, found.marked(false, false), index, rebuilds, unconfirmed, fenced);
      }
    }
    return new Shown(Answer.SURE, Head.NONE);
  }

  private static boolean answers(Group group, int cluster, int dark) {
    return group.isOpen(cluster) && (dark >> cluster & 1) == 0;
  }

  boolean isRefusal() {
    return answer == Answer.SILENT || answer == Answer.STRANDED;
  }

  boolean isCandidate() {
    return answer == Answer.CANDIDATE;
  }

  boolean isSure() {
    return answer == Answer.SURE;
  }
}
