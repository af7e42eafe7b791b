package io.tenure.cli.status;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.data.ClassSize;
import io.tenure.host.status.Status;
import java.util.List;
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

  @Option(
      names = "--objects",
      description = "Count each class's objects and bytes instead. This reads them all.")
  boolean objects;

  @Override
  public void run() {
    if (objects) {
      List<ClassSize> sizes = ClassSize.ofAll(host.client(), output::progress);
      output.print(sizes, () -> ClassSize.table(sizes));
      return;
    }
    Status status = host.client().get("/v1/status", Status.class);
    output.print(status, () -> StatusText.of(status, all));
  }
}
