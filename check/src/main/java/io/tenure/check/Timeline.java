package io.tenure.check;

import io.tenure.check.Call.Op;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/** The checks on one object that rest on which calls ended before others began. */
final class Timeline {
  private static final Comparator<Call> BY_EPOCH = Comparator.comparingLong(Call::epoch);
  private static final Comparator<Call> BY_VERSION = BY_EPOCH.thenComparingLong(Call::version);

  private final List<Call> calls;
  private final long toleranceUs;
  private final Findings findings;
  private final Frontier shown;

  Timeline(List<Call> calls, long toleranceUs, Findings findings) {
    this.calls = calls;
    this.toleranceUs = toleranceUs;
    this.findings = findings;
    shown = new Frontier(calls, Call::showsState, Call::endUs, BY_VERSION);
  }

  /** Sound on any part of an object's history. */
  void checkOrder() {
    var ended =
        new Frontier(
            calls, call -> call.ok(Op.RELEASE) || call.ok(Op.DELETE), Call::endUs, BY_EPOCH);
    for (Call call : calls) {
      if (call.showsState()) {
        checkAgainstEarlier(call);
        Call end = ended.before(call.startUs() - toleranceUs);
        if (end != null && end.epoch() >= call.epoch()) {
          findings.add(stale(call), end, call);
        }
      } else if (call.op() == Op.HELD && call.endUs() > call.startUs()) {
        Call next = shown.before(call.endUs() - toleranceUs);
        if (next != null && next.epoch() > call.epoch()) {
          findings.add(Promise.OWNERS_NEVER_OVERLAP, call, next);
        }
      }
    }
  }

  /** Needs the object's whole history, since any client's delete would explain the answer. */
  void checkNotFound() {
    var deletes =
        new Frontier(
            calls,
            call -> call.op() == Op.DELETE && call.mayHaveHappened(),
            Call::startUs,
            BY_EPOCH);
    for (Call call : calls) {
      if (call.outcome().equals("NOT_FOUND")) {
        Call proof = shown.before(call.startUs() - toleranceUs);
        Call delete = deletes.before(call.endUs() + toleranceUs + 1);
        if (proof != null && (delete == null || delete.epoch() < proof.epoch())) {
          findings.add(Promise.WRITTEN_NEVER_LOST, proof, call);
        }
      }
    }
  }

  /** Needs the object's whole history, since any client's write would explain the answer. */
  void checkLooks(OlderCopies olderCopies) {
    for (Call look : calls) {
      Call floor = look.ok(Op.LOOK) ? shown.before(look.startUs() - toleranceUs) : null;
      if (floor != null
          && calls.stream().noneMatch(call -> explains(call, look, floor))
          && !olderCopies.explain(look, calls, call -> call.endUs() < look.startUs())) {
        findings.add(Promise.OWNER_SEES_EVERYTHING, floor, look);
      }
    }
  }

  /** Whether the call could have left what the look shows, no earlier than {@code floor}. */
  private boolean explains(Call call, Call look, Call floor) {
    if (!call.mayHaveHappened() || call.startUs() > look.endUs() + toleranceUs) {
      return false;
    }
    boolean empties =
        (call.op() == Op.DELETE && call.epoch() >= floor.epoch())
            || (call.acceptLoss() && (!call.ok() || call.epoch() > floor.epoch()));
    return (empties && look.version() == 0 && look.state() == 0)
        || ((call.showsState() || call.saves())
            && call.version() == look.version()
            && call.state() == look.state()
            && BY_VERSION.compare(call, floor) >= 0);
  }

  /**
   * Needs the object's whole history, since any client may have created it. Histories that have no
   * prefetches need not say who creates, so only prefetched names are judged.
   */
  void checkPrefetched() {
    if (calls.stream().noneMatch(call -> call.op() == Op.PREFETCH && !call.minted())) {
      return;
    }
    var absences =
        new Frontier(calls, call -> call.outcome().equals("NOT_FOUND"), Call::endUs, BY_EPOCH);
    // A late copy of any such claim may create the object, long after the claim was answered.
    List<Call> firstCreators =
        calls.stream()
            .filter(call -> call.mayHaveHappened() && (call.create() || call.acceptLoss()))
            .sorted(Comparator.comparingLong(Call::startUs))
            .limit(2)
            .toList();
    for (Call grant : calls) {
      Call absence = absences.before(grant.startUs() - toleranceUs);
      if (grant.ok(Op.ACTIVATE)
          && !grant.created()
          && absence != null
          && firstCreators.stream()
              .noneMatch(
                  other ->
                      !other.equals(grant) && other.startUs() <= grant.endUs() + toleranceUs)) {
        findings.add(Promise.PREFETCH_CREATES_NOTHING, absence, grant);
      }
    }
  }

  /** Needs the object's whole history, since any client may have taken it. */
  void checkEvictions(Set<String> steadyClusters) {
    var takes =
        new Frontier(calls, Call::take, Call::startUs, Comparator.comparingLong(Timeline::reach));
    for (Call span : calls) {
      if (steadyClusters.contains(span.cluster()) && lost(span)) {
        Call take = takes.before(span.endUs() + toleranceUs + 1);
        if (take == null || reach(take) < span.startUs() - toleranceUs) {
          findings.add(Promise.NO_EVICTION, span);
        }
      }
    }
  }

  private boolean lost(Call span) {
    return span.outcome().equals(Call.EVICTED)
        || (span.outcome().equals(Call.GIVEN_UP) && !hadTwoWriters(span.epoch()));
  }

  /** An owner that sends two states for one version has itself to blame for the doubt. */
  private boolean hadTwoWriters(long epoch) {
    var states = new HashMap<Long, Long>();
    for (Call call : calls) {
      if (call.op() == Op.WRITE
          && call.epoch() == epoch
          && (call.mayHaveHappened() || call.outcome().equals("WRONG_VERSION"))
          && states.computeIfAbsent(call.version(), _ -> call.state()) != call.state()) {
        return true;
      }
    }
    return false;
  }

  private void checkAgainstEarlier(Call call) {
    Call earlier = shown.before(call.startUs() - toleranceUs);
    if (earlier == null) {
      return;
    }
    if (earlier.epoch() > call.epoch()) {
      findings.add(stale(call), earlier, call);
    } else if (call.op() != Op.WRITE
        && earlier.epoch() == call.epoch()
        && earlier.version() > call.version()) {
      findings.add(Promise.OWNER_SEES_EVERYTHING, earlier, call);
    }
  }

  private static Promise stale(Call call) {
    return call.op() == Op.ACTIVATE ? Promise.EPOCHS_RISE : Promise.STALE_EPOCH_REJECTED;
  }

  /** Until when a call may have been at work. */
  private static long reach(Call call) {
    return call.mayHaveHappened() && !call.ok() ? Long.MAX_VALUE : call.endUs();
  }
}
