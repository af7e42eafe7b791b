package io.tenure.cli.config;

import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.host.api.config.ConfigDocument;
import java.time.Duration;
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

  void report(HostClient client, ConfigDocument answer, Output out) {
    report(client, answer, out, answer, "");
  }

  /** Prints the answer at once, so that it is not lost if the wait is cut short. */
  void report(HostClient client, ConfigDocument made, Output out, Object answer, String details) {
    out.print(answer, () -> describe(made) + details);
    if (await && !dryRun) {
      new Watch(client, out).until(made.version(), waitLimit);
    }
  }

  private String describe(ConfigDocument made) {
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
