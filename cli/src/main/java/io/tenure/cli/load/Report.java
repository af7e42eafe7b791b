package io.tenure.cli.load;

import io.tenure.cli.Output;
import io.tenure.cli.load.Tally.Waits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** A run's figures, as printed. */
record Report(
    Summary total, Map<String, Summary> clusters, List<Point> series, List<String> wrongAnswers) {
  private static final int WINDOW_SECONDS = 5;

  record Spread(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    static Spread of(Waits waits) {
      return new Spread(
          waits.count(),
          waits.percentileMs(50),
          waits.percentileMs(99),
          waits.percentileMs(99.9),
          waits.percentileMs(100));
    }
  }

  record Point(
      long epochSecond,
      long granted,
      long refused,
      long stranded,
      double localP50Ms,
      double localP99Ms,
      double localMaxMs,
      double localP99Next5sMs,
      double protectedP99Next5sMs,
      double freeP99Next5sMs,
      double offeredP99Next5sMs,
      double writeP50Ms,
      double writeP99Ms,
      double writeMaxMs,
      double lagP99Ms,
      long served,
      long lost) {}

  record Window(long fromEpochSecond, double localP99Ms) {}

  /** {@code waits} also has "offered", every activation, and "free", if it met no live owner. */
  record Summary(
      long granted,
      long refused,
      long stranded,
      double grantedPerSecond,
      Map<String, Spread> waits,
      Window worst5s,
      Map<String, Long> incidents) {
    static Summary of(Tally tally, int seconds) {
      var waits = new LinkedHashMap<String, Spread>();
      var free = new Waits();
      var offered = new Waits();
      for (Measure measure : Measure.values()) {
        Waits these = tally.of(measure);
        if (these.count() > 0) {
          waits.put(measure.label, Spread.of(these));
        }
        if (measure.free()) {
          free.add(these);
        }
        if (measure.activation()) {
          offered.add(these);
        }
      }
      waits.put("free", Spread.of(free));
      waits.put("offered", Spread.of(offered));
      long granted = tally.seconds().values().stream().mapToLong(at -> at.granted).sum();
      long refused = tally.seconds().values().stream().mapToLong(at -> at.refused).sum();
      long stranded = tally.seconds().values().stream().mapToLong(at -> at.stranded).sum();
      double rate = (double) granted / Math.max(1, seconds);
      return new Summary(
          granted, refused, stranded, rate, waits, worstWindow(tally), tally.incidents());
    }

    double p99Ms(Measure measure) {
      Spread spread = waits.get(measure.label);
      return spread == null ? 0 : spread.p99Ms();
    }
  }

  static Report of(Results results) {
    Tally all = Tally.empty();
    results.clusters().values().forEach(all::add);
    int seconds =
        all.seconds().isEmpty()
            ? 0
            : (int) (all.seconds().lastKey() - all.seconds().firstKey() + 1);
    var clusters = new LinkedHashMap<String, Summary>();
    results.clusters().forEach((name, tally) -> clusters.put(name, Summary.of(tally, seconds)));
    var series = new ArrayList<Point>();
    all.seconds()
        .forEach(
            (at, second) ->
                series.add(
                    new Point(
                        at,
                        second.granted,
                        second.refused,
                        second.stranded,
                        second.local.percentileMs(50),
                        second.local.percentileMs(99),
                        second.local.percentileMs(100),
                        windowP99Ms(all, at, each -> List.of(each.local)),
                        windowP99Ms(all, at, each -> List.of(each.withStandby)),
                        windowP99Ms(all, at, Tally.Second::free),
                        windowP99Ms(all, at, Tally.Second::offered),
                        second.write.percentileMs(50),
                        second.write.percentileMs(99),
                        second.write.percentileMs(100),
                        second.lag.percentileMs(99),
                        second.served,
                        second.lost)));
    return new Report(Summary.of(all, seconds), clusters, series, all.wrong());
  }

  String describe() {
    var waits = new ArrayList<List<?>>();
    waits.add(List.of("WAIT (ms)", "COUNT", "P50", "P99", "P99.9", "MAX"));
    total
        .waits()
        .forEach(
            (label, of) ->
                waits.add(
                    List.of(
                        label,
                        of.count(),
                        ms(of.p50Ms()),
                        ms(of.p99Ms()),
                        ms(of.p999Ms()),
                        ms(of.maxMs()))));
    var rows = new ArrayList<List<?>>();
    rows.add(
        List.of(
            "CLUSTER",
            "GRANTED/S",
            "REFUSED",
            "LOCAL P99",
            "WORST 5 S",
            "PROTECTED P99",
            "WRITE P99"));
    clusters.forEach(
        (name, of) ->
            rows.add(
                List.of(
                    name,
                    Math.round(of.grantedPerSecond()),
                    of.refused(),
                    ms(of.p99Ms(Measure.LOCAL)),
                    ms(of.worst5s().localP99Ms()),
                    ms(of.p99Ms(Measure.PROTECTED)),
                    ms(of.p99Ms(Measure.WRITE)))));
    var text = new StringBuilder(Output.table(waits) + "\n" + Output.table(rows) + "\n");
    text.append(
        "%d activations granted (%d/s), %d refused. Worst 5 s of local p99: %s ms, from %s.\n"
            .formatted(
                total.granted(),
                Math.round(total.grantedPerSecond()),
                total.refused(),
                ms(total.worst5s().localP99Ms()),
                Instant.ofEpochSecond(total.worst5s().fromEpochSecond())));
    total.incidents().forEach((what, count) -> text.append(what + ": " + count + "\n"));
    wrongAnswers.forEach(example -> text.append("WRONG: " + example + "\n"));
    return text + (wrongAnswers.isEmpty() ? "No answer was wrong." : "");
  }

  private static Window worstWindow(Tally tally) {
    var worst = new Window(tally.seconds().isEmpty() ? 0 : tally.seconds().firstKey(), 0);
    for (long from : tally.seconds().keySet()) {
      if (from != tally.seconds().firstKey()
          && from + WINDOW_SECONDS - 1 > tally.seconds().lastKey()) {
        break;
      }
      double p99Ms = windowP99Ms(tally, from, each -> List.of(each.local));
      if (p99Ms > worst.localP99Ms()) {
        worst = new Window(from, p99Ms);
      }
    }
    return worst;
  }

  private static double windowP99Ms(
      Tally tally, long from, Function<Tally.Second, List<Waits>> kinds) {
    var window = new Waits();
    tally
        .seconds()
        .subMap(from, from + WINDOW_SECONDS)
        .values()
        .forEach(at -> kinds.apply(at).forEach(window::add));
    return window.percentileMs(99);
  }

  private static String ms(double millis) {
    return String.format(Locale.ROOT, millis < 100 ? "%.2f" : "%.0f", millis);
  }
}
