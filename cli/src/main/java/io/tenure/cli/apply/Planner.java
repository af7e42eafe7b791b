package io.tenure.cli.apply;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.apply.Plan.Retirement;
import io.tenure.cli.cluster.Forming;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.layout.ClassEffect;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassReview;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.host.status.Status;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Works out the steps, and tries each as a dry run. A real run does so too, so it is refused
 * wherever a dry one is, and before it has changed anything.
 */
final class Planner {
  private final GroupFile file;
  private final Status status;
  private final Steps steps;
  private final List<String> joined;
  private final List<String> notes = new ArrayList<>();
  private final List<String> unchecked = new ArrayList<>();

  Planner(GroupFile file, Status status, Steps steps) {
    this.file = file;
    this.status = status;
    this.steps = steps;
    joined = joinedClusters().map(Status.Cluster::name).toList();
  }

  Plan plan() {
    if (status.version() == 0) {
      requireMeantAsNew();
    }
    joinedClusters().forEach(this::checkJoined);
    List<String> add = additions();
    List<String> form = add.stream().filter(name -> !checkFormed(name)).toList();
    if (!form.isEmpty()) {
      unchecked.add("add " + String.join(", ", add));
    } else if (!add.isEmpty()) {
      var _ = steps.add(add, status.version(), true);
    }
    ClassReview review;
    List<ClassEffect> placement = List.of();
    if (status.version() == 0) {
      requireKnownStandbys();
      review = ClassReview.of(Map.of(), file.allClasses());
    } else {
      ClassRoutes.Listing listing = steps.presentClasses();
      Map<String, ClassEntry> present = listing.classes();
      Objects.requireNonNullElse(listing.closed(), List.<String>of()).stream()
          .filter(file.allClasses()::containsKey)
          .forEach(name -> notes.add("class " + name + " is closed, and stays so"));
      ClassRoutes.Applied tried = steps.applyClasses(without(add), status.version(), true);
      review =
          ClassReview.of(present, file.allClasses())
              .with(tried.review().harms(), tried.review().remarks());
      placement = tried.placement();
      present.keySet().stream()
          .filter(name -> !file.allClasses().containsKey(name))
          .forEach(name -> notes.add("class " + name + " is not in the file, and stays as it is"));
    }
    if (!add.isEmpty() && !review.changes().isEmpty()) {
      unchecked.add("whether the classes' rules can be met in " + String.join(", ", add));
    }
    List<Retirement> retire = retirements();
    if (!retire.isEmpty() && file.staying().size() < 3 && !status.protectedClasses().isEmpty()) {
      notes.add(
          "with fewer than three clusters, %s will no longer be protected"
              .formatted(String.join(", ", status.protectedClasses())));
    }
    var stranded = new ArrayList<String>();
    boolean first = add.isEmpty() && review.changes().isEmpty();
    for (Retirement each : retire) {
      stranded.addAll(tryOut(each, first));
      first = false;
    }
    return new Plan(
        status.group(),
        status.version(),
        form,
        add,
        review,
        placement,
        retire,
        stranded,
        notes,
        unchecked);
  }

  /**
   * After the steps, refuses unless nothing is left to plan. It only reports: if it made the steps
   * again, two pipelines with different files would undo each other's for ever.
   */
  void requireNothingLeft() {
    Map<String, ClassEntry> present = steps.presentClasses().classes();
    List<String> unlisted =
        joined.stream().filter(name -> !file.clusters().containsKey(name)).toList();
    String left =
        Output.lines("+ add ", additions())
            + Output.lines("~ class ", ClassReview.of(present, file.allClasses()).changes())
            + Output.lines("- ", retirements().stream().map(Retirement::describe).toList())
            + Output.lines("? joined, but not in the file: ", unlisted);
    if (!left.isEmpty()) {
      throw CommandFailure.refused(
          "somebody else has changed the group meanwhile, so switch no cluster off. See `tenure config history`, and apply the file that is meant. This one would still need:\n"
              + left.stripTrailing());
    }
    // A script may switch them off next, though it was an earlier run that retired them.
    for (Status.Cluster cluster : status.clusters()) {
      if (!steps.strand()
          && cluster.state().equals("retired")
          && file.retired().contains(cluster.name())
          && !status.safeToSwitchOff().contains(cluster.name())) {
        throw CommandFailure.refused(
            "%s is retired, but not yet safe to switch off; see `tenure status`, or say --strand to accept that"
                .formatted(cluster.name()));
      }
    }
  }

