package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.backup.Restores;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure restore}: makes a {@link RestorePlan}, and prints or follows it. */
@Command(
    name = "restore",
    description = "Makes the group's objects those of a backup. Ends every game server's session.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreCommand implements Subcommand, Runnable {
  @Mixin HostOption host;
  @Mixin Output out;
  @Mixin ErasureOptions erasures;
  @Mixin RestoreOptions options;

  @Parameters(paramLabel = "DIR", description = "A folder that `tenure backup` made.")
  Path dir;

  @Option(names = "--dry-run", description = "Say what would change, and change nothing.")
  boolean dryRun;

  private record Preview(
      String taken,
      List<String> newClasses,
      List<String> otherRules,
      List<String> toClose,
      List<Differences> classes) {}

  private record Report(String taken, long objects) {}

  @Override
  public void run() {
    HostClient named = host.client();
    var plan = RestorePlan.make(named, new BackupFolder(dir), options, erasures, out::progress);
    plan.harms.requireAccepted(options.force || dryRun, out::progress);
    if (dryRun) {
      preview(plan);
      return;
    }
    if (!plan.isLooking()) {
      plan.requireEmptyUnlessOverwritten();
    }
    plan.classes.apply(options.forceRules);
    CommandFailure lateRefusal;
    try {
      lateRefusal = follow(plan);
    } catch (CommandFailure failure) {
      throw CommandFailure.refused(failure.getMessage() + "\n" + aftermath(named, plan.name));
    }
    if (lateRefusal != null) {
      throw lateRefusal.reworded(
          lateRefusal.getMessage() + "\nThe group is open again, and no object was changed");
    }
    report(plan);
  }

  /** Gives the refusal for which it has opened the group again, if there is one. */
  private @Nullable CommandFailure follow(RestorePlan plan) {
    Restoration steps = plan.steps;
    int savedEra = plan.manifest.era();
    boolean looks = plan.looksFirst();
    String first = looks ? plan.name.look() : plan.name.whole();
    steps.close(first, savedEra, plan.standing.backup(), looks);
    out.progress("The group is closed to game servers");
    Restores.Plan left = steps.plan(first);
    if (looks) {
      try {
        plan.judgeAgain();
      } catch (CommandFailure refusal) {
        steps.open(left);
        return refusal;
      }
      steps.close(plan.name.whole(), savedEra, first, false);
      left = steps.plan(plan.name.whole());
    } else if (!left.loaded()) {
      plan.leaveOutLateErasures();
    }
    if (!left.loaded()) {
      steps.rewrite(left, plan.objects());
    }
    steps.open(left);
    return null;
  }

  /** What a run that has failed leaves. Another may have finished, and must not be undone. */
  private static String aftermath(HostClient named, RestoreName own) {
    String unfinished;
    try {
      unfinished = Restoration.standing(named).backup();
    } catch (CommandFailure unheard) {
      return "Whether the group is closed is not known. Ask another host for `tenure config history`, and run this command again only if no restore has opened the group since";
    }
    if (unfinished == null) {
      return "The group is open. `tenure config history` shows whether a restore has been finished; another would undo all that has been saved since";
    }
    return List.of(own.whole(), own.look()).contains(unfinished)
        ? "The group stays closed to game servers until this command is run again"
        : "The group is closed for the restore of backup %s, and not for this one"
            .formatted(unfinished);
  }

  private void report(RestorePlan plan) {
    long erased = plan.steps.erased();
    if (erased > 0) {
      out.progress(erased + " objects were left out, as this group has erased their ids");
    }
    var report = new Report(plan.manifest.taken(), plan.objects() - erased);
    out.print(
        report,
        () ->
            "%d objects restored, as of %s. The group is open"
                .formatted(report.objects(), report.taken()));
  }

  private void preview(RestorePlan plan) {
    SavedClasses classes = plan.classes;
    var preview =
        new Preview(
            plan.manifest.taken(),
            classes.missing(),
            classes.withOtherRules(),
            classes.toClose(),
            plan.differences());
    out.print(
        preview,
        () ->
            "The backup of %s is whole.\n%s%s%sEvery session would end. This was a dry run: nothing changed"
                .formatted(
                    preview.taken(),
                    Differences.table(preview.classes()),
                    classesThatWouldBe("added", preview.newClasses()),
                    classesThatWouldBe("closed", preview.toClose())));
  }

  private static String classesThatWouldBe(String what, List<String> names) {
    return names.isEmpty() ? "" : "These classes would be %s: %s\n".formatted(what, names);
  }
}
