package io.tenure.cli.layout;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.file.Size;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.layout.LayoutStatus.RepairPace;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure repair}. */
@Command(name = "repair", description = "Shows or steers the copying of replicas in one cluster.")
public final class RepairCommand implements Subcommand {
  @Command(description = "Shows rule conformance, the backlog, drains and unavailable shards.")
  void status(@Mixin HostOption host, @Mixin Output out) {
    LayoutStatus status = host.client().get("/v1/repair", LayoutStatus.class);
    out.print(status, () -> LayoutText.status(status));
  }

  @Command(description = "Stops copying. Lost hosts are still replaced for new writes.")
  void pause(@Mixin HostOption host, @Mixin Output out) {
    order(host, out, "pause", Map.of());
  }

  @Command(description = "Goes on copying.")
  void resume(@Mixin HostOption host, @Mixin Output out) {
    order(host, out, "resume", Map.of());
  }

  @Command(description = "Sets how much each host may copy in a second. The default is 64MiB.")
  void throttle(
      @Parameters(paramLabel = "SIZE", description = "Such as 8MiB.") Size rate,
      @Mixin HostOption host,
      @Mixin Output out) {
    order(host, out, "throttle", Map.of("bytesPerSecond", rate.bytes()));
  }

  private static void order(HostOption host, Output out, String verb, Object body) {
    RepairPace pace = host.client().post("/v1/repair/" + verb, body, RepairPace.class);
    out.print(pace, () -> "repair " + LayoutText.pace(pace));
  }
}
