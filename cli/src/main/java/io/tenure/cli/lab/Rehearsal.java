package io.tenure.cli.lab;

import io.tenure.cli.Main;
import io.tenure.cli.Patience;
import io.tenure.cli.file.Resources;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.host.lab.Cut;
import io.tenure.host.lab.LabNetwork;
import io.tenure.host.lab.Slowness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * The training run for Java's ahead-of-time cache: a small group in one process, doing the usual
 * things and the rare ones. Whatever it loads, later hosts and commands map from the cache.
 *
 * <p>The cache also keeps the profiles of code that ran often, which is why the rare things are
 * done under load. A host that had seen only steady traffic would compile for nothing else, and at
 * its first change would throw that code away and serve its clients slowly for seconds.
 */
public final class Rehearsal {
  private Rehearsal() {}

  /** Takes an empty folder to work in. */
  public static void main(String[] args) {
    int status = 1;
    try {
      rehearse(Path.of(args[0]));
      status = 0;
    } catch (IOException | InterruptedException | RuntimeException failed) {
      LoggerFactory.getLogger(Rehearsal.class).error("The rehearsal failed", failed);
    } finally {
      // The hosts' threads would keep the process alive.
      System.exit(status);
    }
  }

  private static void rehearse(Path folder) throws IOException, InterruptedException {
    var plan = new Plan(unpack("rehearsal.yaml", folder), null, List.of());
    List<LabHost> hosts = new LabFolder(folder).prepare(plan, null);
    hosts.forEach(host -> Thread.ofPlatform().start(() -> run("host", host.file().toString())));
    new Founding(plan.topology(), hosts, _ -> true, new Patience(Duration.ofMinutes(1)), _ -> {})
        .run();

    String url = hosts.getFirst().http();
    play(hosts.getFirst());
    String workload = unpack("rehearsal-load.yaml", folder).toString();
    run("load", workload, "--preload-only", "--host", url);
    Thread.ofPlatform().start(() -> run("load", workload, "--skip-preload", "--host", url));
    Thread.sleep(Duration.ofSeconds(3));

    run("backup", folder.resolve("backup").toString(), "--host", url);

    sicken(hosts.get(2), new Slowness(800, 40, 0, 1_000, 1));

    // Hosts bear with a slow one, so a failover takes a cut. This is the leader, so it takes an
    // election too, and the host comes back with old terms.
    cutOff(hosts.getFirst().id(), hosts);
    Thread.sleep(Duration.ofSeconds(4));
    cut(List.of(), hosts);
    Thread.sleep(Duration.ofSeconds(2));

    run("config", "add", "bra", "--host", url);
    run("config", "retire", "can", "--heir=use", "--wait", "--wait-limit=5s", "--host", url);
    cutOff("usw", hosts);
    // Of three hosts, at least one has a replica to move.
    for (String host : List.of("h2", "h3", "h4")) {
      run("drain", host, "--host", url);
      Thread.sleep(Duration.ofMillis(1_500));
      run("undrain", host, "--host", url);
    }
    run("config", "retire", "usw", "--heir=use", "--strand", "--host", url);
    Thread.sleep(Duration.ofSeconds(4));

    run("status", "--host", url);
    run("config", "show", "--host", url);
    run("lab", "--help");
  }

  private static Path unpack(String resource, Path folder) throws IOException {
    return Files.writeString(folder.resolve(resource), Resources.text(Rehearsal.class, resource));
  }

  private static void sicken(LabHost host, Slowness how) throws InterruptedException {
    host.client().post("/v1/lab/slow", how, Map.class);
    Thread.sleep(Duration.ofMillis(1_500));
    host.client().post("/v1/lab/slow", Slowness.NONE, Map.class);
    Thread.sleep(Duration.ofMillis(1_500));
  }

  private static void cutOff(String clusterOrHost, List<LabHost> hosts) {
    List<String> dark = List.of(clusterOrHost);
    List<String> rest =
        hosts.stream()
            .filter(host -> !dark.contains(host.cluster()) && !dark.contains(host.id()))
            .map(LabHost::id)
            .toList();
    cut(List.of(new Cut(dark, rest), new Cut(rest, dark)), hosts);
  }

  private static void cut(List<Cut> cuts, List<LabHost> hosts) {
    hosts.forEach(host -> host.client().post("/v1/lab/cuts", new LabNetwork.Cuts(cuts), Map.class));
  }

  private static void play(LabHost host) {
    try (var tenure = Tenure.connect(host.address());
        Owned inventory = tenure.activate("inventory", "player", Claim.WAIT.orCreate());
        Owned escrow = tenure.mint("escrow")) {
      escrow.write(inventory.read());
      inventory.write(new byte[1024]);
      escrow.delete();
    }
  }

  private static void run(String... args) {
    Main.commandLine(args).execute(args);
  }
}
