package io.tenure.sim.run;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The objects that a run's players know of. */
final class Catalog {
  private static final int RECENT = 6;

  record Name(String className, String id) {
    @Override
    public String toString() {
      return className + "/" + id;
    }
  }

  private final Dice dice;
  private final Plan plan;
  private final List<Name> minted = new ArrayList<>();
  private final Set<Name> touched = new LinkedHashSet<>();

  Catalog(Dice dice, Plan plan) {
    this.dice = dice;
    this.plan = plan;
  }

  String anyClass() {
    return dice.pick(plan.classes()).name();
  }

  void minted(Name name) {
    minted.add(name);
    touched.add(name);
  }

  /** Mostly a name; otherwise a minted id, which may be long deleted. */
  Name pick() {
    if (!minted.isEmpty() && dice.oneIn(3)) {
      int from = dice.oneIn(3) ? 0 : Math.max(0, minted.size() - RECENT);
      return dice.pick(minted.subList(from, minted.size()));
    }
    var name = new Name(anyClass(), "n" + dice.between(1, plan.names()));
    touched.add(name);
    return name;
  }

  /** A name that {@link #pick} never gives. */
  Name apart(int number) {
    var name = new Name(plan.classes().get(number % 3 == 0 ? 1 : 0).name(), "apart" + number);
    touched.add(name);
    return name;
  }

  Set<Name> touched() {
    return touched;
  }
}
