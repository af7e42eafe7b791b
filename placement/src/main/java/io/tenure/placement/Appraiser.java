package io.tenure.placement;

import io.tenure.placement.Placer.Access;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a policy to one host at a time, leaving to the search only the caps that hosts share. */
final class Appraiser {
  // Dearer than any copy: a crowded replica moves to a roomy host, and never to a crowded one.
  private static final int CROWDED = Copy.State.ABSENT.price + 1;

  /** Dearer than a fresh copy on a crowded host. */
  private static final int AVOIDED = 2 * CROWDED;

  private final Policy policy;
  private final double headroom;
  private final List<Safeguard> safeguards;
  private final List<SharedCap> shared;
  private final Map<String, Integer> groupNumbers = new HashMap<>();

  Appraiser(Policy policy, List<Safeguard> safeguards, double headroom) {
    this.policy = policy;
    this.headroom = headroom;
    this.safeguards = safeguards;
    Stream<SharedCap> ofRules =
        policy.rules().stream()
            .filter(rule -> !(rule.form() instanceof Form.Every))
            .map(rule -> SharedCap.of(rule, policy.replicas()));
    shared = Stream.concat(ofRules, safeguards.stream().map(SharedCap::of)).toList();
  }

  List<SharedCap> shared() {
    return shared;
  }

  /** The same caps in the same order, with the racks' vital safeguard as a strict one. */
  List<SharedCap> demandingTwoRacks() {
    Stream<SharedCap> ofSafeguards =
        safeguards.stream()
            .map(
                each ->
                    each.vital() && each.domain().equals(Domain.RACK)
                        ? SharedCap.of(each).demanded()
                        : SharedCap.of(each));
    return Stream.concat(shared.stream().limit(shared.size() - safeguards.size()), ofSafeguards)
        .toList();
  }

  /**
   * Null if a strict rule excludes the host.
   *
   * @param load its replicas of this class now
   */
  @Nullable Candidate appraise(Site now, int load, Copy.State state, Access access) {
    int added = state.counted() ? 0 : 1;
    Site site = now.withShards(now.shards() + added);
    if (policy.excluding(site) != null) {
      return null;
    }
    // Arriving takes twice the headroom that staying does, so a copy does not bounce between hosts.
    // An older copy has its room already.
    Site tight = site.withHeadroom(headroom * (state == Copy.State.ABSENT ? 2 : 1));
    int copying = state.price + (headroom > 0 && policy.excluding(tight) != null ? CROWDED : 0);
    copying += access == Access.AVOIDED ? AVOIDED : 0;
    Site judged = state.counted() ? site : tight;
    int breaches = 0;
    long miss = 0;
    for (Rule rule : policy.rules()) {
      if (!rule.strict() && rule.excludes(judged, policy.replicas())) {
        breaches += SharedCap.PREFERENCE;
        if (rule.form() instanceof Form.Every(Condition condition) && !condition.holds(site)) {
          miss += Math.round(coarse(condition.miss(site)) * 1e9);
        }
      }
    }
    int[] groups = new int[shared.size()];
    int[] caps = new int[shared.size()];
    for (int i = 0; i < groups.length; i++) {
      SharedCap rule = shared.get(i);
      String group = rule.group().apply(rule.strict() ? site : judged);
      caps[i] = rule.cap().applyAsInt(group);
      // A cap of nothing was charged above, and one of everything cannot be reached.
      boolean free = caps[i] <= 0 || caps[i] >= policy.replicas();
      groups[i] =
          free ? Candidate.FREE : groupNumbers.computeIfAbsent(group, _ -> groupNumbers.size());
    }
    boolean leaving =
        access == Access.LEAVING || (access == Access.FULL && state != Copy.State.COMPLETE);
    var cost = new Cost(leaving ? 1 : 0, breaches, copying, miss, 0, (long) load + added);
    return new Candidate(site, cost, groups, caps);
  }

  /** Misses within the headroom of each other tie, or a few bytes would decide every shard. */
  private double coarse(double miss) {
    return headroom == 0 ? miss : Math.floor(miss / headroom) * headroom;
  }
}
