package io.tenure.cli.status;

import static java.util.stream.Collectors.joining;

import io.tenure.cli.Output;
import io.tenure.cli.layout.LayoutText;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.host.status.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A line for each cluster, and then only what needs an operator's eye. */
final class StatusText {
  private static final int MAX_LISTED = 12;

  private StatusText() {}

  static String of(Status status, boolean all) {
    var text = new StringBuilder(headline(status)).append('\n');
    if (status.problem() != null) {
      text.append(status.problem()).append('\n');
    }
    List<Status.Cluster> shown =
        status.clusters().stream().filter(each -> all || !isSwitchedOff(each, status)).toList();
    if (!shown.isEmpty()) {
      text.append('\n').append(overview(shown));
    }
    List<String> names = shown.stream().map(Status.Cluster::name).toList();
    List<String> safe = status.safeToSwitchOff().stream().filter(names::contains).toList();
    shown.forEach(cluster -> text.append(section(cluster.name(), details(cluster, all))));
    List<GroupStatus.Handover> moving =
        status.unfinished().stream().filter(list -> !status.stranded().contains(list)).toList();
    return text.append(section("The change waits for", list(status.lagging(), all)))
        .append(section("Being handed over", handovers(moving, all)))
        .append(section("Stranded", stranded(status, all)))
        .append(section("Would not yet survive a cluster's loss", list(status.unprotected(), all)))
        .append(section("Would survive a cluster's loss", list(status.protectedClasses(), all)))
        .append(section("Safe to switch off", list(safe, all)))
        .toString();
  }

  /** The host still lists it, since an erasure must know that its disks were not reached. */
  private static boolean isSwitchedOff(Status.Cluster cluster, Status status) {
    return cluster.dark()
        && List.of("retired", "abandoned").contains(cluster.state())
        && status.safeToSwitchOff().contains(cluster.name());
  }

  private static String headline(Status status) {
    if (status.version() == 0) {
      return status.host() + " has no configuration yet; see `tenure config inject --help`";
    }
    String ofGroup = status.group() == null ? "" : " of group " + status.group();
    return "Configuration %d%s, %s (asked at %s)"
        .formatted(
            status.version(), ofGroup, status.settled() ? "settled" : "pending", status.host());
  }

  private static String overview(List<Status.Cluster> clusters) {
    var rows = new ArrayList<List<?>>();
    rows.add(
        List.of("CLUSTER", "STATE", "VERSION", "HOSTS UP", "LEADER", "RTT", "SHARDS", "RELEASE"));
    for (Status.Cluster cluster : clusters) {
      List<Member> hosts = cluster.hosts();
      long up = hosts.stream().filter(Member::up).count();
      rows.add(
          List.of(
              cluster.name(),
              cluster.state() + (cluster.dark() ? ", DARK" : ""),
              cluster.dark() ? "-" : cluster.version(),
              cluster.dark()
                  ? "-"
                  : hosts.isEmpty()
                      ? cluster.hostCount()
                      : up + "/" + hosts.size() + sickCount(cluster.layout()),
              Objects.requireNonNullElse(cluster.leader(), "-"),
              cluster.roundTripMs() == null ? "-" : cluster.roundTripMs() + " ms",
              cluster.layout() == null ? "-" : shards(cluster.layout()),
              releases(hosts)));
    }
    return Output.table(rows);
  }

  private static String releases(List<Member> hosts) {
    return hosts.isEmpty()
        ? "-"
        : hosts.stream().map(StatusText::release).distinct().sorted().collect(joining(", "));
  }

  private static String release(Member host) {
    return Objects.requireNonNullElse(host.release(), "unknown");
  }

  private static String sickCount(@Nullable LayoutStatus layout) {
    return layout == null || layout.sick().isEmpty() ? "" : ", " + layout.sick().size() + " sick";
  }

