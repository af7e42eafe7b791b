package io.tenure.cli.layout;

import io.tenure.cli.Output;
import io.tenure.core.layout.DrainProgress;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.layout.LayoutStatus.RepairPace;
import io.tenure.placement.Quantity;
import java.util.ArrayList;
import java.util.List;

/** The layout's reports as text for people. */
public final class LayoutText {
  private static final int MAX_LINES = 10;

  private LayoutText() {}

  /** The worst comes first. */
  static String status(LayoutStatus status) {
    return outages(status) + conformance(status);
  }

  /** Empty if every shard serves. */
  public static String outages(LayoutStatus status) {
    if (status.unavailableShards() == 0) {
      return "";
    }
    var text = new StringBuilder(status.unavailableShards() + " shards are unavailable");
    text.append(status.lostShards() > 0 ? ", and " + status.lostShards() + " of them LOST" : "");
    text.append(status.unavailableShards() > MAX_LINES ? ". Among them:\n" : ":\n");
    status.unavailable().stream()
        .limit(MAX_LINES)
        .forEach(s -> text.append("  %s %s: %s\n".formatted(s.className(), s.shard(), s.reason())));
    return text.toString();
  }

  public static String conformance(LayoutStatus status) {
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("CLASS", "SHARDS", "CONFORMING", "REPAIRING", "RELAXED", "UNMET", ""));
    for (LayoutStatus.ClassStatus c : status.classes()) {
      String reasons = String.join("; ", c.reasons());
      rows.add(
          List.of(
              c.name(),
              c.shards(),
              c.conforming(),
              c.repairing(),
              c.relaxed(),
              c.unmet(),
              reasons));
    }
    var text = new StringBuilder(Output.table(rows));
    text.append(
        "repair in %s %s: %s replicas to copy (%s wait for a lost host), %s shards at one copy\n"
            .formatted(
                status.cluster(),
                pace(status.pace()),
                status.replicasToCopy(),
                status.replicasWaiting(),
                status.shardsAtOneCopy()));
    status.drains().forEach(drain -> text.append(drain(drain)).append('\n'));
    return text.toString();
  }

  static String drain(DrainProgress drain) {
    if (!drain.draining()) {
      return drain.target() + " is not drained";
    }
    if (drain.replicasLeft() == 0) {
      return drain.target() + " is drained: it holds nothing";
    }
    return "%s is draining: %s replicas left%s"
        .formatted(
            drain.target(),
            drain.replicasLeft(),
            drain.stall() == null ? "" : "; stalled: " + drain.stall());
  }

  static String pace(RepairPace pace) {
    String rate = Quantity.size((double) pace.bytesPerSecond()) + "/s a host";
    return pace.paused() ? "is paused (then up to " + rate + ")" : "runs at up to " + rate;
  }
}
