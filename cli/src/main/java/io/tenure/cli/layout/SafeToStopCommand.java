package io.tenure.cli.layout;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.layout.StopCheck;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tenure safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description =
        "Says whether a host or rack can stop now, with data safe and writes going on. Exits 1 if not.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SafeToStopCommand implements Subcommand, Callable<Integer> {
  @Mixin TargetArgument target;
  @Mixin HostOption host;
  @Mixin Output out;

  @Override
  public Integer call() {
    StopCheck check = host.client().get(target.under("/v1/safe-to-stop"), StopCheck.class);
    out.print(check, () -> text(check));
    return check.safe() ? 0 : CommandFailure.REFUSED;
  }

  private static String text(StopCheck check) {
    if (!check.safe()) {
      return check.target() + " is not safe to stop:\n  " + String.join("\n  ", check.reasons());
    }
    return check.target()
        + (check.replicas() == 0
            ? " is safe to stop, and holds nothing."
            : " is safe to stop. Its %s replicas are rebuilt elsewhere unless it is back within a minute."
                .formatted(check.replicas()));
  }
}
