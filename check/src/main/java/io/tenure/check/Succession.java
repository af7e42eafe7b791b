package io.tenure.check;

import io.tenure.check.Call.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checks on one object that need no clock. Epochs order its owners, and versions each owner's
 * writes, so every owner must start from a state that the one before could have left.
 */
final class Succession {

  private final List<Call> calls;
  private final OlderCopies olderCopies;
  private final Findings findings;

  /** The last state that the previous owner is known to have had; null before the first. */
  private @Nullable Call last;

  /** The previous owner's writes after that, which may or may not have happened. */
  private List<Call> unsettled = List.of();

  private @Nullable Call deleted;
  private boolean maybeDeleted;

  Succession(List<Call> calls, OlderCopies olderCopies, Findings findings) {
    this.olderCopies = olderCopies;
    this.calls = calls;
    this.findings = findings;
  }

  void check() {
    var byEpoch = new TreeMap<Long, List<Call>>();
    for (Call call : calls) {
      if (call.epoch() != 0) {
        byEpoch.computeIfAbsent(call.epoch(), epoch -> new ArrayList<>()).add(call);
      }
    }
    byEpoch.values().forEach(this::follow);
  }

  private void follow(List<Call> tenancy) {
    NavigableMap<Long, Call> known = knownStates(tenancy);
    if (!known.isEmpty()) {
      Call first = known.firstEntry().getValue();
      // A history that starts in the middle of a tenancy has no grant to compare.
      if (tenancy.stream().anyMatch(call -> call.ok(Op.ACTIVATE)) && !goesOnFromOlderCopy(first)) {
        checkInherited(first);
      }
      if (first.op() == Op.UPDATE) {
        checkUpdated(first);
      }
      checkWritten(tenancy, known);
      checkReleased(tenancy);
      last = known.lastEntry().getValue();
      long settled = last.version();
      unsettled =
          tenancy.stream()
              .filter(call -> call.op() == Op.WRITE && mayWrite(call) && call.version() > settled)
              .toList();
      deleted = null;
      maybeDeleted = false;
    } else {
      tenancy.stream().filter(call -> call.op() == Op.UPDATE).forEach(this::noteUnknownUpdate);
    }
    for (Call call : tenancy) {
      if (call.op() == Op.DELETE && call.mayHaveHappened()) {
        maybeDeleted = true;
        deleted = call.ok() ? call : deleted;
      }
    }
  }

  private NavigableMap<Long, Call> knownStates(List<Call> tenancy) {
    var known = new TreeMap<Long, Call>();
    Call owner = null;
    for (Call call : tenancy) {
      if (call.showsState()) {
        owner = owner == null ? call : owner;
        if (owner.session() != call.session()) {
          findings.add(Promise.ONE_OWNER_PER_EPOCH, owner, call);
        }
        Call rival = known.putIfAbsent(call.version(), call);
        if (rival != null && rival.state() != call.state()) {
          findings.add(Promise.ONE_STATE_PER_VERSION, rival, call);
        }
      }
    }
    return known;
  }

  /** A copy that was kept begins a new era, so that no epoch is given out twice. */
  private boolean goesOnFromOlderCopy(Call grant) {
    return last != null
        && (grant.era() > last.era() || olderCopies.followPutBacks())
        && olderCopies.explain(grant, calls, call -> call.epoch() < grant.epoch());
  }

  private void checkInherited(Call grant) {
    boolean fresh = grant.version() == 0 && grant.state() == 0;
    if (deleted != null) {
      // A delete can be lost with an abandoned cluster, like any write.
      if (!fresh || (grant.minted() && !lossAccepted(deleted, grant))) {
        findings.add(Promise.DELETED_STAYS_DELETED, deleted, grant);
      }
      return;
    }
    if (last == null
        || same(last, grant)
        || unsettled.stream().anyMatch(write -> same(write, grant))) {
      return;
    }
    if (fresh) {
      boolean recreated = maybeDeleted && !grant.minted();
      if (!recreated && !lossAccepted(last, grant)) {
        findings.add(Promise.WRITTEN_NEVER_LOST, last, grant);
      }
    } else if (any(
        call ->
            same(call, grant)
                && call.epoch() < grant.epoch()
                && (mayWrite(call) || call.showsState()))) {
      findings.add(Promise.OWNER_SEES_EVERYTHING, last, grant);
    } else {
      findings.add(Promise.ONLY_WRITES_APPEAR, last, grant);
    }
  }

