package io.tenure.cli.layout;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.layout.DrainProgress;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tenure undrain}. */
@Command(name = "undrain", description = "Lets a drained host or rack take its share again.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class UndrainCommand implements Subcommand, Runnable {
  @Mixin TargetArgument target;
  @Mixin HostOption host;
  @Mixin Output out;

  @Override
  public void run() {
    DrainProgress progress = host.client().delete(target.under("/v1/drains"), DrainProgress.class);
    out.print(progress, () -> LayoutText.drain(progress));
  }
}