  private List<String> additions() {
    return file.staying().stream().filter(name -> !joined.contains(name)).toList();
  }

  /** Whether a cluster that is to be added is formed. Until it joins, it can be formed again. */
  private boolean checkFormed(String name) {
    ClusterController.Status found = steps.look(name);
    Integer wanted = file.cluster(name).shards();
    Forming.requireShards(name, wanted, found.shards());
    if (found.formed() && wanted != null && found.shards() == null) {
      notes.add(name + " is formed already, and does not say with how many shards");
    }
    return found.formed();
  }

  private Stream<Status.Cluster> joinedClusters() {
    return status.clusters().stream().filter(cluster -> cluster.state().equals("joined"));
  }

  /** A second group would grant the same names as the first. */
  private void requireMeantAsNew() {
    String sign =
        file.group() != null
            ? "'group' line"
            : !file.retired().isEmpty() ? "retired clusters" : null;
    if (sign != null) {
      throw CommandFailure.refused(
          ("no cluster that stays is in a group, but by its %s the file is of one that exists."
                  + " Check the addresses and the hosts' --join, and add a cluster before you"
                  + " retire the last. To found a new, empty group, take the %s out")
              .formatted(sign, sign));
    }
  }

  private void checkJoined(Status.Cluster cluster) {
    String name = cluster.name();
    GroupFile.Cluster wanted = file.clusters().get(name);
    if (wanted == null) {
      throw CommandFailure.refused(
          ("%s is joined, but is not in the file, so nothing was changed. List it again; to retire"
                  + " it, write `%s: {retired: true}`")
              .formatted(name, name));
    }
    if (cluster.dark() && !wanted.retired()) {
      notes.add(name + " is joined, but does not answer; see `tenure status`");
    }
    LayoutStatus layout = cluster.layout();
    if (layout != null && !layout.classes().isEmpty()) {
      Forming.requireShards(name, wanted.shards(), layout.classes().getFirst().shards());
    }
  }

  private void requireKnownStandbys() {
    file.allClasses()
        .forEach(
            (name, entry) ->
                entry.named(name).standbys().entrySet().stream()
                    .flatMap(Planner::clustersOf)
                    .filter(cluster -> !file.clusters().containsKey(cluster))
                    .findFirst()
                    .ifPresent(
                        cluster -> {
                          throw CommandFailure.badInput(
                              "class %s: its standbys name %s, which is not among the clusters"
                                  .formatted(name, cluster));
                        }));
  }

  /** The file's classes, less the standbys that the group would refuse until these are added. */
  private Map<String, ClassEntry> without(List<String> added) {
    var classes = new LinkedHashMap<String, ClassEntry>();
    file.allClasses()
        .forEach(
            (name, entry) -> {
              var standbys = new LinkedHashMap<>(entry.named(name).standbys());
              standbys.entrySet().removeIf(each -> clustersOf(each).anyMatch(added::contains));
              classes.put(
                  name,
                  new ClassEntry(
                      entry.replicas(), entry.survive(), entry.rules(), standbys, entry.history()));
            });
    return classes;
  }

  private static Stream<String> clustersOf(Map.Entry<String, List<String>> standbys) {
    return Stream.concat(Stream.of(standbys.getKey()), standbys.getValue().stream());
  }

  /** Those with the same heir leave together, as several dark ones must. */
  private List<Retirement> retirements() {
    var byHeir = new LinkedHashMap<Optional<String>, List<String>>();
    for (String name : joined) {
      if (file.retired().contains(name)) {
        var heir = Optional.ofNullable(file.cluster(name).heir());
        byHeir.computeIfAbsent(heir, _ -> new ArrayList<>()).add(name);
      }
    }
    return byHeir.entrySet().stream()
        .map(each -> new Retirement(each.getValue(), each.getKey().orElse(null)))
        .toList();
  }

  /** Gives what would be stranded. Earlier steps may lift any refusal but that one. */
  private List<String> tryOut(Retirement retirement, boolean first) {
    try {
      ConfigDocument.Effects effects =
          (first
                  ? steps.retire(retirement, status.version(), true)
                  : steps.tryRetiringOnce(retirement, status.version()))
              .effects();
      return effects == null ? List.of() : effects.stranded();
    } catch (CommandFailure refused) {
      if (first || refused.code() == ErrorCode.STRANDED) {
        throw refused;
      }
      unchecked.add(retirement.describe());
      return List.of();
    }
  }
}
