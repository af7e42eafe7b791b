package io.tenure.host.monitor;

import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Content;
import io.tenure.host.net.Guard;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers scrapes, one at a time. The core's thread only copies numbers. Loading the library,
 * asking the JVM and writing text would hold up calls, so a thread is started for that.
 */
final class Scraper {
  private static final Logger LOG = LoggerFactory.getLogger(Scraper.class);

  private final Node node;
  private final Guard guard;
  private final Executor core;
  private final Meters meters;
  private final Supplier<? extends Map<String, Long>> events;

  /** Made at the first scrape, so a host that nobody scrapes never loads the library. */
  private volatile @Nullable Exposition exposition;

  Scraper(
      Node node,
      Guard guard,
      Executor core,
      Meters meters,
      Supplier<? extends Map<String, Long>> events) {
    this.node = node;
    this.guard = guard;
    this.core = core;
    this.meters = meters;
    this.events = events;
  }

  Async<Content> scrape() {
    return meters
        .read()
        .then(
            now ->
                Gauges.read(node, guard, now.classes())
                    .then(gauges -> writeElsewhere(now, events.get(), gauges)));
  }

  private Async<Content> writeElsewhere(
      Meters.Reading now, Map<String, Long> counts, List<Gauges.Gauge> gauges) {
    var text = new Async<Content>();
    Thread.ofPlatform()
        .name("metrics")
        .daemon()
        .uncaughtExceptionHandler(
            (_, cause) -> {
              LOG.error("The metrics could not be written", cause);
              var refusal = new Refusal(ErrorCode.UNAVAILABLE, "no metrics; see this host's log");
              core.execute(() -> text.refuse(refusal));
            })
        .start(
            () -> {
              Content content = exposition().write(now, counts, gauges);
              core.execute(() -> text.complete(content));
            });
    return text;
  }

  private Exposition exposition() {
    Exposition made = exposition;
    if (made == null) {
      made = new Exposition(node.ports().self());
      exposition = made;
    }
    return made;
  }
}
