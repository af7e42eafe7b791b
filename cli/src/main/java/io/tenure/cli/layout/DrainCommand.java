package io.tenure.cli.layout;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.layout.DrainProgress;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure drain}. */
@Command(
    name = "drain",
    description = {
      "Moves every replica off a host or rack, and keeps it empty until undrain.",
      "Exits 1 if the drain is stalled. It stays ordered, and goes on once the cause is gone."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DrainCommand implements Subcommand, Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);
  // A leader's election, or a host that is slow for a moment, is no reason to stop waiting.
  private static final int PATIENCE_POLLS = 20;

  @Mixin TargetArgument target;
  @Mixin HostOption host;
  @Mixin Output out;

  @Option(names = "--wait", description = "Show progress until it is empty, or stalls.")
  boolean waiting;

  @Override
  public Integer call() throws InterruptedException {
    HostClient client = host.client();
    String path = target.under("/v1/drains");
    DrainProgress first = client.post(path, Map.of(), DrainProgress.class);
    DrainProgress last =
        (waiting && first.stall() == null) ? await(client, path, first, out) : first;
    out.print(last, () -> LayoutText.drain(last));
    return (last.stall() == null && last.draining()) ? 0 : CommandFailure.REFUSED;
  }

  static DrainProgress await(HostClient client, String path, DrainProgress first, Output out)
      throws InterruptedException {
    DrainProgress now = first;
    String shown = "";
    int stuck = 0;
    while (now.draining() && now.replicasLeft() > 0 && stuck < PATIENCE_POLLS) {
      if (!shown.equals(LayoutText.drain(now))) {
        shown = LayoutText.drain(now);
        out.progress(shown);
      }
      Thread.sleep(POLL);
      try {
        now = client.get(path, DrainProgress.class);
        stuck = now.stall() == null ? 0 : stuck + 1;
      } catch (CommandFailure failure) {
        if (failure.code() != ErrorCode.UNAVAILABLE || ++stuck == PATIENCE_POLLS) {
          throw failure;
        }
      }
    }
    return now;
  }
}
