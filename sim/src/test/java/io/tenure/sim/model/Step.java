package io.tenure.sim.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/**
 * Something that can happen next.
 *
 * @param subject a seat, or for an operator's act a cluster
 * @param object another seat or cluster, or for a handover the mask of the dark clusters
 */
record Step(Act act, int subject, int object, State next) {
  enum Act {
    MOVE,
    DEPART,
    MOVE_UNCOPIED,
    CONFIRM,
    COLLECT,
    INHERIT,
    INHERIT_AND_FINISH,
    HEAR,
    COMMIT,
    SALVAGE,
    RETIRE,
    ADD,
    OTHER_CHANGE,
    SNAPSHOT,
    GATHER,
    REBUILD_FROM_ABSENT_RACK,
    REBUILD,
    PUT_BACK,
    GIVE_UP,
    ABANDON,
    KEEP_OLDER,
    UPGRADE
  }

  private static final List<String> CLUSTERS = List.of("use", "deu", "jpn", "aus");

  static List<Step> from(State state) {
    var steps = new ArrayList<Step>();
    new HostSteps(state, steps).addAll();
    new OperatorSteps(state, steps).addAll();
    return steps;
  }

  /** As stories have it. */
  String describe() {
    String name = act.name().toLowerCase(Locale.ROOT).replace('_', '-');
    return switch (act) {
      case MOVE, DEPART, MOVE_UNCOPIED, COLLECT -> name + " " + seat(subject) + ">" + seat(object);
      case INHERIT, INHERIT_AND_FINISH, HEAR, COMMIT -> name + " " + seat(subject) + dark();
      case CONFIRM, SALVAGE -> name + " " + seat(subject);
      case RETIRE -> name + " " + CLUSTERS.get(subject) + ">" + CLUSTERS.get(object);
      case OTHER_CHANGE, UPGRADE -> name;
      default -> name + " " + CLUSTERS.get(subject);
    };
  }

  /** A seat has its cluster's name, with a prime for each earlier seat of that. */
  private String seat(int id) {
    int cluster = next.group.seat(id).cluster;
    long earlier = next.group.seats.stream().limit(id).filter(s -> s.cluster == cluster).count();
    return CLUSTERS.get(cluster) + "'".repeat((int) earlier);
  }

  private String dark() {
    var names = new StringJoiner("+", " without ", "").setEmptyValue("");
    for (int cluster = 0; cluster < CLUSTERS.size(); cluster++) {
      if ((object >> cluster & 1) != 0) {
        names.add(CLUSTERS.get(cluster));
      }
    }
    return names.toString();
  }
}
