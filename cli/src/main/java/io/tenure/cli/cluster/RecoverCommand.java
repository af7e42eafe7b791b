package io.tenure.cli.cluster;

import static java.util.stream.Collectors.joining;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.data.ErasureReminder;
import io.tenure.core.controller.ClusterController.RecoveryPlan;
import io.tenure.core.controller.RebuildFacts;
import io.tenure.host.api.ClusterRoutes;
import io.tenure.host.status.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure cluster recover}. Confirming means naming what is given up. */
@Command(
    name = "recover",
    description = {
      "Declare hosts lost for good, and reopen what the survivors hold.",
      "With no option it changes nothing: it says what is at risk, and how to confirm."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class RecoverCommand implements Runnable {
  private static final String PATH = "/v1/cluster/recover";

  @Mixin HostOption host;
  @Mixin Output out;

  @Option(
      names = "--lose",
      paramLabel = "HOST",
      split = ",",
      description = "Hosts whose disks will never come back. They leave the roster.")
  List<String> lose = new ArrayList<>();

  @Option(names = "--rebuild", description = "Rebuild a controller that cannot elect a leader.")
  boolean rebuild;

  @Option(
      names = "--switched-off",
      description = "The lost hosts are off or destroyed, and not just cut off.")
  boolean switchedOff;

  @Option(
      names = "--unchanged",
      description =
          "No host, tag, class or configuration was changed while the survivors were away,"
              + " and no survivor's disk was put back.")
  boolean unchanged;

  @Option(
      names = "--gather",
      description =
          "Rebuild a controller that works, so that lost shards gather all copies that are left.")
  boolean gather;

  @Option(
      names = "--current",
      description = "After a reboot or a move: these are the very disks that it last ran on.")
  boolean current;

  @Option(
      names = "--all-clusters",
      description = "With --current: say so of every cluster that waits.")
  boolean allClusters;

  @Option(
      names = "--keep-older",
      description = {
        "After a rebuild: go on from the survivors' copies, though they may lack later writes.",
        RebuildText.NEW_NAMES
      })
  boolean keepOlder;

  @Option(
      names = "--ignore-silent",
      description = "After a rebuild: the silent clusters and hosts are off for good.")
  boolean ignoreSilent;

  @Option(
      names = "--put-back",
      description = "Rebuild a cluster whose disks were all put back from snapshots or copies.")
  boolean putBack;

  @Option(
      names = "--above-era",
      paramLabel = "N",
      description = "With --put-back: the group has never been in a later era than this.")
  @Nullable Integer aboveEra;

  @Option(
      names = "--archive",
      paramLabel = "PLACE",
      description =
          "An archive that was not put back. With --put-back, take that era from it. With --keep-older, keep no object that it lists as erased; the default is then TENURE_ARCHIVE.")
  @Nullable String archive;

  @Option(
      names = "--resume-without",
      paramLabel = "HOST",
      split = ",",
      description =
          "After a power cut: go on without these voters. No running host's disk was put back.")
  List<String> resumeWithout = new ArrayList<>();

  @Override
  public void run() {
    boolean confirms = rebuild || !lose.isEmpty() || gather || unchanged || switchedOff || putBack;
    if (Stream.of(keepOlder, ignoreSilent, current, !resumeWithout.isEmpty(), confirms)
            .filter(on -> on)
            .count()
        > 1) {
      throw CommandFailure.refused(
          "nothing was changed; give --keep-older, --ignore-silent, --current or --resume-without by itself, when `tenure status` or this command names it");
    }
    if ((allClusters && !current)
        || (aboveEra != null && !putBack)
        || (archive != null && !putBack && !keepOlder)) {
      throw CommandFailure.badInput(
          "--all-clusters goes with --current, --above-era with --put-back, and --archive with that or --keep-older");
    }
    if (!resumeWithout.isEmpty()) {
      ClusterRoutes.Resume done =
          host.client()
              .post(
                  "/v1/cluster/resume",
                  new ClusterRoutes.Resume(resumeWithout),
                  ClusterRoutes.Resume.class);
      out.print(
          done,
          () ->
              "The controller has a leader. %s may come back at any time."
                  .formatted(list(done.without())));
      return;
    }
    if (current) {
      declareCurrent();
      return;
    }
    if (keepOlder) {
      keepOlder();
      return;
    }
    if (ignoreSilent) {
      ignoreSilent();
      return;
    }
    if (confirms && !rebuild && !gather && !putBack && lose.isEmpty()) {
      answerLate();
      return;
    }
    if (confirms) {
      var body =
          new ClusterRoutes.Recover(
              lose, rebuild, gather, unchanged, switchedOff, putBack, highestEra());
      RecoveryPlan done = host.client().post(PATH, body, RecoveryPlan.class);
      out.print(done, () -> outcome(done));
      return;
    }
    RecoveryPlan plan = host.client().get(PATH, RecoveryPlan.class);
    if (plan.coldStart() != null && !plan.rebuild()) {
      out.print(plan, () -> hosts(plan) + "\n" + plan.coldStart());
      throw CommandFailure.refused("nothing was changed");
    }
    out.print(plan, () -> resuming(plan) + risks(plan));
    if (plan.rebuild() || !plan.lost().isEmpty()) {
      throw CommandFailure.refused(
          "nothing was changed; to go on, repeat this with"
              + (plan.rebuild() ? " --rebuild" : "")
              + (plan.lost().isEmpty() ? "" : " --lose " + String.join(",", plan.lost()))
              + (plan.rebuild() ? ", and the options for your answers" : ""));
    }
    if (!unanswered(plan).isEmpty()) {
      throw CommandFailure.refused("nothing was changed");
    }
  }

  private @Nullable Integer highestEra() {
    if (archive == null) {
      return aboveEra;
    }
    try {
      int archived =
          ServiceLoader.load(ArchivedEras.class)
              .findFirst()
              .orElseThrow(
                  () -> CommandFailure.refused("--archive needs archive.jar; use bin/tenure"))
              .highest(archive, host.client().get("/v1/status", Status.class).group());
      return aboveEra == null ? archived : Math.max(aboveEra, archived);
    } catch (IOException unread) {
      throw CommandFailure.refused(
          "cannot read %s; mend that, or give --above-era instead: %s".formatted(archive, unread));
    }
  }

  private void declareCurrent() {
    if (allClusters) {
      ClusterRoutes.Told told =
          host.client()
              .post("/v1/clusters/current", new ClusterRoutes.Consent(), ClusterRoutes.Told.class);
      out.print(
          told,
          () ->
              "Going on from their disks: %s. `tenure status` shows any that is still dark."
                  .formatted(list(told.clusters())));
      return;
    }
    ClusterRoutes.Current taken =
        host.client()
            .post("/v1/cluster/current", new ClusterRoutes.Consent(), ClusterRoutes.Current.class);
    out.print(
        taken,
        () ->
            "The cluster's objects can be read, at version %d. It grants again if it reaches half of the joined clusters, counting itself."
                .formatted(taken.version()));
  }

  private void answerLate() {
    var consent = new ClusterRoutes.Consent();
    RebuildFacts facts = host.client().get(PATH, RecoveryPlan.class).facts();
    // An earlier try of both words may have got as far as the first.
    boolean onlySecond = unchanged && facts != null && !facts.awaitsSwitchedOff();
    if (switchedOff && !onlySecond) {
      host.client().post("/v1/cluster/switched-off", consent, ClusterRoutes.Consent.class);
    }
    String next = "`tenure status` shows when the cluster is open.";
    if (unchanged) {
      ClusterRoutes.Kept kept =
          host.client().post("/v1/cluster/unchanged", consent, ClusterRoutes.Kept.class);
      out.print(
          kept,
          () -> "accepted as version %d: %s\n%s".formatted(kept.version(), kept.summary(), next));
    } else {
      out.print(consent, () -> "The rebuild no longer waits for the lost hosts. " + next);
    }
  }

  private void keepOlder() {
    String place = archive != null ? archive : System.getenv("TENURE_ARCHIVE");
    if (place != null) {
      ErasureReminder.send(host.client(), place, out::progress);
    }
    ClusterRoutes.Kept kept =
        host.client()
            .post("/v1/cluster/keep-older", new ClusterRoutes.Consent(), ClusterRoutes.Kept.class);
    out.print(
        kept,
        () ->
            "accepted as version %d: %s\n%sShards with no copy at all stay lost until `tenure config give-up`.\n%s"
                .formatted(
                    kept.version(),
                    kept.summary(),
                    Stream.ofNullable(kept.lost())
                        .flatMap(List::stream)
                        .map(each -> "may be lost: " + each + "\n")
                        .collect(joining()),
                    RebuildText.NEW_NAMES));
  }

  private void ignoreSilent() {
    ClusterRoutes.Ignored ignored =
        host.client()
            .post(
                "/v1/cluster/ignore-silent",
                new ClusterRoutes.Consent(),
                ClusterRoutes.Ignored.class);
    out.print(
        ignored,
        () ->
            "The rebuild goes on without %s. `tenure status` shows when the cluster is open.\nThen retire and abandon those that are joined."
                .formatted(list(ignored.clusters())));
  }

  private static String hosts(RecoveryPlan plan) {
    return "Running: %s\nMissing: %s\n".formatted(list(plan.survivors()), list(plan.lost()));
  }

  private static String resuming(RecoveryPlan plan) {
    return plan.awaitedVoters() == null || plan.awaitedVoters().isEmpty()
        ? ""
        : """
          A majority of the voters has restarted, and waits for %1$s in case a disk was put back.
          If every running host has the very disk that it last ran on, no rebuild is needed: run
          `tenure cluster recover --resume-without %1$s`. Otherwise start them, or rebuild as below.

          """
            .formatted(String.join(",", plan.awaitedVoters()));
  }

  private static String risks(RecoveryPlan plan) {
    if (!plan.rebuild() && plan.lost().isEmpty() && unanswered(plan).isEmpty()) {
      return "Cluster %s needs no recovery: its controller works and every host answers."
          .formatted(plan.cluster());
    }
    var text = new StringBuilder(hosts(plan));
    if (!plan.lost().isEmpty()) {
      text.append(
          """

          If a missing host can be started, start it instead. Once it is declared lost, nothing
          waits for it and its disk is refused for ever. Objects that only lost hosts held are gone.
          """);
    }
    if (plan.rebuild()) {
      text.append(
          """

          The controller has no leader, and would be rebuilt from what %s knows. That may lack its
          last decisions. Every session ends, so game servers must activate their objects again.
          If the cluster has had other hosts than these, name them in --lose too.
          """
              .formatted(plan.source()));
      text.append(
          plan.facts() == null
              ? "First restart the survivors with this release: an earlier one may serve older states.\n"
              : RebuildText.questions(plan, plan.facts()));
    } else {
      text.append(unanswered(plan));
    }
    return text.toString();
  }

  private static String unanswered(RecoveryPlan plan) {
    return plan.facts() == null ? "" : RebuildText.unanswered(plan.facts());
  }

  private String outcome(RecoveryPlan done) {
    return (done.rebuild() ? "Rebuilt the controller from " + done.source() + ".\n" : "")
        + "Declared lost: %s\n`tenure status` shows the repair.".formatted(list(done.lost()))
        + (putBack
            ? "\nObjects stay refused. Once `tenure status` lists lost shards, run `tenure cluster recover --keep-older`, with --archive if `history erase` has been used."
            : "")
        + (rebuild && !lose.isEmpty() && !(switchedOff && unchanged)
            ? "\nObjects stay refused, as a question is unanswered. In half a minute, `tenure cluster recover` shows the ways on."
            : "");
  }

  private static String list(List<String> names) {
    return names.isEmpty() ? "none" : String.join(", ", names);
  }
}
