package io.tenure.placement;

import java.util.List;

/** The {@code TAG OP VALUE} of a rule: a question about one host. */
sealed interface Condition permits Condition.OneOf, Condition.Compare {
  /** How far a host misses when it has no number to compare: further than any that has. */
  double FARTHEST = 1e6;

  String tag();

  boolean holds(Site site);

  /** By what fraction of its bound a host that fails misses; zero where there is no bound. */
  double miss(Site site);

  /** {@code =} and {@code in}, or with {@code negated}, {@code !=} and {@code not in}. */
  record OneOf(String tag, List<Value> values, boolean negated) implements Condition {
    @Override
    public boolean holds(Site site) {
      for (Value value : values) {
        if (value.matches(site, tag)) {
          return !negated;
        }
      }
      return negated;
    }

    @Override
    public double miss(Site site) {
      return 0;
    }
  }

  /** {@code <}, {@code <=}, {@code >} and {@code >=}. */
  record Compare(String tag, boolean above, boolean orEqual, Quantity bound) implements Condition {
    @Override
    public boolean holds(Site site) {
      double value = site.number(tag, bound.kind());
      return (orEqual && value == bound.amount())
          || (above ? value > bound.amount() : value < bound.amount());
    }

    @Override
    public double miss(Site site) {
      double gap = Math.abs(site.number(tag, bound.kind()) - bound.amount());
      return Double.isNaN(gap)
          ? FARTHEST
          : Math.min(FARTHEST - 1, gap / Math.max(1, Math.abs(bound.amount())));
    }
  }
}
