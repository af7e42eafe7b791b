package io.tenure.cli.status;

import static java.util.stream.Collectors.groupingBy;

import io.tenure.cli.Output;
import io.tenure.host.monitor.Top;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What {@code tenure top} prints. */
final class TopText {
  private static final int MOST_HOSTS = 5;
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  private TopText() {}

  static String of(Top top) {
    return section(
            "Slowest calls in " + top.cluster(),
            "none took 10 ms",
            List.of("UTC", "HOST", "OBJECT", "CALL", "OUTCOME", "MS", "LONGEST STAGE", "AWAITED"),
            top.slowest().stream().map(TopText::row))
        + section(
            "Slowest disks",
            "none has synced",
            List.of("HOST", "LONGEST SYNC, MS", "MEAN IN ITS WORST MINUTE", "LONGEST PAUSE"),
            top.hosts().stream().collect(groupingBy(Top.Minute::host)).values().stream()
                .map(TopText::worst)
                .sorted(Comparator.comparingDouble(Worst::syncMs).reversed())
                .limit(MOST_HOSTS)
                .map(w -> List.of(w.host(), ms(w.syncMs()), ms(w.meanMs()), ms(w.pauseMs()))))
        + section(
            "Hottest objects of the last minute",
            "none stands out",
            List.of("OBJECT", "CALLS, ABOUT"),
            top.hottest().stream().map(each -> List.of(each.object(), each.calls())))
        + (top.silent().isEmpty()
            ? ""
            : "Left out, as down, silent or not upgraded: " + String.join(", ", top.silent()));
  }

  private record Worst(String host, double syncMs, double meanMs, double pauseMs) {}

  private static Worst worst(List<Top.Minute> minutes) {
    return new Worst(
        minutes.getFirst().host(),
        minutes.stream().mapToDouble(Top.Minute::longestSyncMs).max().orElse(0),
        minutes.stream().mapToDouble(m -> m.syncingMs() / Math.max(1, m.syncs())).max().orElse(0),
        minutes.stream().mapToDouble(Top.Minute::longestPauseMs).max().orElse(0));
  }

  private static List<?> row(Top.Slow call) {
    return List.of(
        TIME.format(Instant.ofEpochMilli(call.endedMs())),
        call.host(),
        call.object(),
        call.call(),
        call.outcome(),
        ms(call.totalMs()),
        call.stage() + " " + ms(call.stageMs()),
        call.awaited() + (call.cause() == null ? "" : ": " + call.cause()));
  }

  private static String section(
      String title, String ifNone, List<String> columns, Stream<List<?>> found) {
    var rows = new ArrayList<List<?>>(List.of(columns));
    found.forEach(rows::add);
    return title + (rows.size() == 1 ? ": " + ifNone + "\n" : ":\n" + Output.table(rows)) + "\n";
  }

  private static String ms(double ms) {
    return String.format(Locale.ROOT, "%.1f", ms);
  }
}
