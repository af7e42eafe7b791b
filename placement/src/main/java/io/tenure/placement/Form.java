package io.tenure.placement;

import org.jspecify.annotations.Nullable;

/**
 * What a rule demands, read one way for all three forms: hosts fall into groups, and each group may
 * hold so many replicas. A replica beyond its group's cap is one breach.
 */
sealed interface Form {
  String PASSES = "passes";
  String FAILS = "fails";

  String tag();

  /** Null for a spread, which compares hosts only with each other. */
  default @Nullable Condition condition() {
    return null;
  }

  String group(Site site);

  /** Negative if the rule asks for more replicas than there are. */
  int cap(String group, int replicas);

  /** {@code TAG OP VALUE}. */
  record Every(Condition condition) implements Form {
    @Override
    public String tag() {
      return condition.tag();
    }

    @Override
    public String group(Site site) {
      return condition.holds(site) ? PASSES : FAILS;
    }

    @Override
    public int cap(String group, int replicas) {
      return group.equals(PASSES) ? replicas : 0;
    }
  }

  /** {@code at most N per TAG}. A host without the tag is in no rack, so it can hold nothing. */
  record Spread(int limit, String tag) implements Form {

    @Override
    public String group(Site site) {
      String value = site.meaning(tag);
      return value == null ? FAILS : "=" + value;
    }

    @Override
    public int cap(String group, int replicas) {
      return group.equals(FAILS) ? 0 : limit;
    }
  }

  /** {@code at least / at most / exactly N where …}. A floor on some is a cap on the others. */
  record Count(int min, int max, Condition condition) implements Form {
    @Override
    public String tag() {
      return condition.tag();
    }

    @Override
    public String group(Site site) {
      return condition.holds(site) ? PASSES : FAILS;
    }

    @Override
    public int cap(String group, int replicas) {
      return group.equals(PASSES) ? max : replicas - min;
    }
  }
}
