package io.tenure.cli.layout;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.placement.Problem;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure place}. */
@Command(
    name = "place",
    description = "Runs the placer offline and explains the result. Exits 1 if no layout exists.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class PlaceCommand implements Subcommand, Callable<Integer> {
  private static final int MAX_LINES = 20;

  @Parameters(
      paramLabel = "FILE",
      description =
          "JSON or YAML: hosts (each a name and tags), replicas, rules, and optionally existing, unavailable and shards.")
  Path file;

  @Mixin Output out;

  @Override
  public Integer call() {
    Problem.Solution solution = PlaceFile.read(file).solve();
    out.print(solution, () -> text(solution));
    return solution.feasible() ? 0 : CommandFailure.REFUSED;
  }

  private static String text(Problem.Solution solution) {
    var text = new StringBuilder(solution.feasible() ? "Placed" : "No layout exists");
    text.append(solution.relaxed() ? ", bending a prefer rule:\n" : ":\n");
    int shards = solution.placements().size();
    for (int shard = 0; shard < Math.min(shards, MAX_LINES); shard++) {
      text.append(
          "  shard %s: %s\n".formatted(shard, String.join(", ", solution.placements().get(shard))));
    }
    if (shards > MAX_LINES) {
      text.append("  and ").append(shards - MAX_LINES).append(" more, which --json lists\n");
    }
    solution.reasons().forEach(reason -> text.append(reason).append('\n'));
    solution.remarks().forEach(remark -> text.append("note: ").append(remark).append('\n'));
    return text.toString();
  }
}
