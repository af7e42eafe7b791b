package io.tenure.host.monitor;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tenure.core.port.Peer;
import io.tenure.host.http.Content;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request.CallCase;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Writes readings in Prometheus's text format, with the Java process's own figures. */
final class Exposition {
  private static final String PREFIX = "tenure_";

  private final PrometheusRegistry process = new PrometheusRegistry();
  private final Labels self;

  Exposition(Peer host) {
    self = Labels.of("cluster", host.cluster(), "host", host.name());
    // Not the threads' figures: looking for deadlocks stops every thread.
    ProcessMetrics.builder().constLabels(self).register(process);
    JvmMemoryMetrics.builder().constLabels(self).register(process);
    JvmBufferPoolMetrics.builder().constLabels(self).register(process);
    JvmGarbageCollectorMetrics.builder().constLabels(self).register(process);
  }

  Content write(Meters.Reading now, Map<String, Long> events, List<Gauges.Gauge> gauges) {
    Tally tally = now.calls();
    var all = new ArrayList<MetricSnapshot>(gauges(gauges));
    all.addAll(List.of(calls(tally), failures(tally), events(events)));
    all.addAll(waits(tally));
    all.add(waitsByClass(tally));
    all.add(
        histogram("sync_seconds", "How long the disk took over each write of the log")
            .dataPoint(buckets(now.syncs(), self))
            .build());
    all.add(
        histogram(
                "signature_seconds", "How long the voters took to countersign each round of calls")
            .dataPoint(buckets(now.signatures(), self))
            .build());
    process.scrape().forEach(all::add);
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return new Content(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }

  private CounterSnapshot calls(Tally tally) {
    var calls = counter("calls", "Game servers' calls that came in at this host and were answered");
    for (CallCase call : CallCase.values()) {
      String name = call == CallCase.CALL_NOT_SET ? "ping" : lower(call);
      calls.dataPoint(count(tally.succeeded(call), "call", name, "outcome", "ok"));
      for (ErrorCode code : ErrorCode.values()) {
        if (tally.refused(call, code) > 0) {
          calls.dataPoint(count(tally.refused(call, code), "call", name, "outcome", lower(code)));
        }
      }
    }
    return calls.build();
  }

  /** There from the start, unlike each outcome's series, so that an alert sees the first burst. */
  private CounterSnapshot failures(Tally tally) {
    return counter("calls_failed", "Calls that the service could not carry out")
        .dataPoint(count(tally.failed()))
        .build();
  }

  private CounterSnapshot events(Map<String, Long> counts) {
    var events = counter("events", "Rare paths taken, such as elections and damaged records");
    counts.forEach((event, count) -> events.dataPoint(count(count, "event", event)));
    return events.build();
  }

  private List<HistogramSnapshot> waits(Tally tally) {
    var activations = histogram("activation_seconds", "From an activation's arrival to its grant");
    var writes = histogram("write_seconds", "From a write's arrival to its acknowledgement");
    for (Wait wait : Wait.values()) {
      if (wait == Wait.WRITE) {
        writes.dataPoint(buckets(tally.waits(wait), self));
      } else {
        activations.dataPoint(buckets(tally.waits(wait), self.add("kind", wait.label())));
      }
    }
    return List.of(activations.build(), writes.build());
  }

  /** A series begins at its first call, since most classes meet few of the kinds. */
  private HistogramSnapshot waitsByClass(Tally tally) {
    var all = histogram("wait_seconds", "The waits for grants and writes, by class");
    for (String className : tally.classes()) {
      for (Wait wait : Wait.values()) {
        Histogram waits = tally.waits(className, wait);
        if (!waits.isEmpty()) {
          all.dataPoint(buckets(waits, with("class", className, "kind", wait.label())));
        }
      }
    }
    return all.build();
  }

  private static HistogramDataPointSnapshot buckets(Histogram waits, Labels labels) {
    var buckets = ClassicHistogramBuckets.builder();
    long count = 0;
    for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
      count += waits.count(bucket);
      if (Buckets.isCoarse(bucket)) {
        buckets.bucket(Buckets.upperSeconds(bucket), count);
        count = 0;
      }
    }
    return HistogramDataPointSnapshot.builder()
        .labels(labels)
        .classicHistogramBuckets(buckets.build())
        .sum(waits.sumSeconds())
        .build();
  }

  private List<GaugeSnapshot> gauges(List<Gauges.Gauge> gauges) {
    var byName = new LinkedHashMap<String, GaugeSnapshot.Builder>();
    for (Gauges.Gauge gauge : gauges) {
      Labels labels = with(gauge.labels().toArray(String[]::new));
      byName
          .computeIfAbsent(
              gauge.name(), name -> GaugeSnapshot.builder().name(PREFIX + name).help(gauge.help()))
          .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(gauge.value()).build());
    }
    return byName.values().stream().map(GaugeSnapshot.Builder::build).toList();
  }

  private CounterDataPointSnapshot count(long value, String... labels) {
    return CounterDataPointSnapshot.builder().labels(with(labels)).value((double) value).build();
  }

  private Labels with(String... labels) {
    return self.merge(Labels.of(labels));
  }

  private static CounterSnapshot.Builder counter(String name, String help) {
    return CounterSnapshot.builder().name(PREFIX + name).help(help);
  }

  private static HistogramSnapshot.Builder histogram(String name, String help) {
    return HistogramSnapshot.builder().name(PREFIX + name).help(help);
  }

  private static String lower(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