  private static String shards(LayoutStatus layout) {
    int total = layout.classes().stream().mapToInt(LayoutStatus.ClassStatus::shards).sum();
    int good = layout.classes().stream().mapToInt(LayoutStatus.ClassStatus::conforming).sum();
    int waiting = layout.unavailableShards() - layout.lostShards();
    return total == 0
        ? "-"
        : (layout.lostShards() > 0 ? layout.lostShards() + " LOST, " : "")
            + (waiting > 0 ? waiting + " UNAVAILABLE, " : "")
            + (layout.shardsAtOneCopy() > 0 ? layout.shardsAtOneCopy() + " at one copy, " : "")
            + "%d/%d conform".formatted(good, total);
  }

  private static String details(Status.Cluster cluster, boolean all) {
    LayoutStatus layout = cluster.layout();
    var text = new StringBuilder(layout == null ? "" : LayoutText.outages(layout));
    text.append(list(cluster.notes(), true));
    if (all) {
      text.append(Output.table(cluster.hosts().stream().map(StatusText::row).toList()));
    } else {
      text.append(
          list(
              cluster.hosts().stream()
                  .filter(host -> !host.up())
                  .map(host -> host.name() + " is down (" + host.address() + ")")
                  .toList(),
              false));
    }
    if (layout != null) {
      text.append(list(layout.sick().stream().map(StatusText::sick).toList(), all));
      text.append(
          list(layout.brokenPaths().stream().map(LayoutStatus.FaultyPath::text).toList(), all));
    }
    if (layout != null && (all || !atRest(layout))) {
      text.append(LayoutText.conformance(layout));
    }
    List<String> progress =
        cluster.handover().stream()
            .map(
                p ->
                    "handing over %s: %d of %d shards"
                        .formatted(p.keeps(), p.shardsDone(), p.shards()))
            .toList();
    return text.append(list(progress, all)).toString();
  }

  private static String sick(LayoutStatus.SickHost host) {
    return "%s is set aside: %s%s"
        .formatted(
            host.name(),
            host.reason(),
            host.replicasLeft() == 0
                ? ""
                : "; %d of its replicas have no substitute".formatted(host.replicasLeft()));
  }

  private static List<String> row(Member host) {
    return List.of(
        host.name(),
        host.address(),
        host.up() ? "up" : "DOWN",
        release(host),
        host.voter() ? "voter" : "",
        new TreeMap<>(host.tags())
            .entrySet().stream().map(Objects::toString).collect(joining(" ")));
  }

  private static boolean atRest(LayoutStatus layout) {
    return layout.classes().stream()
            .allMatch(each -> each.conforming() == each.shards() && each.reasons().isEmpty())
        && layout.drains().isEmpty()
        && !layout.pace().paused();
  }

  private static String stranded(Status status, boolean all) {
    return status.stranded().isEmpty()
        ? ""
        : handovers(status.stranded(), all)
            + "Bring those clusters back. For one that is destroyed, see `tenure config retire` and"
            + " then `tenure config abandon`.\n";
  }

  private static String handovers(List<GroupStatus.Handover> lists, boolean all) {
    return list(
        lists.stream()
            .map(
                each ->
                    "%s: from %s to %s%s"
                        .formatted(
                            each.what(),
                            String.join("+", each.from()),
                            String.join("+", each.to()),
                            each.waitsFor().isEmpty()
                                ? ""
                                : "; waits for " + String.join(", ", each.waitsFor())))
            .toList(),
        all);
  }

  private static String list(List<String> lines, boolean all) {
    int shown = all ? lines.size() : Math.min(lines.size(), MAX_LISTED);
    return lines.stream().limit(shown).map(line -> line + "\n").collect(joining())
        + (shown < lines.size() ? "and " + (lines.size() - shown) + " more; see --all\n" : "");
  }

  private static String section(String title, String body) {
    return body.isEmpty() ? "" : "\n" + title + ":\n" + body.indent(2);
  }
}
