package io.tenure.cli.layout;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.layout.DrainProgress;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tenure remove}. */
@Command(
    name = "remove",
    description = {
      "Takes a host or rack out of its cluster for good, once its replicas and votes have moved.",
      "It may be running or not. To join again, a host needs an empty folder."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RemoveCommand implements Subcommand, Callable<Integer> {
  @Mixin TargetArgument target;
  @Mixin HostOption host;
  @Mixin Output out;

  @Override
  public Integer call() throws InterruptedException {
    HostClient client = host.client();
    String path = target.under("/v1/drains");
    DrainProgress first = client.post(path, Map.of(), DrainProgress.class);
    DrainProgress last =
        first.stall() == null ? DrainCommand.await(client, path, first, out) : first;
    if (last.stall() != null) {
      throw CommandFailure.refused(
          LayoutText.drain(last)
              + "\nNo host was removed. Mend that and repeat this, or call it off with `tenure undrain`");
    }
    DrainProgress removed = client.delete(target.under("/v1/hosts"), DrainProgress.class);
    out.print(
        removed,
        () ->
            "Removed " + String.join(", ", removed.hosts()) + ". Switch off, and wipe the disks.");
    return 0;
  }
}
