package io.tenure.placement;

/**
 * What a layout, or one replica of it, costs. The fields are in order of importance, and add up.
 *
 * @param leaving replicas on hosts that are being emptied, or that have no room to fill them
 * @param breaches of {@code prefer} rules and safeguards, by {@link SharedCap#weight}
 * @param copying the price of bringing the hosts up to date; see {@link Copy.State}
 * @param miss by how much bent numeric rules are missed, in billionths of their bounds
 * @param nearness how near the hosts are to the shard's {@link Home}; here more is better
 * @param load the hosts' replicas of this class, this one included
 */
record Cost(int leaving, int breaches, int copying, long miss, int nearness, long load)
    implements Comparable<Cost> {
  static final Cost NONE = new Cost(0, 0, 0, 0, 0, 0);

  Cost plus(Cost other) {
    return new Cost(
        leaving + other.leaving,
        breaches + other.breaches,
        copying + other.copying,
        miss + other.miss,
        nearness + other.nearness,
        load + other.load);
  }

  Cost plusBreaches(int more) {
    return new Cost(leaving, breaches + more, copying, miss, nearness, load);
  }

  Cost withNearness(int near) {
    return new Cost(leaving, breaches, copying, miss, near, load);
  }

  Cost withoutLoad() {
    return new Cost(leaving, breaches, copying, miss, nearness, 0);
  }

  /** Whether nothing but balance could be better. */
  boolean flawless() {
    return leaving == 0 && breaches == 0 && copying == 0;
  }

  /** Whether nothing but balance, and a wider spread, could be better. */
  boolean sound() {
    return leaving == 0 && breaches < SharedCap.PREFERENCE && copying == 0;
  }

  @Override
  public int compareTo(Cost other) {
    if (leaving != other.leaving) {
      return Integer.compare(leaving, other.leaving);
    }
    if (breaches != other.breaches) {
      return Integer.compare(breaches, other.breaches);
    }
    if (copying != other.copying) {
      return Integer.compare(copying, other.copying);
    }
    if (miss != other.miss) {
      return Long.compare(miss, other.miss);
    }
    return nearness != other.nearness
        ? Integer.compare(other.nearness, nearness)
        : Long.compare(load, other.load);
  }
}
