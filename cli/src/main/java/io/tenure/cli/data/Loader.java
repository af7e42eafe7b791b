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
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;

/** Sends objects to a host in paced batches, and counts what became of them. */
final class Loader {
  private static final int BATCH_OBJECTS = 256;
  private static final int BATCH_CHARACTERS = 1 << 20;
  private static final int BATCHES_AT_ONCE = 32;
  private static final int EXAMPLES = 10;

  private final HostClient host;
  private final String path;
  private final long perSecond;
  private final Workers workers = new Workers(BATCHES_AT_ONCE);
  private final TreeSet<Long> openLines = new TreeSet<>();
  private final Map<Result, Long> counts = new EnumMap<>(Result.class);
  private final List<String> kept = new ArrayList<>();
  private List<Saved> batch = new ArrayList<>();
  private int characters;
  private long lastLine;
  private long nextNanos = System.nanoTime();

  /** {@code examples} names the first few objects that were kept. */
  record Tally(long created, long identical, long kept, List<String> examples) {}

  Loader(HostClient host, String className, long perSecond) {
    this.host = host;
    this.path = "/v1/catalog/" + HostClient.encode(className);
    this.perSecond = perSecond;
  }

  void add(Saved object, long line) {
    if (batch.size() == BATCH_OBJECTS || characters + object.state().length() > BATCH_CHARACTERS) {
      flush();
    }
    if (batch.isEmpty()) {
      open(line);
    }
    batch.add(object);
    characters += object.state().length();
  }

  Tally finish() {
    flush();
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

  private synchronized void open(long line) {
    lastLine = line;
    openLines.add(line);
  }

  private void flush() {
    if (batch.isEmpty()) {
      return;
    }
    List<Saved> full = batch;
    long firstLine = lastLine;
    batch = new ArrayList<>();
    characters = 0;
    LockSupport.parkNanos(nextNanos - System.nanoTime());
    nextNanos = System.nanoTime() + full.size() * 1_000_000_000L / perSecond;
    workers.run(() -> send(full, firstLine));
  }

  private void send(List<Saved> objects, long firstLine) {
    var backoff = new Backoff();
    for (List<Saved> left = objects; !left.isEmpty(); ) {
      var body = new Batch(left);
      List<Outcome> outcomes =
          Backoff.retrying(() -> host.post(path, body, Outcomes.class)).outcomes();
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
