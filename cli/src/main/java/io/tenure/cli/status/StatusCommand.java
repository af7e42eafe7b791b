package io.tenure.cli.status;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.OldHost;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.data.ClassSize;
import io.tenure.host.status.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows how the whole group stands, as one host finds it. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
    name = "status",
    description = "Show the clusters, the pending change, repair and handover.")
public final class StatusCommand implements Subcommand, Runnable {
  @Mixin HostOption host;
  @Mixin Output output;

  @Option(
      names = "--all",
      description = "List every host and class, and retired clusters that are switched off.")
  boolean all;

  @Option(
      names = "--objects",
      description =
          "Count each class's objects and their states' bytes exactly, by reading them all.")
  boolean objects;

  private record Counted(@Nullable List<Size> classes) {}

  private record Size(
      String className, String cluster, long objects, long bytes, double uncounted) {}

  private record Shown(@JsonUnwrapped Status status, List<Size> classes) {}

  @Override
  public void run() {
    if (objects) {
      List<ClassSize> sizes = ClassSize.ofAll(host.client(), output::progress);
      output.print(sizes, () -> ClassSize.table(sizes));
      return;
    }
    Status status = host.client().get("/v1/status", Status.class);
    OldHost.refuse(status.release());
    List<Size> sizes = counted();
    output.print(new Shown(status, sizes), () -> StatusText.of(status, all) + describe(sizes));
  }

  private List<Size> counted() {
    try {
      return Objects.requireNonNullElse(
          host.client().get("/v1/load", Counted.class).classes(), List.of());
    } catch (CommandFailure untold) {
      return List.of(); // The rest of the status matters most when things are going wrong.
    }
  }

  private String describe(List<Size> sizes) {
    var byClass = new TreeMap<String, List<Size>>();
    sizes.forEach(
        each -> byClass.computeIfAbsent(each.className(), _ -> new ArrayList<>()).add(each));
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("CLASS", "OBJECTS", "BYTES ON DISK", "COUNTED IN"));
    byClass.forEach(
        (name, parts) -> {
          for (List<Size> row : all ? parts.stream().map(List::of).toList() : List.of(parts)) {
            rows.add(
                List.of(
                    name,
                    sum(row, Size::objects),
                    sum(row, Size::bytes),
                    String.join(", ", row.stream().map(StatusCommand::where).toList())));
          }
        });
    return sizes.isEmpty() ? "" : "\n" + Output.table(rows);
  }

  /** Only what was counted, since one large object in another shard would belie an estimate. */
  private static String sum(List<Size> row, ToLongFunction<Size> figure) {
    double sum = row.stream().mapToDouble(s -> figure.applyAsLong(s) * (1 - s.uncounted())).sum();
    return (row.stream().anyMatch(size -> size.uncounted() > 0) ? "at least " : "")
        + Math.round(sum);
  }

  private static String where(Size size) {
    return size.uncounted() == 0
        ? size.cluster()
        : "%s (%d%% so far)".formatted(size.cluster(), (int) (100 * (1 - size.uncounted())));
  }
}
