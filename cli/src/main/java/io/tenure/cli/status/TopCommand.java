package io.tenure.cli.status;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.monitor.Top;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure top}. */
@Command(
    name = "top",
    description =
        "A cluster's slowest calls and what they waited for, its slowest disks, and its hottest objects.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TopCommand implements Subcommand, Runnable {
  @Option(names = "--cluster", description = "Default: that of the host which is asked.")
  @Nullable String cluster;

  @Option(
      names = "--since",
      paramLabel = "DURATION",
      defaultValue = "5m",
      description = "How far to look back, up to 1h. Default: ${DEFAULT-VALUE}.")
  Duration since;

  @Mixin HostOption host;
  @Mixin Output out;

  @Override
  public void run() {
    String whose = cluster == null ? "all" : "cluster=" + HostClient.encode(cluster);
    Top top = host.client().get("/v1/top?seconds=" + since.toSeconds() + "&" + whose, Top.class);
    if (top.cluster() == null) {
      throw CommandFailure.refused(
          "that host runs an older release; ask one that is upgraded, or use its own tenure command");
    }
    out.print(top, () -> TopText.of(top));
  }
}
