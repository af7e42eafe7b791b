package io.tenure.cli.load;

import io.tenure.cli.CommandFailure;
import io.tenure.client.Options;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster and the objects that start there.
 *
 * @param share its part of the traffic and of the objects
 * @param hosts where its clients connect; empty if unknown
 * @param group the id of their group, if known
 * @param driven whether this process offers its traffic
 */
record Region(
    String name, double share, List<String> hosts, @Nullable String group, boolean driven) {
  /** Only travellers roam, so that the rest stay local however long the run. */
  private static final double TRAVELLER_SHARE = 0.1;

  /** The kinds of preloaded inventories. */
  enum Pool {
    HOME("p"),
    TRAVELLER("t"),
    RESIDENT("r"),
    SHARED("s");

    private final String letter;

    Pool(String letter) {
      this.letter = letter;
    }
  }

  Options options(boolean tls) {
    Options options = group == null ? Options.of(hosts) : Options.of(hosts).withGroup(group);
    try {
      return tls ? options : options.withRequiredGroup();
    } catch (IllegalArgumentException unnamed) {
      throw CommandFailure.badInput(String.valueOf(unnamed.getMessage()));
    }
  }

  /** This region, and then those that follow it in the list. */
  List<Region> andNext(List<Region> all) {
    var order = new ArrayList<>(all);
    Collections.rotate(order, -all.indexOf(this));
    return order;
  }

  String id(Pool pool, int index) {
    return name + "-" + pool.letter + index;
  }

  int size(Pool pool, Workload workload) {
    return size(pool, workload, workload.objects);
  }

  /** What the size would be with another total. The smaller pool is the start of the larger. */
  int size(Pool pool, Workload workload, long total) {
    double objects = total * share;
    if (workload.mode == Workload.Mode.CYCLES) {
      return pool == Pool.HOME ? (int) objects : 0;
    }
    return switch (pool) {
      case HOME -> (int) (objects * (1 - TRAVELLER_SHARE - workload.residentShare));
      case TRAVELLER -> (int) Math.ceil(objects * TRAVELLER_SHARE);
      case RESIDENT -> (int) (objects * workload.residentShare);
      case SHARED ->
          workload.sharedShare == 0 || total == 0
              ? 0
              : (int) Math.ceil(workload.sharedObjects * share);
    };
  }
}
