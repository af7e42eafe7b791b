package io.tenure.peers.common;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** A command that measures something and prints one line of JSON. */
@Command(showDefaultValues = true, sortOptions = false)
@SuppressWarnings("NullAway.Init")
public abstract class Tool implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Option(
      names = "--dir",
      required = true,
      description = "A folder on the disk to measure. What is put in it is deleted afterwards.")
  protected Path dir;

  @Option(names = "--seconds", description = "How long to measure.")
  int seconds = 20;

  @Option(names = "--warm-up", description = "Seconds of load before measuring.")
  int warmUp = 10;

  /** A record to print. */
  protected abstract Object measure(Duration warmUp, Duration span) throws Exception;

  @Override
  public final Integer call() throws Exception {
    require(seconds > 0 && warmUp >= 0, "--seconds must be above 0, and --warm-up not below it");
    Object result = measure(Duration.ofSeconds(warmUp), Duration.ofSeconds(seconds));
    System.out.println(JsonMapper.shared().writeValueAsString(result));
    return 0;
  }

  public final void runAndExit(String[] args) {
    System.exit(new CommandLine(this).execute(args));
  }

  protected final void require(boolean valid, String otherwise) {
    if (!valid) {
      throw new ParameterException(spec.commandLine(), otherwise);
    }
  }
}