  /** It must follow the version that the owner before it left. A loss begins an era. */
  private void checkUpdated(Call update) {
    if (last == null || update.era() > last.era()) {
      return;
    }
    long before = update.version() - 1;
    boolean follows =
        (before == 0 && maybeDeleted && !update.minted())
            || (deleted == null
                && (last.version() == before
                    || unsettled.stream().anyMatch(write -> write.version() == before)));
    if (!follows) {
      findings.add(Promise.WRITTEN_NEVER_LOST, deleted != null ? deleted : last, update);
    }
  }

  /** If its tag is from after a delete, some claim has made the object again, unheard. */
  private void noteUnknownUpdate(Call update) {
    if (!update.mayHaveHappened()) {
      return;
    }
    if (deleted != null && update.epoch() - 1 > deleted.epoch()) {
      deleted = null;
    }
    unsettled = Stream.concat(unsettled.stream(), Stream.of(update)).toList();
  }

  /** Every state past the first must be this owner's own write, with no version skipped. */
  private void checkWritten(List<Call> tenancy, NavigableMap<Long, Call> known) {
    var writes = new TreeMap<Long, List<Call>>();
    for (Call call : tenancy) {
      if (mayWrite(call)) {
        writes.computeIfAbsent(call.version(), version -> new ArrayList<>()).add(call);
      }
    }
    for (Map.Entry<Long, Call> entry : known.tailMap(known.firstKey(), false).entrySet()) {
      Call shown = entry.getValue();
      long before = shown.version() - 1;
      if (writes.getOrDefault(shown.version(), List.of()).stream()
          .noneMatch(write -> same(write, shown))) {
        findings.add(Promise.ONLY_WRITES_APPEAR, shown);
      } else if (!known.containsKey(before) && !writes.containsKey(before)) {
        findings.add(Promise.ONE_STATE_PER_VERSION, shown);
      }
    }
  }

  /** Whatever a write that releases was told, its own epoch can neither read it nor build on it. */
  private void checkReleased(List<Call> tenancy) {
    for (Call parting : tenancy) {
      if (!(parting.release() && mayWrite(parting))
          || tenancy.stream().anyMatch(rival -> writesButStays(rival, parting.version()))) {
        continue;
      }
      for (Call call : tenancy) {
        if ((call.ok(Op.READ) && call.version() >= parting.version())
            || (call.ok(Op.WRITE) && call.version() > parting.version())) {
          findings.add(Promise.WRITTEN_MEANS_RELEASED, parting, call);
        }
      }
    }
  }

  private static boolean writesButStays(Call call, long version) {
    return mayWrite(call) && !call.release() && call.version() == version;
  }

  /**
   * Only an abandonment raises the era, and only a claim made in between starts the object again.
   */
  private boolean lossAccepted(Call before, Call grant) {
    return grant.era() > before.era()
        && any(
            call ->
                call.acceptLoss()
                    && call.mayHaveHappened()
                    && (!call.ok()
                        || (call.epoch() > before.epoch() && call.epoch() <= grant.epoch())));
  }

  private boolean any(Predicate<Call> test) {
    return calls.stream().anyMatch(test);
  }

  private static boolean mayWrite(Call call) {
    return call.saves() && call.mayHaveHappened();
  }

  private static boolean same(Call one, Call other) {
    return one.version() == other.version() && one.state() == other.state();
  }
}
