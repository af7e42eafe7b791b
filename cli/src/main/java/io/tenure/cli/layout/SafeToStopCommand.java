package io.tenure.cli.layout;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Patience;
import io.tenure.cli.Subcommand;
import io.tenure.core.layout.StopCheck;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure safe-to-stop}. */
@Command(
    name = "safe-to-stop",
    description =
        "Says whether a host or rack can stop now, with data safe and writes going on. Exits 1 if not.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SafeToStopCommand implements Subcommand, Callable<Integer> {
  private static final Duration POLL = Duration.ofSeconds(1);

  /** Outlasts an election. A host that was removed, or has no cluster, never has an answer. */
  private static final Duration WITHOUT_ANSWER = Duration.ofSeconds(15);

  @Mixin TargetArgument target;
  @Mixin HostOption host;
  @Mixin Output out;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "Ask again for so long, until the answer is yes.")
  Duration limit = Duration.ZERO;

  @Override
  public Integer call() throws InterruptedException {
    var patience = new Patience(limit);
    var silence = new Patience(WITHOUT_ANSWER);
    String shown = "";
    while (patience.left().isPositive()) {
      String obstacle;
      try {
        StopCheck check = ask();
        if (check.safe()) {
          return report(check);
        }
        obstacle = text(check);
        silence.restart();
      } catch (CommandFailure failure) {
        boolean passing =
            failure.code() == ErrorCode.UNAVAILABLE || failure.code() == ErrorCode.UNKNOWN;
        if (!passing || silence.left().isNegative()) {
          throw failure;
        }
        obstacle = String.valueOf(failure.getMessage());
      }
      if (!obstacle.equals(shown)) {
        out.progress(obstacle);
        shown = obstacle;
      }
      Thread.sleep(POLL);
    }
    return report(ask());
  }

  private StopCheck ask() {
    return host.client().get(target.under("/v1/safe-to-stop"), StopCheck.class);
  }

  private int report(StopCheck check) {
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
