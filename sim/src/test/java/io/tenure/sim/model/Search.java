package io.tenure.sim.model;

import io.tenure.sim.model.State.Invariant;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Visits every state within some bounds, depth first. */
final class Search {
  /**
   * @param broken for each invariant that can be broken, the shortest story that was met
   * @param acts the kinds of step that were taken
   */
  record Result(long states, Map<Invariant, String> broken, Set<Step.Act> acts) {}

  private final LongSet seen = new LongOpenHashSet();
  private final List<Step> path = new ArrayList<>();
  private final Map<Invariant, List<Step>> shortest = new EnumMap<>(Invariant.class);
  private final Set<Step.Act> acts = EnumSet.noneOf(Step.Act.class);

  private Search() {}

  static Result exhaust(Rule rule, Bounds bounds) {
    var search = new Search();
    search.visit(State.first(bounds, rule));
    var stories = new EnumMap<Invariant, String>(Invariant.class);
    search.shortest.forEach(
        (broken, steps) ->
            stories.put(broken, String.join(", ", steps.stream().map(Step::describe).toList())));
    return new Result(search.seen.size(), stories, search.acts);
  }

  private void visit(State state) {
    if (!seen.add(state.fingerprint())) {
      return;
    }
    for (Step step : Step.from(state)) {
      path.add(step);
      acts.add(step.act());
      Invariant broken = step.next().broken;
      // No upgrade can mend what 0.5.0 has already served.
      boolean counts =
          !state.awaitsUpgrade() && (!state.upgraded || broken == Invariant.ONE_OBJECT);
      if (broken != null && counts) {
        shortest.merge(
            broken, List.copyOf(path), (old, met) -> met.size() < old.size() ? met : old);
      }
      // Two objects are worse than an older one, and may follow from it.
      if (broken != Invariant.ONE_OBJECT) {
        visit(step.next());
      }
      path.removeLast();
    }
  }
}
