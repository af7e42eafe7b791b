package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.OldHost;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Meets every object of a class once, on a live group. It reads one range of hashes from all the
 * clusters, then looks up the names that it saw only pointers to.
 */
public final class Census {
  private static final int RANGES_AT_ONCE = 16;
  private static final int CALLS_PER_RANGE = 16;
  private static final int RANGE_CHARACTERS = 256 << 10;

  /** What an object counts as besides its state, so that a range is one page's worth of keys. */
  private static final int OBJECT_CHARACTERS = 1 << 10;

  private final HostClient host;
  private final String className;
  private final boolean states;
  private final Consumer<ObjectInfo> found;
  private Consumer<ObjectInfo> tombstones = _ -> {};
  private Consumer<String> unsettled = id -> lookUp(id, this::handOut);
  private @Nullable Consumer<String> scattered;
  private boolean onlyErasures;
  private boolean onlySetAside;
  private final Set<String> stranded = ConcurrentHashMap.newKeySet();
  private final Map<Pages.Source, String> unreachable = new ConcurrentHashMap<>();
  private final AtomicLong latestVersion = new AtomicLong();
  private final LongAdder shardsRead = new LongAdder();
  private final LongAdder characters = new LongAdder();
  private final AtomicInteger unreadable = new AtomicInteger();

  /** {@code found} is called from several threads. */
  Census(HostClient host, String className, boolean states, Consumer<ObjectInfo> found) {
    this.host = host;
    this.className = className;
    this.states = states;
    this.found = found;
  }

  /** Also hands out the deleted ids that still have a record. */
  Census withTombstones(Consumer<ObjectInfo> each) {
    tombstones = each;
    return this;
  }

  /** May leave out all that lacks a mark of erasure, and so can read a group that is closed. */
  Census forErasures() {
    onlyErasures = true;
    return this;
  }

  /** Reads no further than the first object. */
  static boolean isEmpty(HostClient host, String className) {
    var found = new AtomicBoolean();
    var census = new Census(host, className, false, _ -> found.set(true));
    census.run(false, _ -> {}, found::get);
    if (!found.get()) {
      census.requireWhole();
    }
    return !found.get();
  }

  /** The ids that no seat lists as its own: they are in mid-move, or in the middle of a change. */
  static Set<String> unsettled(HostClient host, String className) {
    var census = new Census(host, className, false, _ -> {});
    Set<String> ids = ConcurrentHashMap.newKeySet();
    census.unsettled = ids::add;
    census.run(_ -> {});
    return ids;
  }

  /** The minted ids that have a state set aside. The group may be closed. */
  static Set<String> mintsSetAside(HostClient host, String className) {
    var census = new Census(host, className, false, _ -> {}).forErasures();
    Set<String> ids = ConcurrentHashMap.newKeySet();
    census.onlySetAside = true;
    census.unsettled = ids::add;
    census.run(_ -> {});
    return ids;
  }

  /** Hands out, from several threads, each id that is not just one seat's settled record. */
  static void scattered(
      HostClient host, String className, Consumer<String> progress, Consumer<String> each) {
    var census = new Census(host, className, false, _ -> {});
    census.scattered = each;
    census.unsettled = _ -> {};
    census.run(progress);
  }

