package io.tenure.sim.model;

import io.tenure.sim.model.Group.Keepers;
import io.tenure.sim.model.Group.Loss;
import io.tenure.sim.model.Step.Act;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/** What hosts and game servers can do next: moves, handovers and salvage. */
final class HostSteps {
  private record Outcome(Head head, int list) {}

  private final State state;
  private final Group group;
  private final List<Step> steps;

  /** The answers while nothing is dark. */
  private final List<Shown> lit;

  HostSteps(State state, List<Step> steps) {
    this.state = state;
    group = state.group;
    this.steps = steps;
    lit = Shown.survey(state, 0);
  }

  void addAll() {
    for (int id = 0; id < lit.size(); id++) {
      if (!group.canCommit(id)) {
        continue;
      }
      Group.Seat seat = group.seat(id);
      if (lit.get(id).isSure()) {
        addUses(id, lit.get(id).head());
      }
      if (seat.loss != Loss.NOTHING) {
        addSalvage(id);
      }
      if (seat.current().home.isNone()
          && seat.unfinished().stream()
              .anyMatch(list -> !list.home.isNone() || !list.copy.isNone())) {
        addHandovers(id);
      }
    }
  }

  private void addUses(int seat, Head head) {
    if (head.unconfirmed()) {
      State next = state.next();
      next.save(seat);
      steps.add(new Step(Act.CONFIRM, seat, 0, next));
    } else if (head.isHeld() && state.moves < state.bounds.moves()) {
      for (int to = 0; to < lit.size(); to++) {
        if (to != seat && group.seat(to).removedIn == 0 && group.canCommit(to)) {
          addMove(Act.MOVE, seat, to, head);
          if (state.mayBreak()) {
            addMove(Act.DEPART, seat, to, head);
          }
          if (state.mayBreak() && group.seat(to).current().hasStandby()) {
            addMove(Act.MOVE_UNCOPIED, seat, to, head);
          }
        }
      }
    } else if (head.isCarrying()) {
      addCollection(seat, head);
    }
  }

  private void addMove(Act act, int from, int to, Head head) {
    int generation = head.generation() + 1;
    boolean arrives = act != Act.DEPART && lit.get(to).head().generation() < generation;
    boolean received = arrives && act == Act.MOVE;
    State next = state.next();
    next.moves++;
    next.breaks += act == Act.MOVE ? 0 : 1;
    Head left =
        received ? Head.pointer(to, generation) : Head.carrying(to, head.write(), generation);
    next.commit(from, left, false);
    if (arrives) {
      next.commit(to, Head.held(head.write(), generation).marked(!received, false), true);
    }
    if (received && next.broken == null) {
      next.save(to);
    }
    steps.add(new Step(act, from, to, next));
  }

  /** The sender is never told, and so goes on carrying it. */
  private void addCollection(int from, Head carried) {
    int to = carried.to();
    if (lit.get(to).isSure()
        && lit.get(to).head().generation() < carried.generation()
        && group.seat(to).loss == Loss.NOTHING
        && group.canCommit(to)) {
      State next = state.next();
      next.commit(to, Head.held(carried.write(), carried.generation()), true);
      if (next.broken == null) {
        next.save(to);
      }
      steps.add(new Step(Act.COLLECT, from, to, next));
    }
  }

  /** One for each outcome that any set of dark clusters can give. */
  private void addHandovers(int seat) {
    var seen = new HashSet<Outcome>();
    State.LateVerdict late = state.late;
    for (int dark = 0; dark < 1 << state.bounds.clusters(); dark++) {
      Shown own = Shown.read(state, seat, dark);
      if (late != null
          && late.seat() == seat
          && own.isCandidate()
          && own.head().equals(late.about())) {
        steps.add(new Step(Act.COMMIT, seat, dark, inherited(seat, own, late.verdict(), false)));
        late = null;
      }
      Head head =
          own.isCandidate()
              ? new Hearing(state, seat, Shown.survey(state, dark)).verdict().orElse(Head.NONE)
              : own.head();
      if (head.isNone() || !seen.add(new Outcome(head, own.list()))) {
        continue;
      }
      steps.add(new Step(Act.INHERIT, seat, dark, inherited(seat, own, head, false)));
      steps.add(new Step(Act.INHERIT_AND_FINISH, seat, dark, inherited(seat, own, head, true)));
      if (own.isCandidate() && head.hasState() && state.mayBreak() && state.late == null) {
        State next = state.next();
        next.breaks++;
        next.late = new State.LateVerdict(seat, own.head(), head);
        steps.add(new Step(Act.HEAR, seat, dark, next));
      }
    }
  }

  private State inherited(int id, Shown shown, Head head, boolean finishes) {
    State next = state.next();
    next.commit(id, head.isHeld() ? head.at(head.generation() + 1) : head, true);
    Group.Seat seat = next.group.seat(id);
    Keepers source = seat.lists.get(shown.list());
    if (finishes) {
      for (Keepers list : seat.unfinished()) {
        list.home = Head.NONE;
        list.copy = Head.NONE;
      }
      seat.firstUnfinished = seat.lists.size() - 1;
    } else if (!source.hadStandby()) {
      source.home = source.home.marked(source.home.unconfirmed(), true);
    }
    return next;
  }

  /** Every seat must answer, beyond doubt. An object that is lost is at once started again. */
  private void addSalvage(int seat) {
    Head latest = Head.NONE;
    for (int id = 0; id < lit.size(); id++) {
      Shown shown = lit.get(id);
      if (!shown.isSure() && !(id == seat && isLeftToSalvage(seat))) {
        return;
      }
      latest =
          shown.isSure() && shown.head().lateness() > latest.lateness() ? shown.head() : latest;
    }
    Shown own = lit.get(seat);
    boolean endsHere = latest.isNone() ? seat == 0 : latest.leadsTo(seat);
    if (!endsHere
        || (own.isSure() && own.head().generation() >= Math.max(1, latest.generation()))) {
      return;
    }
    boolean keeps = latest.isCarrying() && group.seat(seat).loss == Loss.LATEST_CHANGES;
    if (keeps
        && group.seats.stream().anyMatch(each -> each.loss == Loss.SHARD)
        && !group.areLossesAgreed(group.rebuildsSince(seat, 0))) {
      return;
    }
    State next = state.next();
    int write = keeps ? latest.write() : ++next.lastWrite;
    next.commit(seat, Head.held(write, Head.generationOfEra(group.era)), true);
    steps.add(new Step(Act.SALVAGE, seat, 0, next));
  }

  private boolean isLeftToSalvage(int seat) {
    return lit.get(seat).isCandidate()
        && new Hearing(state, seat, lit).verdict().equals(Optional.of(Head.NONE));
  }
}
