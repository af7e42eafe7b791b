package io.tenure.cli.lab;

import io.tenure.cli.Main;
import io.tenure.cli.file.Resources;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The training run for Java's ahead-of-time cache: a small group in one process, doing the usual
 * things once. Whatever it loads, later hosts and commands map from the cache and need not load.
 */
public final class Rehearsal {
  private Rehearsal() {}

  /** Takes an empty folder to work in. */
  public static void main(String[] args) {
    int status = 1;
    try {
      rehearse(Path.of(args[0]));
      status = 0;
    } catch (IOException | RuntimeException failed) {
      LoggerFactory.getLogger(Rehearsal.class).error("The rehearsal failed", failed);
    } finally {
      // The hosts' threads would keep the process alive.
      System.exit(status);
    }
  }

  private static void rehearse(Path folder) throws IOException {
    Path file = folder.resolve("lab.yaml");
    Files.writeString(file, Resources.text(Rehearsal.class, "rehearsal.yaml"));
    var plan = new Plan(file, null, List.of());
    List<LabHost> hosts = new LabFolder(folder).prepare(plan, null);
    hosts.forEach(host -> Thread.ofPlatform().start(() -> run("host", host.file().toString())));
    new Founding(plan.topology(), hosts, _ -> true, new Patience(Duration.ofMinutes(1)), _ -> {})
        .run();

    LabHost staying = hosts.getFirst();
    LabHost leaving =
        hosts.stream().filter(host -> host.cluster().equals("can")).findAny().orElseThrow();
    String url = staying.http();
    play(staying, "player");
    play(leaving, "player");
    play(leaving, "sleeper");
    // A host that first met this code in a real change would stall its clients while it linked it.
    run("config", "add", "usw", "--host", url);
    run("config", "retire", "can", "--heir=use", "--wait", "--wait-limit=20s", "--host", url);
    play(staying, "sleeper");
    // The same goes for a repair. Of two hosts, at least one has a replica to move.
    for (String host : List.of("h2", "h3")) {
      run("drain", host, "--wait", "--host", url);
      run("undrain", host, "--host", url);
    }
    run("status", "--host", url);
    run("config", "show", "--host", url);
    run("lab", "--help");
  }

  private static void play(LabHost host, String player) {
    try (var tenure = Tenure.connect(host.address());
        Owned inventory = tenure.activate("inventory", player, Claim.WAIT.orCreate());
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
