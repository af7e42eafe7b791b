package io.tenure.cli.status;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.work.Spotlight;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tenure top}. */
@Command(
    name = "top",
    description = "One host's hottest objects and slowest calls, of the last minute.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TopCommand implements Subcommand, Runnable {
  @Mixin HostOption host;
  @Mixin Output out;

  @Override
  public void run() {
    Spotlight.Top top = host.client().get("/v1/top", Spotlight.Top.class);
    var hot = new ArrayList<List<?>>(List.of(List.of("OBJECT", "CALLS, ABOUT")));
    top.hottest().forEach(each -> hot.add(List.of(each.object(), each.calls())));
    var slow =
        new ArrayList<List<?>>(
            List.of(List.of("OBJECT", "CALL", "OUTCOME", "MS", "QUEUED", "ROUTING", "SERVING")));
    top.slowest()
        .forEach(
            each ->
                slow.add(
                    List.of(
                        each.object(),
                        each.call(),
                        each.outcome(),
                        ms(each.totalMs()),
                        ms(each.queuedMs()),
                        ms(each.routingMs()),
                        ms(each.servingMs()))));
    out.print(top, () -> Output.table(hot) + "\n" + Output.table(slow));
  }

  private static String ms(double ms) {
    return String.format(Locale.ROOT, "%.1f", ms);
  }
}
