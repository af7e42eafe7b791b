package io.tenure.cli.cluster;

import io.tenure.core.controller.ClusterController.RecoveryPlan;
import io.tenure.core.controller.RebuildFacts;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The two questions that a rebuild asks its operator, and what to do for each answer. */
final class RebuildText {
  static final String NEW_NAMES =
      "In a group of one, new names of such a class are then LOST unless the claim says acceptLoss.";

  private static final String LEFT_ALONE =
      """
      Was the cluster left alone while the survivors were down, or cut off from the lost hosts?
      That is: nobody added, replaced or retagged a host or changed a class, even for a while,
      and nobody made a version of the configuration %s.
      If the survivors were with the lost hosts until those failed, and no such change
      was under way then, the answer is yes. But it is always no if a survivor's disk
      was put back from a snapshot.
      """;

  private RebuildText() {}

  /** Before a rebuild. */
  static String questions(RecoveryPlan plan, RebuildFacts facts) {
    return lastKnown(plan, facts)
        + (plan.lost().isEmpty()
            ? "\nNo host is missing. Skip these questions, unless one was started with an empty folder:\nits old disk then counts as a missing host.\n"
            : "")
        + """

          1. Are the missing hosts all switched off or destroyed, and not just out of reach?
             Yes           Add --switched-off.
             No            Switch them off, or end the cut. Otherwise objects could have two owners.
             I don't know  %s

          2. \
          """
            .formatted(
                facts.standsAlone()
                    ? "Find out first. In a group of one or two clusters they would serve for ever."
                    : "Leave it out. The cluster stays closed until their owners must have stopped,\n"
                        + "                 which is 66 minutes by default, or until you say it later.")
        + LEFT_ALONE
            .formatted("after " + facts.version() + " that only lost hosts had")
            .indent(3)
            .stripLeading()
        + """
             Yes           Add --unchanged.
             No            Leave it out. The survivors may lack saved writes, so objects are refused.
                           Run this command again afterwards for your choices.
             I don't know  Leave it out, and find out. You can say it later, and lose nothing by that.
          """;
  }

  private static String lastKnown(RecoveryPlan plan, RebuildFacts facts) {
    var text = new StringBuilder("\nWhat the survivors last knew:\n");
    new TreeMap<>(plan.tags())
        .forEach((host, tags) -> text.append("  host %s: %s\n".formatted(host, tags(tags))));
    for (RebuildFacts.Rules type : facts.classes()) {
      text.append("  class %s: %d replicas".formatted(type.name(), type.replicas()));
      type.rules().forEach(rule -> text.append("; ").append(rule));
      text.append('\n');
    }
    if (facts.version() > 0) {
      Instant made = Instant.ofEpochMilli(facts.timestampMs()).truncatedTo(ChronoUnit.SECONDS);
      text.append(
          "  configuration: version %d, of %s (%s)\n"
              .formatted(facts.version(), made, facts.change()));
    }
    return text.toString();
  }

  private static String tags(Map<String, String> tags) {
    return tags.isEmpty()
        ? "no tags"
        : new TreeMap<>(tags)
            .entrySet().stream()
                .map(tag -> tag.getKey() + "=" + tag.getValue())
                .collect(Collectors.joining(", "));
  }

  /** What a cluster whose controller works still needs from an operator. Empty if nothing. */
  static String unanswered(RebuildFacts facts) {
    var text = new StringBuilder();
    if (facts.awaitsSwitchedOff()) {
      text.append(
          """

          The cluster is closed, as the hosts that its rebuild lost may still run.
          Are they all switched off or destroyed, and not just out of reach?
            Yes           Run `tenure cluster recover --switched-off`.
            No            Switch them off first.
            I don't know  Find out%s.
          """
              .formatted(
                  facts.standsAlone()
                      ? ""
                      : ", or wait: `tenure status` at its leader says how long"));
    }
    if (facts.awaitsUnchanged()) {
      text.append(
          """

          Objects are refused, as the rebuild was not told that nothing had changed.
          %s\
            Yes           Run `tenure cluster recover --unchanged`.%s
            No            See below.
            I don't know  Find out first. Waiting loses nothing.
          """
              .formatted(
                  LEFT_ALONE.formatted("that `tenure config history` lacks"),
                  facts.soundIfUnchanged().isEmpty()
                      ? ""
                      : " That opens " + String.join(", ", facts.soundIfUnchanged()) + "."));
    }
    if (!facts.mayBeOlder().isEmpty()) {
      text.append(
          "\nWhether or not anything was changed, the lost hosts may have saved writes of %s that no survivor has.\n"
              .formatted(String.join(", ", facts.mayBeOlder())));
    }
    if (facts.awaitsUnchanged() || !facts.mayBeOlder().isEmpty()) {
      text.append(
              """

          Where the survivors may lack saved writes there are two ways on, and neither can be taken back:
            tenure cluster recover --keep-older  Serves the newest copies left. Later writes are undone.
            tenure config give-up                Takes objects from their standbys. All others are LOST.
          """)
          .append(NEW_NAMES);
    } else if (facts.losses().shards() > 0) {
      text.append(lost(facts.losses()));
    }
    return text.toString();
  }

  private static String lost(RebuildFacts.Losses losses) {
    return "\nLOST shards: %d. `tenure status` names the disks that had them; put one back if you can.\n"
            .formatted(losses.shards())
        + (losses.gatherable() == 0
            ? ""
            : "Otherwise run `tenure cluster recover --gather` once: it may bring back %d with every write.\n"
                .formatted(losses.gatherable()))
        + "Failing that, `tenure config give-up` writes them off.";
  }
}
