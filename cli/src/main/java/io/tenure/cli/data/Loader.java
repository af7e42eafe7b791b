package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.data.Import.Tally;
import io.tenure.host.api.CatalogRoutes.Batch;
import io.tenure.host.api.CatalogRoutes.Outcome;
import io.tenure.host.api.CatalogRoutes.Outcomes;
import io.tenure.host.api.CatalogRoutes.Result;
import io.tenure.host.api.CatalogRoutes.Saved;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends objects to the hosts of their homes in paced batches, and counts what became of them. It
 * sorts a window of lines into {@link ImportOrder} first, so that a batch is for few shards and
 * travels in few parcels.
 */
final class Loader {
  private static final int BATCH_OBJECTS = 256;
  private static final int BATCH_CHARACTERS = 1 << 20;

  /**
   * Enough for one host to work through a distant directory. More hosts share them, up to a point.
   */
  private static final int FEWEST_AT_ONCE = 32;

  private static final int AT_ONCE_FOR_A_HOST = 8;
  private static final int MOST_AT_ONCE = 512;
  private static final int WINDOW_OBJECTS = 256 << 10;
  private static final int EXAMPLES = 10;

  private final Homes homes;
  private final String className;
  private final String path;
  private final long perSecond;
  private final Workers workers;

  /** One window is sent while the next is read. */
  private final Workers sorter = new Workers(1);

  /** A small heap gets small windows: two of them, and the batches under way, must fit. */
  private final long windowCharacters = Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 16);

  /** The first line of each window that is not done, with how many of its objects are not. */
  private final TreeMap<Long, Integer> openLines = new TreeMap<>();

  private final Map<Result, Long> counts = new EnumMap<>(Result.class);
  private final List<String> kept = new ArrayList<>();
  private List<Placed> window = new ArrayList<>();
  private long characters;
  private long lastLine;
  private long minted;
  private long nextNanos = System.nanoTime();

  /** A batch that has yet to be sent. */
  private static final class Filling {
    final List<Saved> objects = new ArrayList<>();
    int characters;

    /** A large state goes alone, as a request has room for little more than the largest. */
    boolean hasRoomFor(Saved object) {
      return objects.size() < BATCH_OBJECTS && characters + object.characters() <= BATCH_CHARACTERS;
    }
  }

  private record Placed(int place, Saved object) {}

  Loader(Homes homes, String className, String path, long perSecond, int senders) {
    this.homes = homes;
    workers =
        new Workers(
            Math.clamp(
                (long) homes.hosts() * AT_ONCE_FOR_A_HOST / senders, FEWEST_AT_ONCE, MOST_AT_ONCE));
    this.className = className;
    this.path = path;
    this.perSecond = perSecond;
  }

  void add(Saved object, long line) {
    if (window.isEmpty()) {
      open(line);
    }
    window.add(new Placed(ImportOrder.of(object.id()), object));
    characters += object.characters();
    // At a low rate a window is a second's worth, so that a run that stops has little to repeat.
    if (window.size() >= Math.min(WINDOW_OBJECTS, perSecond) || characters >= windowCharacters) {
      closeWindow();
    }
  }

  Tally finish() {
    closeWindow();
    sorter.finish();
    workers.finish();
    return tally();
  }

  synchronized Tally tally() {
    return new Tally(
        count(Result.CREATED),
        count(Result.IDENTICAL),
        count(Result.KEPT),
        minted,
        List.copyOf(kept));
  }

  /** Every line before this one is done. */
  synchronized long firstOpenLine() {
    return openLines.isEmpty() ? lastLine : openLines.firstKey();
  }

  private synchronized void open(long line) {
    lastLine = line;
    openLines.putIfAbsent(line, 0);
  }

  private void closeWindow() {
    List<Placed> full = window;
    long firstLine = lastLine;
    window = new ArrayList<>();
    characters = 0;
    if (!full.isEmpty()) {
      synchronized (this) {
        openLines.merge(firstLine, full.size(), Integer::sum);
      }
      sorter.run(() -> flush(full, firstLine));
    }
  }

  private void flush(List<Placed> lines, long firstLine) {
    lines.sort(Comparator.comparingInt(Placed::place));
    var byHome = new HashMap<@Nullable String, Filling>();
    for (Placed line : lines) {
      Saved object = line.object();
      Filling batch = byHome.get(object.home());
      if (batch == null || !batch.hasRoomFor(object)) {
        if (batch != null) {
          flush(batch, firstLine);
        }
        batch = new Filling();
        byHome.put(object.home(), batch);
      }
      batch.objects.add(object);
      batch.characters += object.characters();
    }
    byHome.values().forEach(batch -> flush(batch, firstLine));
  }

  private void flush(Filling batch, long firstLine) {
    Entrances entrances = homes.entrances(batch.objects.getFirst().home());
    LockSupport.parkNanos(nextNanos - System.nanoTime());
    nextNanos = System.nanoTime() + batch.objects.size() * 1_000_000_000L / perSecond;
    workers.run(() -> send(entrances, batch.objects, firstLine));
  }

  private void send(Entrances entrances, List<Saved> objects, long firstLine) {
    var backoff = new Backoff();
    for (List<Saved> left = objects; !left.isEmpty(); ) {
      var body = new Batch(left);
      List<Outcome> outcomes = post(entrances, body).outcomes();
      var again = new ArrayList<Saved>();
      for (int i = 0; i < left.size(); i++) {
        Outcome outcome = outcomes.get(i);
        if (outcome.error() == null) {
          note(outcome, left.get(i).id());
        } else if (Backoff.isPassing(outcome.error()) && (!again.isEmpty() || backoff.pause())) {
          again.add(left.get(i));
        } else {
          throw CommandFailure.of(
              outcome.error(), Output.oneLine(left.get(i).id()) + ": " + outcome.message());
        }
      }
      left = again;
    }
    synchronized (this) {
      openLines.merge(
          firstLine, -objects.size(), (open, done) -> open + done == 0 ? null : open + done);
    }
  }

  /** A batch that finds no room waits for as long as others get through. */
  private Outcomes post(Entrances entrances, Batch body) {
    while (true) {
      Tally before = tally();
      try {
        return Backoff.retrying(
            () -> entrances.carry(className, null, host -> host.post(path, body, Outcomes.class)));
      } catch (CommandFailure failure) {
        if (failure.code() != ErrorCode.OVERLOADED || tally().equals(before)) {
          throw failure;
        }
      }
    }
  }

  private synchronized void note(Outcome outcome, String id) {
    counts.merge(outcome.result(), 1L, Long::sum);
    if (outcome.equals(Outcome.MINTED)) {
      minted++;
    } else if (outcome.result() == Result.KEPT && kept.size() < EXAMPLES) {
      kept.add(id);
    }
  }

  private long count(Result result) {
    return counts.getOrDefault(result, 0L);
  }
}
