package io.tenure.core.directory;

import io.tenure.core.wire.DirectoryEntry;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The answers to one round: those of a quorum of each voting list, the oldest list's first. */
record Votes(List<List<DirectoryEntry>> byList) {
  boolean allAre(long ballot, int home) {
    return all().stream().allMatch(v -> v.getBallot() == ballot && v.getFirstHome() == home);
  }

  /**
   * The one value that the answers of majorities leave possibly chosen, or 0. A fast quorum is
   * large enough that a value chosen by it is the commonest in any majority. Only the oldest list
   * is sure to have had a say in every fast ballot, so the others' fast votes prove nothing.
   */
  int mustPropose() {
    boolean classic = all().stream().anyMatch(entry -> rank(entry) > Acceptor.FAST_BALLOT);
    List<DirectoryEntry> entries = classic ? all() : byList.getFirst();
    long highest = entries.stream().mapToLong(Votes::rank).max().orElse(0);
    List<Integer> homes =
        entries.stream().filter(e -> rank(e) == highest).map(DirectoryEntry::getFirstHome).toList();
    return Collections.max(homes, Comparator.comparingInt(h -> Collections.frequency(homes, h)));
  }

  List<DirectoryEntry> all() {
    return byList.size() == 1 ? byList.getFirst() : byList.stream().flatMap(List::stream).toList();
  }

  private static long rank(DirectoryEntry entry) {
    return entry.getDecided() ? Long.MAX_VALUE : entry.getBallot();
  }
}
