package io.tenure.cli.config;

import io.tenure.cli.HostClient;
import io.tenure.cli.OldHost;
import io.tenure.cli.Output;
import io.tenure.host.api.config.ConfigDocument;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The mixin of commands that change the configuration. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class ChangeOptions {
  @Option(names = "--comment", description = "Why, for the history.")
  String comment = "";

  @Option(names = "--dry-run", description = "Check the change and say what it would do.")
  boolean dryRun;

  @Option(
      names = "--wait",
      description = "Show progress until the change is settled and handover is done.")
  boolean await;

  @Option(
      names = "--wait-limit",
      paramLabel = "DURATION",
      defaultValue = "1h",
      description = "When --wait gives up; the change goes on. Default: ${DEFAULT-VALUE}.")
  Duration waitLimit;

  /**
   * A host's answer to a change, and that in words.
   *
   * @param holds whether what it did to classes is still so
   */
  record Made(ConfigDocument version, Object answer, String text, BooleanSupplier holds) {}

  /** Prints the answer at once, so that it is not lost if the wait is cut short. */
  void carryOut(HostClient client, Output out, boolean mayStrand, Supplier<Made> change) {
    OldHost.refuse(client);
    Watch watch = await && !dryRun ? new Watch(client, out) : null;
    Made made = change.get();
    out.print(made.answer(), () -> made.text());
    if (watch != null) {
      watch.follow(made.version(), waitLimit, mayStrand, made.holds());
    }
  }

  String describe(ConfigDocument made) {
    var text =
        new StringBuilder(
            "%s version %d: %s\nclusters: %s\n"
                .formatted(
                    dryRun ? "dry run, nothing changed; would be" : "accepted as",
                    made.version(),
                    made.summary(),
                    String.join(", ", made.clusters())));
    ConfigDocument.Effects effects = made.effects();
    if (effects != null) {
      if (effects.handovers() > 0) {
        text.append("lists to hand over: ").append(effects.handovers()).append('\n');
      }
      effects.lost().forEach(what -> text.append("lost for good: ").append(what).append('\n'));
      effects.stranded().forEach(what -> text.append("stranded: ").append(what).append('\n'));
    }
    return text.toString();
  }
}
