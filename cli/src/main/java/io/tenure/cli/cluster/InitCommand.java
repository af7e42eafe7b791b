package io.tenure.cli.cluster;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.core.controller.ClusterController.Formed;
import io.tenure.host.api.ClusterRoutes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure cluster init}. */
@Command(
    name = "init",
    description = "Form a new cluster from running hosts, once. Later hosts join by themselves.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class InitCommand implements Runnable {
  @Mixin HostOption host;
  @Mixin Output out;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Shards in each class; it cannot be changed. Default: ten for each host, rounded up to a multiple of 1024.")
  @Nullable Integer shards;

  @Override
  public void run() {
    Formed formed =
        host.client().post("/v1/cluster/init", new ClusterRoutes.Init(shards), Formed.class);
    out.print(
        formed,
        () ->
            """
            Formed cluster %s, with %d shards in each class.
            Hosts:  %s
            Voters: %s
            It serves once it is joined.
            To join a group:     tenure config add %s
            To found a new one:  tenure config inject %s --after 0
            """
                .formatted(
                    formed.cluster(),
                    formed.shards(),
                    String.join(", ", formed.hosts()),
                    String.join(", ", formed.voters()),
                    formed.cluster(),
                    formed.cluster()));
  }
}
