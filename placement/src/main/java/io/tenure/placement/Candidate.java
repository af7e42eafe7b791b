package io.tenure.placement;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A host as a place for one replica: what it costs alone, and which caps it shares with others. */
final class Candidate implements Comparable<Candidate> {
  /** In place of a group, where the rule lets this host ignore the others. */
  static final int FREE = -1;

  final Site site;
  final Cost cost;
  // By shared rule.
  final int[] groups;
  private final int[] caps;
  private final long lot;
  private @Nullable String kind;

  Candidate(Site site, Cost cost, int[] groups, int[] caps) {
    this.site = site;
    this.cost = cost;
    this.groups = groups;
    this.caps = caps;
    // Ties are drawn afresh at every load. In a fixed order the same hosts would always be placed
    // together, and the repair of one would fall on the same two.
    long mixed = (site.name().hashCode() + ((long) site.shards() << 32)) * 0x9E3779B97F4A7C15L;
    this.lot = (mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L;
  }

  /** The same host, for a search that heeds only these of the shared rules. */
  Candidate seenBy(List<Integer> rules) {
    var fewerGroups = new int[rules.size()];
    var fewerCaps = new int[rules.size()];
    Arrays.setAll(fewerGroups, i -> groups[rules.get(i)]);
    Arrays.setAll(fewerCaps, i -> caps[rules.get(i)]);
    return new Candidate(site, cost, fewerGroups, fewerCaps);
  }

  Candidate withNearness(int nearness) {
    return nearness == 0 ? this : new Candidate(site, cost.withNearness(nearness), groups, caps);
  }

  /** How many of a layout's replicas its group may hold. */
  int cap(int rule, int size) {
    return groups[rule] == FREE ? size : caps[rule];
  }

  /** Whether its group has room for it beside these others. */
  boolean fits(int rule, List<Candidate> others) {
    int held = 0;
    for (int i = 0; i < others.size(); i++) {
      held += others.get(i).groups[rule] == groups[rule] ? 1 : 0;
    }
    return groups[rule] == FREE || held < caps[rule];
  }

  /** What other hosts can tell of it: its groups, and its name unless those shut it out anyway. */
  Object kind() {
    if (kind == null) {
      boolean alone =
          IntStream.range(0, groups.length).anyMatch(rule -> !fits(rule, List.of(this)));
      kind = Arrays.toString(groups) + cost.withoutLoad() + (alone ? "" : site.name());
    }
    return kind;
  }

  boolean sameGroupsAs(Candidate other) {
    return Arrays.equals(groups, other.groups);
  }

  @Override
  public int compareTo(Candidate other) {
    int order = cost.compareTo(other.cost);
    if (order == 0) {
      order = Integer.compare(site.shards(), other.site.shards());
    }
    if (order == 0) {
      order = Long.compare(lot, other.lot);
    }
    return order != 0 ? order : site.name().compareTo(other.site.name());
  }
}
