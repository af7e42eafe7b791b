package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.host.api.CatalogRoutes.Batch;
import io.tenure.host.api.CatalogRoutes.Outcome;
import io.tenure.host.api.CatalogRoutes.Outcomes;
import io.tenure.host.api.CatalogRoutes.Result;
import io.tenure.host.api.CatalogRoutes.Saved;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Sends objects to the hosts of their homes in paced batches, and counts what became of them. */
final class Loader {
  private static final int BATCH_OBJECTS = 256;
  private static final int BATCH_CHARACTERS = 1 << 20;

  /**
   * Enough for one host to work through a distant directory. More hosts share them, up to a point.
   */
  private static final int FEWEST_AT_ONCE = 32;

  private static final int AT_ONCE_FOR_A_HOST = 4;
  private static final int MOST_AT_ONCE = 256;
  private static final int EXAMPLES = 10;

  private final Homes homes;
  private final String path;
  private final long perSecond;
  private final Workers workers;
  private final TreeSet<Long> openLines = new TreeSet<>();
  private final Map<Result, Long> counts = new EnumMap<>(Result.class);
  private final List<String> kept = new ArrayList<>();
  private final Map<@Nullable String, Filling> byHome = new HashMap<>();
  private long lastLine;
  private long nextNanos = System.nanoTime();

  /** {@code examples} names the first few objects that were kept. */
  record Tally(long created, long identical, long kept, List<String> examples) {}

  /** A batch that has yet to be sent. */
  private static final class Filling {
    final List<Saved> objects = new ArrayList<>();
    final long firstLine;
    int characters;

    Filling(long firstLine) {
      this.firstLine = firstLine;
    }
  }

  Loader(Homes homes, String className, boolean verify, long perSecond) {
    this.homes = homes;
    workers =
        new Workers(
            Math.clamp((long) homes.hosts() * AT_ONCE_FOR_A_HOST, FEWEST_AT_ONCE, MOST_AT_ONCE));
    this.path = "/v1/catalog/" + HostClient.encode(className) + (verify ? "?verify" : "");
    this.perSecond = perSecond;
  }

  void add(Saved object, long line) {
    Filling batch = byHome.computeIfAbsent(object.home(), _ -> open(line));
    batch.objects.add(object);
    batch.characters += object.state().length();
    if (batch.objects.size() == BATCH_OBJECTS || batch.characters >= BATCH_CHARACTERS) {
      byHome.remove(object.home());
      flush(batch);
    }
  }

  Tally finish() {
    byHome.values().forEach(this::flush);
    workers.finish();
    return tally();
  }

  synchronized Tally tally() {
    return new Tally(
        count(Result.CREATED), count(Result.IDENTICAL), count(Result.KEPT), List.copyOf(kept));
  }

  /** Every line before this one is done. */
  synchronized long firstOpenLine() {
    return openLines.isEmpty() ? lastLine : openLines.first();
  }

  private synchronized Filling open(long line) {
    lastLine = line;
    openLines.add(line);
    return new Filling(line);
  }

  private void flush(Filling batch) {
    Entrances entrances = homes.entrances(batch.objects.getFirst().home());
    LockSupport.parkNanos(nextNanos - System.nanoTime());
    nextNanos = System.nanoTime() + batch.objects.size() * 1_000_000_000L / perSecond;
    workers.run(() -> send(entrances, batch.objects, batch.firstLine));
  }

  private void send(Entrances entrances, List<Saved> objects, long firstLine) {
    var backoff = new Backoff();
    for (List<Saved> left = objects; !left.isEmpty(); ) {
      var body = new Batch(left);
      List<Outcome> outcomes =
          Backoff.retrying(() -> entrances.call(host -> host.post(path, body, Outcomes.class)))
              .outcomes();
      var again = new ArrayList<Saved>();
      for (int i = 0; i < left.size(); i++) {
        Outcome outcome = outcomes.get(i);
        if (outcome.error() == null) {
          note(outcome.result(), left.get(i).id());
        } else if (Backoff.isPassing(outcome.error()) && (!again.isEmpty() || backoff.pause())) {
          again.add(left.get(i));
        } else {
          throw CommandFailure.of(outcome.error(), left.get(i).id() + ": " + outcome.message());
        }
      }
      left = again;
    }
    synchronized (this) {
      openLines.remove(firstLine);
    }
  }

  private synchronized void note(Result result, String id) {
    counts.merge(result, 1L, Long::sum);
    if (result == Result.KEPT && kept.size() < EXAMPLES) {
      kept.add(id);
    }
  }

  private long count(Result result) {
    return counts.getOrDefault(result, 0L);
  }
}
