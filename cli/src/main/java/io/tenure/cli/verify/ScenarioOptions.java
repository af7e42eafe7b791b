package io.tenure.cli.verify;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.lab.RoundTrips;
import io.tenure.core.Settings;
import io.tenure.sim.scale.AddCluster;
import io.tenure.sim.scale.BusyCluster;
import io.tenure.sim.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The form of {@code tenure simulate} that times a large group or cluster. */
final class ScenarioOptions {
  private static final int MAX_HOSTS = 10_000;
  private static final int MAX_CLUSTER_HOSTS = 1000;

  /** A second, as in the standard workload. */
  private static final int WRITES_PER_HOST = 266;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = {
        "add-cluster: time how the joining of the last cluster spreads.",
        "busy-cluster: time writes and renewals in one cluster of --hosts."
      })
  @Nullable String name;

  @Option(names = "--clusters", description = "For a scenario, with the one added. Default: 14.")
  @Nullable Integer clusters;

  @Option(names = "--hosts", description = "For a scenario, in all clusters. Default: 4 in each.")
  @Nullable Integer hosts;

  @Option(
      names = "--rtt",
      paramLabel = "FILE",
      description = "For a scenario, a table of round trips in ms. Default: 15 Azure regions.")
  @Nullable Path rtt;

  @Option(
      names = "--shards",
      description = "For a scenario, in each class. Default: 16, or 4 a host.")
  @Nullable Integer shards;

  @Option(names = "--sessions", description = "For busy-cluster. Default: 50 for each host.")
  @Nullable Integer sessions;

  @Option(names = "--loss", description = "For a scenario, the percentage of packets lost.")
  double lossPercent;

  @Option(names = "--timer-only", description = "For a scenario, gossip on its timer alone.")
  boolean timerOnly;

  boolean asked() {
    return name != null
        || clusters != null
        || hosts != null
        || shards != null
        || sessions != null
        || rtt != null
        || lossPercent != 0
        || timerOnly;
  }

  void run(World world, Output out) {
    if ("busy-cluster".equals(name)
        && clusters == null
        && rtt == null
        && lossPercent == 0
        && !timerOnly) {
      runBusyCluster(world, out);
    } else if ("add-cluster".equals(name) && sessions == null) {
      runAddCluster(world, out);
    } else {
      throw CommandFailure.badInput(
          "these options need --scenario add-cluster, which takes all but --sessions, or busy-cluster, which takes --hosts, --shards and --sessions");
    }
  }

  private void runBusyCluster(World world, Output out) {
    int size = hosts == null ? 15 : hosts;
    require("--hosts", size, 3, MAX_CLUSTER_HOSTS, "those of one cluster");
    int shardCount = shards == null ? 4 * size : shards;
    require("--shards", shardCount, 1, 65_536, "as for `cluster init`");
    int sessionCount = sessions == null ? 50 * size : sessions;
    require("--sessions", sessionCount, 1, 50_000, "a cluster's limit");
    world.limitEvents(Long.MAX_VALUE);
    out.progress("forming a cluster of " + size + " hosts");
    BusyCluster.Cost cost =
        new BusyCluster(world).run(size, shardCount, sessionCount, WRITES_PER_HOST);
    out.print(
        cost,
        () ->
            "a write's p99 was %.1f ms and a renewal's %.1f; the busiest host sent and got %d packets a second"
                .formatted(cost.write().p99Ms(), cost.renewal().p99Ms(), cost.busiestHost()));
  }

  private void runAddCluster(World world, Output out) {
    RoundTrips table = rtt == null ? RoundTrips.azure() : RoundTrips.read(rtt);
    int count = clusters == null ? 14 : clusters;
    require(
        "--clusters", count, 2, table.names().size(), "the regions in the table of round trips");
    int size = hosts == null ? 4 * count : hosts;
    require(
        "--hosts",
        size,
        3 * count,
        Math.min(MAX_HOSTS, MAX_CLUSTER_HOSTS * count),
        "three to a thousand a cluster");
    int shardCount = shards == null ? 16 : shards;
    require("--shards", shardCount, 1, 65_536, "as for `cluster init`");
    require("--loss", lossPercent, 0, 20, "a percentage");
    List<String> names = table.names().subList(0, count);
    for (String one : names) {
      for (String other : names) {
        world
            .network()
            .roundTrip(one, other, Duration.ofNanos((long) (table.millis(one, other) * 1e6)));
      }
    }
    Settings usual = Settings.DEFAULTS;
    var settings =
        new Settings(
            usual.gossipInterval(),
            usual.sessionTtl(),
            usual.hostLease(),
            usual.standing(),
            usual.isolationLimit(),
            !timerOnly);
    out.progress("forming " + count + " clusters of " + size + " hosts in all");
    AddCluster.Timing timing =
        new AddCluster(world, settings).run(names, size, shardCount, lossPercent / 100);
    out.print(
        timing,
        () ->
            "the change reached all %d hosts %.0f ms after it was accepted, and all knew it settled after %.0f ms"
                .formatted(timing.hosts(), timing.spreadMs(), timing.settledMs()));
  }

  private static void require(String option, double value, int least, int most, String why) {
    if (!(value >= least && value <= most)) {
      throw CommandFailure.badInput("%s takes %d to %d (%s)".formatted(option, least, most, why));
    }
  }
}