  /** One id's object or tombstone, as a listing has it. Empty if it has neither, or is lost. */
  public static Optional<ObjectInfo> find(
      HostClient host, String className, String id, boolean state) {
    try {
      return Optional.of(
          Backoff.retrying(() -> host.get(pathOf(className, id, state), ObjectInfo.class)));
    } catch (CommandFailure failure) {
      if (failure.code() == ErrorCode.NOT_FOUND || failure.code() == ErrorCode.LOST) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  private static String pathOf(String className, String id, boolean state) {
    return "/v1/objects/%s/%s?envelopes&listed&state=%b"
        .formatted(HostClient.encode(className), HostClient.encode(id), state);
  }

  /**
   * Hands out the stranded names in order, and returns their number. It fails afterwards if a
   * cluster that may know of others did not answer.
   */
  static int listStranded(
      HostClient host, String className, Consumer<String> progress, Consumer<String> each) {
    var census = new Census(host, className, false, _ -> {});
    census.run(true, progress, () -> false);
    census.stranded.stream().sorted().forEach(each);
    List<Pages.Quorum> needed = Objects.requireNonNull(census.sources().needed());
    var silent = census.unreachable.keySet().stream().map(Pages.Source::seat).toList();
    if (census.unreadable.get() > 0 || !needed.stream().allMatch(q -> q.holdsWithout(silent))) {
      throw census.incomplete();
    }
    return census.stranded.size();
  }

  /** Reads the class, and fails at the end if part of it could not be read. */
  void run(Consumer<String> progress) {
    run(false, progress, () -> false);
    requireWhole();
  }

  /** {@code withDirectory} also looks for names that only the directory knows. */
  private void run(boolean withDirectory, Consumer<String> progress, BooleanSupplier enough) {
    int shards = sources().shards();
    var workers = new Workers(RANGES_AT_ONCE);
    for (long next = 0; next < shards && !enough.getAsBoolean(); ) {
      long from = Math.ceilDiv(next * Pages.HASH_END, shards);
      long width = Math.min(width(), shards - next);
      next += width;
      long to = Math.ceilDiv(next * Pages.HASH_END, shards);
      workers.run(
          () -> {
            readRange(from, to);
            shardsRead.add(width);
          });
      if (withDirectory) {
        workers.run(() -> readDirectory(from, to));
      }
      progress.accept(next * 100 / shards + "% read");
    }
    workers.finish();
  }

  /**
   * How many shards to ask for at once. Names hash evenly, so those read so far tell their size.
   */
  private long width() {
    long read = shardsRead.sum();
    long fitting = read * RANGE_CHARACTERS / Math.max(1, characters.sum());
    return Math.clamp(Math.min(fitting, 4 * read), 1, Pages.MOST_SHARDS_AT_ONCE);
  }

  private void requireWhole() {
    if (!unreachable.isEmpty() || !stranded.isEmpty() || unreadable.get() > 0) {
      throw incomplete();
    }
  }

  private CommandFailure incomplete() {
    return CommandFailure.refused(
        "incomplete: %d objects are stranded, %d others could not be read, and these clusters did not answer: %s"
            .formatted(
                stranded.size(),
                unreadable.get(),
                unreachable.entrySet().stream()
                    .map(each -> each.getKey().cluster() + " (" + each.getValue() + ")")
                    .sorted()
                    .toList()));
  }

  private Pages.Sources sources() {
    long shown = latestVersion.get();
    return Backoff.retrying(
        () -> {
          var sources =
              host.get(
                  "/v1/catalog/" + HostClient.encode(className) + "?erasures=" + onlyErasures,
                  Pages.Sources.class);
          if (sources.needed() == null) {
            throw OldHost.refusal();
          }
          // Behind a load balancer, this may be another host than the pages came through.
          if (sources.isBefore(shown)) {
            throw CommandFailure.of(
                ErrorCode.UNAVAILABLE, "the host has yet to learn of configuration " + shown);
          }
          return sources;
        });
  }

  private void readRange(long from, long to) {
    Set<String> seen = ConcurrentHashMap.newKeySet();
    Set<String> named = ConcurrentHashMap.newKeySet();
    Consumer<ObjectInfo> sort =
        object -> {
          if (object.home() != null && (seen.add(object.id()) || onlyErasures)) {
            handOut(object);
          } else {
            named.add(object.id());
          }
        };
    Pages.Sources sources = sources();
    String stamp;
    do {
      stamp = sources.stamp();
      // An heir may be read before a record comes, and the old holder after it has dropped it.
      // What one pass misses in that way is at the heir before the next begins.
      for (int pass = sources.handingOver() ? 2 : 1; pass > 0; pass--) {
        sideBySide(sources.objects(), source -> read(source, from, to, "&states=" + states, sort));
      }
      sources = sources();
    } while (!sources.stamp().equals(stamp));
    if (scattered != null) {
      sideBySide(named, scattered);
    }
    named.removeAll(seen);
    sideBySide(named, unsettled);
  }

  private void handOut(ObjectInfo object) {
    (object.deleted() ? tombstones : found).accept(object);
  }

  private void readDirectory(long from, long to) {
    Set<String> named = ConcurrentHashMap.newKeySet();
    sideBySide(
        sources().directory(),
        source -> read(source, from, to, "&directory", object -> named.add(object.id())));
    sideBySide(named, id -> lookUp(id, reachable -> {}));
  }

  private void read(
      Pages.Source source, long from, long to, String options, Consumer<ObjectInfo> each) {
    String path =
        "/v1/catalog/%s/page?seat=%d&rereads&envelopes&erasures=%b&aside=%b&end=%d%s"
            .formatted(
                HostClient.encode(className),
                source.seat(),
                onlyErasures,
                onlySetAside,
                to,
                options);
    try {
      for (long hash = from; hash < to && !unreachable.containsKey(source); ) {
        String shard = path + "&hash=" + hash;
        hash = Backoff.retrying(() -> readShard(shard, each));
      }
    } catch (CommandFailure failure) {
      if (!Backoff.isPassing(failure.code())) {
        throw failure;
      }
      unreachable.put(source, String.valueOf(failure.getMessage()));
    }
  }

  private long readShard(String path, Consumer<ObjectInfo> each) {
    String cursor = "0";
    while (true) {
      Pages.Page page = host.get(path + "&cursor=" + cursor, Pages.Page.class);
      latestVersion.accumulateAndGet(page.version(), Math::max);
      for (ObjectInfo object : page.objects()) {
        characters.add(OBJECT_CHARACTERS + (object.state() == null ? 0 : object.state().length()));
        each.accept(object);
      }
      cursor = page.cursor();
      if (cursor.equals("0")) {
        return page.nextHash();
      }
    }
  }

  private static <T> void sideBySide(Collection<T> items, Consumer<T> work) {
    var workers = new Workers(CALLS_PER_RANGE);
    items.forEach(item -> workers.run(() -> work.accept(item)));
    workers.finish();
  }

  private void lookUp(String id, Consumer<ObjectInfo> each) {
    String path = pathOf(className, id, states);
    try {
      // Once one is missing the census has failed, and waiting for each other would take hours.
      each.accept(
          unreadable.get() == 0
              ? Backoff.retrying(() -> host.get(path, ObjectInfo.class))
              : host.get(path, ObjectInfo.class));
    } catch (CommandFailure failure) {
      ErrorCode code = failure.code();
      if (code == null) {
        throw failure;
      } else if (code == ErrorCode.STRANDED) {
        stranded.add(id);
      } else if (code != ErrorCode.NOT_FOUND && code != ErrorCode.LOST) {
        unreadable.incrementAndGet();
      }
    }
  }
}
