package io.tenure.cli.verify;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.sim.run.Outcome;
import io.tenure.sim.run.SeededRun;
import io.tenure.sim.run.Sweep;
import io.tenure.sim.run.Trouble;
import io.tenure.sim.world.TraceProvider;
import io.tenure.sim.world.World;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure simulate}. */
@Command(
    name = "simulate",
    sortOptions = false,
    description = {
      "Runs the hosts' and clients' own code on simulated time, network and disks.",
      "The seed picks the clusters, the load and the faults, and replays exactly."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SimulateCommand implements Subcommand, Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})\\.\\.([0-9]{1,18})");
  private static final int MAX_THREADS = 256;
  private static final int PROGRESS_EVERY = 1000;

  @Option(names = "--seed", paramLabel = "N", description = "The seed to run. Default: 1.")
  @Nullable Long seed;

  @Option(
      names = "--seeds",
      paramLabel = "A..B",
      description = "Run a range of seeds, and report failures by kind and the rare paths reached.")
  @Nullable String seeds;

  @Option(names = "--threads", description = "For --seeds. Default: one for each core.")
  int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--only",
      split = ",",
      paramLabel = "TROUBLE",
      description = "Allow only these of: ${COMPLETION-CANDIDATES}.")
  @Nullable Set<Trouble> only;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "TROUBLE",
      description = "Allow none of these.")
  @Nullable Set<Trouble> without;

  @Option(
      names = "--with",
      split = ",",
      paramLabel = "TROUBLE",
      description = "For --seeds: skip those that do not choose all of these.")
  Set<Trouble> with = EnumSet.noneOf(Trouble.class);

  @Option(
      names = "--trace",
      arity = "0..1",
      fallbackValue = "info",
      paramLabel = "LEVEL",
      description =
          "Log one seed to standard error: info (faults and the hosts' logs), debug (and rare"
              + " paths) or trace (and every message).")
  @Nullable Level trace;

  @Mixin ScenarioOptions scenario;
  @Mixin Output out;

  private long finished;

  @Override
  public Integer call() throws InterruptedException, IOException {
    TraceProvider.install();
    if (seeds != null && (seed != null || trace != null || scenario.asked())) {
      throw CommandFailure.badInput("--seeds goes with none of --seed, --trace and --scenario");
    }
    if (seeds != null) {
      return sweep(seeds);
    }
    if (!with.isEmpty()) {
      throw CommandFailure.badInput("--with picks among seeds, so it needs --seeds");
    }
    long chosen = seed == null ? 1 : seed;
    if (scenario.asked()) {
      if (only != null || without != null) {
        throw CommandFailure.badInput("a scenario has no random faults; its one fault is --loss");
      }
      scenario.run(traced(new World(chosen)), out);
      return 0;
    }
    var run = new SeededRun(chosen, allowed());
    traced(run.group().world());
    Outcome outcome = run.run();
    out.print(outcome, outcome::describe);
    return outcome.failure() == null ? 0 : CommandFailure.REFUSED;
  }

  private int sweep(String text) throws InterruptedException {
    Matcher range = RANGE.matcher(text);
    if (!range.matches() || Long.parseLong(range.group(1)) > Long.parseLong(range.group(2))) {
      throw CommandFailure.badInput("--seeds takes a rising range such as 1..1000, not " + text);
    }
    if (threads < 1 || threads > MAX_THREADS) {
      throw CommandFailure.badInput("--threads takes 1 to " + MAX_THREADS + ", not " + threads);
    }
    long first = Long.parseLong(range.group(1));
    long last = Long.parseLong(range.group(2));
    Sweep.Summary summary = Sweep.run(first, last, allowed(), with, threads, this::progress);
    if (summary.seeds() == 0) {
      throw CommandFailure.badInput(
          "no seed of " + text + " chooses all of " + with + "; widen the range, or ask for fewer");
    }
    out.print(summary, summary::describe);
    return summary.failed() == 0 ? 0 : CommandFailure.REFUSED;
  }

  private void progress(Outcome outcome) {
    Outcome.Failure failure = outcome.failure();
    if (failure != null) {
      out.progress("seed " + outcome.seed() + " failed: " + failure.headline());
    }
    if (++finished % PROGRESS_EVERY == 0) {
      out.progress(finished + " seeds done");
    }
  }

  private Set<Trouble> allowed() {
    Set<Trouble> allowed = only == null ? EnumSet.allOf(Trouble.class) : EnumSet.copyOf(only);
    if (without != null) {
      allowed.removeAll(without);
    }
    return allowed;
  }

  private World traced(World world) {
    if (trace != null) {
      world.trace().show(trace, System.err);
    }
    return world;
  }
}
