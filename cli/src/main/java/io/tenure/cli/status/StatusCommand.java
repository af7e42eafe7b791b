package io.tenure.cli.status;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.status.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows how the whole group stands, as one host finds it. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
    name = "status",
    description = "Show the clusters, the pending change, repair and handover.")
public final class StatusCommand implements Subcommand, Runnable {
  @Mixin HostOption host;
  @Mixin Output output;

  @Option(names = "--all", description = "List every host and class, the healthy ones too.")
  boolean all;

  @Override
  public void run() {
    Status status = host.client().get("/v1/status", Status.class);
    output.print(status, () -> StatusText.of(status, all));
  }
}
