package io.tenure.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes room under a strict {@code shards} rule. The {@link Placer} sees one shard at a time, so it
 * finds no layout while the hosts that would do are full of replicas that could be elsewhere. This
 * finds the shortest chain of moves that ends at a host with room: an augmenting path.
 */
public final class Reshuffle {
  /** A replica of a shard goes to a host, to make room for the step before. */
  private record Step(int shard, List<String> layout, String to, @Nullable Step before) {
    boolean follows(int other) {
      return shard == other || (before != null && before.follows(other));
    }
  }

  private final Policy policy;
  private final Policy uncapped;
  private final Placer placer;
  private final List<List<String>> layouts;

  /** Hosts from which no chain was found. None will be until something moves. */
  private final Set<String> tried = new HashSet<>();

  /**
   * @param layouts the shards that may move, which the placer's loads include. It changes both
   */
  public Reshuffle(Policy policy, Placer placer, List<List<String>> layouts) {
    this.policy = policy;
    this.placer = placer;
    this.layouts = layouts;
    uncapped =
        new Policy(
            policy.replicas(), policy.rules().stream().filter(rule -> !isCap(rule)).toList());
  }

  public static boolean canHelp(Policy policy) {
    return policy.rules().stream().anyMatch(Reshuffle::isCap);
  }

  private static boolean isCap(Rule rule) {
    return rule.strict() && rule.tag().equals(Site.SHARDS);
  }

  /** Gives a shard a full layout of willing hosts, or else changes nothing. */
  public boolean mend(int shard) {
    if (!canHelp(policy)) {
      return false;
    }
    List<List<String>> before = List.copyOf(layouts);
    set(shard, before.get(shard).stream().filter(this::mayStay).toList());
    boolean found = true;
    while (found && layouts.get(shard).size() < policy.replicas()) {
      found = addReplica(shard);
    }
    if (found && policy.broken(sites(layouts.get(shard))) == null) {
      return true;
    }
    for (int each = 0; each < before.size(); each++) {
      set(each, before.get(each));
    }
    return false;
  }

  private boolean mayStay(String host) {
    return placer.keeps(host) && policy.excluding(placer.site(host)) == null;
  }

  private boolean addReplica(int shard) {
    Queue<Step> steps = new ArrayDeque<>();
    List<String> willing = placer.willing();
    offer(shard, layouts.get(shard), willing, null, steps);
    while (!steps.isEmpty()) {
      Step step = steps.remove();
      Site host = placer.site(step.to());
      if (policy.excluding(host.withShards(host.shards() + 1)) == null) {
        for (Step each = step; each != null; each = each.before()) {
          set(each.shard(), each.layout());
        }
        tried.clear();
        return true;
      }
      for (int other = 0; other < layouts.size() && mayStay(step.to()); other++) {
        if (layouts.get(other).contains(step.to()) && !step.follows(other)) {
          var rest = new ArrayList<>(layouts.get(other));
          rest.remove(step.to());
          offer(other, rest, willing, step, steps);
        }
      }
    }
    return false;
  }

  private void offer(
      int shard, List<String> rest, List<String> willing, @Nullable Step before, Queue<Step> into) {
    for (String host : willing) {
      if (!tried.contains(host) && !rest.contains(host)) {
        var layout = new ArrayList<>(rest);
        layout.add(host);
        if (uncapped.broken(sites(layout)) == null) {
          tried.add(host);
          into.add(new Step(shard, layout, host, before));
        }
      }
    }
  }

  private List<Site> sites(List<String> layout) {
    return layout.stream().filter(placer::has).map(placer::site).toList();
  }

  private void set(int shard, List<String> layout) {
    placer.move(layouts.set(shard, layout), layout);
  }
}
