package io.tenure.placement;

import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * A limit on the replicas that a group of hosts holds together, from a rule or a {@link Safeguard}.
 *
 * @param weight what each replica over the cap adds to {@link Cost#breaches}, unless it is strict
 */
record SharedCap(
    Function<Site, String> group, ToIntFunction<String> cap, boolean strict, int weight) {
  // Each weight is more than all the breaches of the one before can add up to.
  private static final int WIDENING = 1;
  static final int PREFERENCE = 1 << 10;
  private static final int VITAL = PREFERENCE << 10;

  static SharedCap of(Rule rule, int replicas) {
    Form form = rule.form();
    return new SharedCap(
        form::group, group -> form.cap(group, replicas), rule.strict(), PREFERENCE);
  }

  /** The same cap, which may not be exceeded at any price. */
  SharedCap demanded() {
    return new SharedCap(group, cap, true, weight);
  }

  static SharedCap of(Safeguard safeguard) {
    return new SharedCap(
        safeguard.domain()::of,
        group -> safeguard.most(),
        false,
        safeguard.vital() ? VITAL : WIDENING);
  }
}
