package io.tenure.cli.demo;

import io.tenure.check.Report;
import io.tenure.cli.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What the demo found.
 *
 * @param sameItems whether the very same items exist afterwards, each once
 * @param outageSeconds from retiring the dark cluster until all its players had logged in elsewhere
 */
record Outcome(
    boolean passed,
    int itemsBefore,
    int itemsAfter,
    boolean sameItems,
    long trades,
    long tradesCutShort,
    long callsFailed,
    double outageSeconds,
    List<Stopwatch.Wait> waits,
    Report history) {

  String describe() {
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("WAIT (ms)", "COUNT", "P50", "P99", "MAX"));
    waits.forEach(
        wait ->
            rows.add(
                List.of(
                    wait.call(),
                    wait.count(),
                    ms(wait.p50Ms()),
                    ms(wait.p99Ms()),
                    ms(wait.maxMs()))));
    return """

        %s
        Trades: %d made, %d cut short and settled later; %d calls failed.

        %s

        Items: %d before, %d after; %s.
        %s
        """
        .formatted(
            Output.table(rows),
            trades,
            tradesCutShort,
            callsFailed,
            history.describe().strip(),
            itemsBefore,
            itemsAfter,
            sameItems ? "none duplicated, none lost" : "THEY DIFFER",
            passed ? "PASSED" : "FAILED");
  }

  private static String ms(double millis) {
    return String.format(Locale.ROOT, "%.1f", millis);
  }
}
