package io.tenure.cli.apply;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.config.ClassText;
import io.tenure.cli.config.Watch;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.host.status.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure apply}. */
@Command(
    name = "apply",
    description = {
      "Makes the group's clusters and classes what a file says, and can be repeated.",
      "It forms and adds clusters, changes classes, and then retires those marked 'retired: true'."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ApplyCommand implements Subcommand, Runnable {
  @Parameters(paramLabel = "FILE", description = "YAML or JSON. It names the hosts to talk to.")
  Path path;

  @Option(names = "--dry-run", description = "Check the changes and show them, but make none.")
  boolean dryRun;

  @Option(names = "--comment", description = "Why, for the history, such as a commit's id.")
  String comment = "";

  @Option(
      names = "--force",
      description = "Go on even if that stops saves that work now, or lowers replicas.")
  @Nullable Boolean force;

  @Option(
      names = "--strand",
      description = "Retire a dark cluster even if objects are out of reach until it returns.")
  boolean strand;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to wait for hosts that do not answer. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Option(
      names = "--wait-limit",
      paramLabel = "DURATION",
      defaultValue = "1h",
      description = "How long to wait for each change's handover. Default: ${DEFAULT-VALUE}.")
  Duration waitLimit;

  @Option(
      names = "--tls",
      paramLabel = "PATH",
      defaultValue = "${env:TENURE_TLS}",
      description = "An operator's certificate, for hosts with TLS. Default: TENURE_TLS.")
  @Nullable Path tls;

  @Mixin Output out;

  @Override
  public void run() {
    GroupFile file = GroupFile.read(path);
    Map<String, HostClient> clients = file.clients(path, tls);
    var waits = new Waits(timeout, out::progress);
    Lookout.Found found = new Lookout(file, clients, waits).find();
    var steps = new Steps(file, clients, found.contact(), waits, comment, force, strand);
    Plan plan = new Planner(file, found.status(), steps).plan();
    boolean forced = Boolean.TRUE.equals(force);
    out.print(plan, () -> (dryRun ? "dry run: " : "") + plan.describe(forced));
    if (!forced && !plan.classes().harms().isEmpty()) {
      throw CommandFailure.refused(ClassText.NEEDS_FORCE);
    }
    if (!dryRun) {
      carryOut(plan, steps);
    }
  }

  private void carryOut(Plan plan, Steps steps) {
    long version = plan.version();
    if (!plan.add().isEmpty()) {
      version = follow(steps, () -> steps.add(plan.add(), plan.version(), false));
      steps.awaitServing(plan.add());
    }
    if (!plan.classes().changes().isEmpty()) {
      long after = version;
      version = follow(steps, () -> changeClasses(plan, steps, after));
    }
    for (Plan.Retirement retirement : plan.retire()) {
      long after = version;
      version = follow(steps, () -> steps.retire(retirement, after, false));
    }
    if (plan.changesNothing()) {
      // An earlier run may have been cut short.
      watch(steps).until(version, waitLimit, strand);
    } else if (plan.version() == 0) {
      out.progress(
          "founded; add `group: %s` to the file, so that it never founds or changes another"
              .formatted(steps.contact().get("/v1/status", Status.class).group()));
    }
    new Planner(steps.file(), steps.status(), steps).requireNothingLeft();
  }

  private Watch watch(Steps steps) {
    return steps.waits().answer(() -> new Watch(steps.contact(), out));
  }

  private ConfigDocument changeClasses(Plan plan, Steps steps, long after) {
    var applied = steps.applyClasses(steps.file().allClasses(), after, false);
    if (!plan.add().isEmpty()) {
      out.progress(ClassText.table(applied.placement()).stripTrailing());
    }
    return applied.configuration();
  }

  private long follow(Steps steps, Supplier<ConfigDocument> change) {
    Watch watch = watch(steps);
    ConfigDocument made = change.get();
    out.progress("accepted as version %d: %s".formatted(made.version(), made.summary()));
    watch.until(made.version(), waitLimit, strand);
    return made.version();
  }
}
