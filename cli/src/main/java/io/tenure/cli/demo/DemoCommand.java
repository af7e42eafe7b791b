package io.tenure.cli.demo;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Main;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.client.TenureException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure demo}. */
@Command(
    name = "demo",
    description =
        "Trades items between four clusters of real hosts while one is added, a host is killed and"
            + " a cluster goes dark; then checks that nothing was duplicated or lost.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DemoCommand implements Subcommand, Callable<Integer> {
  @Option(names = "--keep-running", description = "Afterwards, go on trading until Ctrl-C.")
  boolean keepRunning;

  @Mixin Output out;

  private final long start = System.nanoTime();
  private volatile boolean keepEvidence;
  private boolean cleaned;
  private @Nullable Thread archiver;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("tenure-demo-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(folder)));
    boolean passed = false;
    try {
      var stage = new Stage(folder, this::say);
      say("The console is at " + stage.console());
      startArchiver(stage, folder.resolve("archive"));
      var script = new Script(stage, this::say);
      Outcome outcome = script.play(folder.resolve("history.jsonl"));
      out.print(outcome, outcome::describe);
      passed = outcome.passed();
      if (passed && keepRunning) {
        script.encore();
        say(
            "Trading goes on until Ctrl-C. Open "
                + stage.console()
                + " and look up inventory player-7");
        Thread.currentThread().join();
      }
      return passed ? 0 : CommandFailure.REFUSED;
    } catch (TenureException failure) {
      throw CommandFailure.refused("a game server cannot connect: " + failure.getMessage());
    } finally {
      keepEvidence = !passed;
      cleanUp(folder);
    }
  }

  /** Its command is in a jar of its own, which {@code bin/tenure} adds for the demo. */
  private synchronized void startArchiver(Stage stage, Path archive) throws IOException {
    String[] args = {"archive", archive.toString(), "--host", stage.console()};
    CommandLine command = Main.commandLine(args);
    if (command.getSubcommands().containsKey(args[0])) {
      command.setErr(new PrintWriter(archive + ".log", StandardCharsets.UTF_8));
      archiver = Thread.startVirtualThread(() -> command.execute(args));
      say(
          "An archiver keeps every version. Try: tenure history show inventory/player-7 --archive "
              + archive);
    }
  }

  private void stopArchiver() {
    try {
      if (archiver != null) {
        archiver.interrupt();
        archiver.join();
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void cleanUp(Path folder) {
    if (cleaned) {
      return;
    }
    cleaned = true;
    // Read first: after Ctrl-C, stopping the hosts makes the demo fail, and that needs no evidence.
    boolean keep = keepEvidence;
    stopArchiver();
    Stage.stop(folder);
    try {
      if (keep) {
        out.progress("The hosts are stopped. Their logs and the history are in " + folder);
      } else {
        Stage.delete(folder);
      }
    } catch (IOException | UncheckedIOException failure) {
      out.progress("The hosts are stopped, but " + folder + " could not be removed: " + failure);
    }
  }

  private void say(String line) {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - start);
    out.progress("%3d s  %s".formatted(seconds, line));
  }
}
