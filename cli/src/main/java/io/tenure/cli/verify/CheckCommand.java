package io.tenure.cli.verify;

import io.tenure.check.Checker;
import io.tenure.check.HistoryFormat;
import io.tenure.check.Report;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure check}. */
@Command(name = "check", description = "Checks a recorded history against the promises.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CheckCommand implements Subcommand, Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The history: one file from each client that touched these objects.")
  List<Path> files;

  @Option(
      names = "--clock-tolerance",
      defaultValue = "100ms",
      description = "How far apart the clocks of two files may be. Default: ${DEFAULT-VALUE}.")
  Duration tolerance;

  @Option(
      names = "--steady",
      split = ",",
      paramLabel = "CLUSTER",
      description = "Clusters that stayed joined and met no fault, and so may evict no owner.")
  Set<String> steady = new LinkedHashSet<>();

  @Mixin Output out;

  @Override
  public Integer call() throws IOException {
    var distinct = new LinkedHashSet<Path>();
    for (Path file : files) {
      if (!Files.isRegularFile(file)) {
        throw CommandFailure.badInput(
            file + " is not a file; record a history with `tenure load --history`");
      }
      distinct.add(file.normalize());
    }
    Report report;
    try {
      report = new Checker(tolerance, steady).checkFiles(List.copyOf(distinct));
    } catch (HistoryFormat.Malformed fault) {
      throw CommandFailure.badInput(String.valueOf(fault.getMessage()));
    }
    if (report.calls() == 0) {
      throw CommandFailure.badInput("the history has no calls, so it shows nothing");
    }
    out.print(report, report::describe);
    return report.passed() ? 0 : CommandFailure.REFUSED;
  }
}
