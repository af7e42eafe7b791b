package io.tenure.core.config.change;

import static io.tenure.core.config.change.NextConfiguration.invalid;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.NamedStandbys;
import io.tenure.core.wire.ObjectClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Applies an operator's classes to a configuration. */
public final class Classes {
  public static final int MAX_CLASSES = 64;

  private Classes() {}

  /** Classes that are not named stay as they are. Returns what changed, in words. */
  static String apply(Configuration.Builder next, List<ClassSpec> specs) {
    List<String> names = specs.stream().map(ClassSpec::name).toList();
    NextConfiguration.requireDistinct("class", names);
    List<String> present = next.getClassesList().stream().map(ObjectClass::getName).toList();
    long total = Stream.concat(present.stream(), names.stream()).distinct().count();
    if (total > MAX_CLASSES) {
      throw invalid("a group has at most %d classes, not %d", MAX_CLASSES, total);
    }
    var changes = new ArrayList<String>();
    for (ClassSpec spec : byName(specs)) {
      int at = present.indexOf(spec.name());
      boolean always =
          at < 0
              ? spec.survivesCluster() && Gate.isOpen(next)
              : next.getClasses(at).getAlwaysSurvivedCluster();
      ObjectClass type =
          build(spec, at < 0 ? next.getClassesCount() + 1 : at + 1, next)
              .setAlwaysSurvivedCluster(always)
              .setClosed(at >= 0 && next.getClasses(at).getClosed())
              .build();

      if (at < 0) {
        next.addClasses(type);
        changes.add("add class " + spec.name());
      } else if (!type.equals(next.getClasses(at))) {
        requireAsSafe(next.getClasses(at), type);

        changes.add(
            "change class %s (%s)".formatted(spec.name(), differences(next.getClasses(at), type)));
        next.setClasses(at, type);
      }
    }
    return changes.isEmpty() ? NextConfiguration.NO_CHANGE : String.join(", ", changes);
  }

  /**
   * The classes whose standbys this change chooses by rules that no cluster has yet, with the
   * tables that {@link #apply} will give them.
   */
  public static List<ObjectClass> needingStandbys(Configuration current, List<ClassSpec> specs) {
    List<String> present = current.getClassesList().stream().map(ObjectClass::getName).toList();
    var planned = new ArrayList<ObjectClass>();
    int tables = present.size();
    for (ClassSpec spec : byName(specs)) {
      int at = present.indexOf(spec.name());
      ObjectClass type = withoutStandbys(spec, at < 0 ? ++tables : at + 1).build();
      if (type.getSurvivesCluster() && tables <= MAX_CLASSES && isPlacedAnew(current, type)) {
        planned.add(type);
      }
    }
    return planned;
  }

  static String name(ConfigurationOrBuilder configuration, int table) {
    return configuration.getClasses(table - 1).getName();
  }

  static boolean isPlacedAnew(Configuration current, ObjectClass type) {
    return current.getClassesList().stream()
        .noneMatch(
            old ->
                old.getTable() == type.getTable()
                    && old.getReplicas() == type.getReplicas()
                    && old.getRulesList().equals(type.getRulesList()));
  }

  private static List<ClassSpec> byName(List<ClassSpec> specs) {
    return specs.stream().sorted(Comparator.comparing(ClassSpec::name)).toList();
  }

  private static String differences(ObjectClass old, ObjectClass type) {
    var words = new ArrayList<String>();
    if (old.getReplicas() != type.getReplicas()) {
      words.add("replicas %d to %d".formatted(old.getReplicas(), type.getReplicas()));
    }
    if (old.getSurvivesCluster() != type.getSurvivesCluster()) {
      words.add("survive rack to cluster");
    }
    if (old.getHistory() != type.getHistory()) {
      words.add(type.getHistory() ? "history on" : "history off");
    }
    old.getRulesList().stream()
        .filter(rule -> !type.getRulesList().contains(rule))
        .forEach(rule -> words.add("drop '" + rule + "'"));
    type.getRulesList().stream()
        .filter(rule -> !old.getRulesList().contains(rule))
        .forEach(rule -> words.add("add '" + rule + "'"));
    if (!old.getStandbysList().equals(type.getStandbysList())) {
      words.add("standbys %s to %s".formatted(standbys(old), standbys(type)));
    }
    return words.isEmpty() ? "the order of its rules" : String.join("; ", words);
  }

  private static List<String> standbys(ObjectClass type) {
    return type.getStandbysList().stream()
        .map(named -> named.getHolder() + ": " + String.join("+", named.getStandbysList()))
        .toList();
  }

  private static void requireAsSafe(ObjectClass old, ObjectClass type) {
    if (old.getSurvivesCluster() && !type.getSurvivesCluster()) {
      throw invalid(
          "class %s cannot go back from 'survive: cluster' to 'survive: rack'; export its objects"
              + " and import them into a new class, with a name in place of each minted id",
          old.getName());
    }
  }

  private static ObjectClass.Builder withoutStandbys(ClassSpec spec, int table) {
    try {
      spec.check();
    } catch (IllegalArgumentException bad) {
      throw invalid("class %s: %s", spec.name(), String.valueOf(bad.getMessage()));
    }
    return ObjectClass.newBuilder()
        .setTable(table)
        .setName(spec.name())
        .setReplicas(spec.replicas())
        .setSurvivesCluster(spec.survivesCluster())
        .setHistory(spec.history())
        .addAllRules(spec.rules());
  }

  private static ObjectClass.Builder build(ClassSpec spec, int table, Configuration.Builder next) {
    ObjectClass.Builder type = withoutStandbys(spec, table);
    List<String> known = Seats.names(next.getSeatsList());
    new TreeMap<>(spec.standbys())
        .forEach(
            (holder, standbys) -> {
              for (String name : Stream.concat(Stream.of(holder), standbys.stream()).toList()) {
                if (!known.contains(name)) {
                  throw invalid(
                      "class %s: its standbys name %s, which has never been joined",
                      spec.name(), name);
                }
              }
              type.addStandbys(
                  NamedStandbys.newBuilder().setHolder(holder).addAllStandbys(standbys));
            });
    return type;
  }
}
