package io.tenure.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks histories. Each object is judged alone, so a history may be a sample of the objects. */
public final class Checker {
  private static final int MAX_EXAMPLES = 20;

  private final long toleranceUs;
  private final Set<String> steadyClusters;
  private final OlderCopies olderCopies;
  private final Map<String, Map<Integer, List<Call>>> byObjectAndClock = new LinkedHashMap<>();
  private final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
  private final List<Violation> examples = new ArrayList<>();
  private long calls;
  private long objects;

  /**
   * Makes a checker for one history.
   *
   * @param tolerance how far apart any two of its clocks may be
   * @param steadyClusters those that stayed joined and met no fault, and so may evict no owner
   */
  public Checker(Duration tolerance, Set<String> steadyClusters) {
    this(tolerance, steadyClusters, OlderCopies.NONE);
  }

  /** The same for a group in which operators may have kept older copies. */
  public Checker(Duration tolerance, Set<String> steadyClusters, OlderCopies olderCopies) {
    this.olderCopies = olderCopies;
    this.toleranceUs = tolerance.toNanos() / 1000;
    this.steadyClusters = steadyClusters;
    for (Promise promise : Promise.values()) {
      broken.put(promise, 0L);
    }
  }

  /** Checks calls that were all timed by one clock. */
  public Report check(List<Call> history) {
    history.forEach(call -> add(0, call));
    judge();
    return report();
  }

  /** Checks files, each timed by one clock. More than fits in memory is read in several passes. */
  public Report checkFiles(List<Path> files) throws IOException {
    return checkFiles(files, Runtime.getRuntime().maxMemory() / 3);
  }

  Report checkFiles(List<Path> files, long bytesPerPass) throws IOException {
    long bytes = 0;
    for (Path file : files) {
      bytes += Files.size(file);
    }
    long passes = bytes / bytesPerPass + 1;
    for (long pass = 0; pass < passes; pass++) {
      for (int index = 0; index < files.size(); index++) {
        long part = pass;
        int clock = index;
        HistoryFormat.read(
            files.get(index),
            call -> {
              if (Math.floorMod(call.object().hashCode(), passes) == part) {
                add(clock, call);
              }
            });
      }
      judge();
    }
    return report();
  }

  private void add(int clock, Call call) {
    byObjectAndClock
        .computeIfAbsent(call.object(), object -> new HashMap<>(2))
        .computeIfAbsent(clock, first -> new ArrayList<>())
        .add(call);
  }

  private void judge() {
    for (Map<Integer, List<Call>> byClock : byObjectAndClock.values()) {
      var findings = new Findings();
      var all = new ArrayList<Call>();
      for (List<Call> lines : byClock.values()) {
        List<Call> local = withoutSettledPending(lines);
        all.addAll(local);
        if (byClock.size() > 1) {
          new Timeline(local, 0, findings).checkOrder();
        }
      }
      var timeline = new Timeline(all, byClock.size() > 1 ? toleranceUs : 0, findings);
      timeline.checkOrder();
      timeline.checkNotFound();
      timeline.checkLooks(olderCopies);
      timeline.checkPrefetched();
      timeline.checkEvictions(steadyClusters);
      new Succession(all, olderCopies, findings).check();
      calls += all.size();
      objects++;
      findings.all().forEach(this::note);
    }
    byObjectAndClock.clear();
  }

  private static List<Call> withoutSettledPending(List<Call> lines) {
    record Key(Call.Op op, long session, long startUs) {}
    var pending = new LinkedHashMap<Key, List<Call>>();
    var kept = new ArrayList<Call>(lines.size());
    for (Call call : lines) {
      var key = new Key(call.op(), call.session(), call.startUs());
      if (call.outcome().equals(Call.PENDING)) {
        pending.computeIfAbsent(key, first -> new ArrayList<>(1)).add(call);
      } else {
        pending.computeIfPresent(key, (same, begun) -> settleOne(begun, call) ? null : begun);
        kept.add(call);
      }
    }
    pending.values().forEach(kept::addAll);
    return kept;
  }

  /**
   * Removes the call that the verdict is about, and says whether none is left. Several can begin in
   * one microsecond, as after a pause, so it is the one that asked the same, or else the latest.
   */
  private static boolean settleOne(List<Call> begun, Call verdict) {
    begun.remove(begun.stream().filter(verdict::asksTheSameAs).findFirst().orElse(begun.getLast()));
    return begun.isEmpty();
  }

  private void note(Violation violation) {
    broken.merge(violation.promise(), 1L, Long::sum);
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(violation);
    }
  }

  private Report report() {
    return new Report(examples.isEmpty(), calls, objects, broken, examples);
  }
}
