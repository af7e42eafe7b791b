package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.host.status.HttpAddresses;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The hosts through which an import, a backup or a restore enters one cluster. The host that takes
 * a call does much of its work, so every host that can be reached takes a share. None sees states
 * that the rules exclude it from.
 */
final class Entrances {
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

  /** A host that is cut off from its cluster still answers, and refuses all that it is asked. */
  private static final Duration REST_AFTER_REFUSING = Duration.ofSeconds(5);

  /** A rule may be applied while a command runs. */
  private static final Duration CONSENT_LASTS = Duration.ofSeconds(1);

  private static final class Entrance {
    final HostClient host;
    final String process;
    final Set<String> barredClasses = ConcurrentHashMap.newKeySet();
    final Map<String, Long> consentNanos = new ConcurrentHashMap<>();
    int calls;
    long restsUntilNanos = System.nanoTime();

    Entrance(HostClient host, String process) {
      this.host = host;
      this.process = process;
    }
  }

  private final Entrance named;
  private final List<Entrance> others = new ArrayList<>();

  /** A null cluster is that of the named host. */
  Entrances(HostClient named, @Nullable String cluster) {
    this.named = new Entrance(named, "");
    String query = cluster == null ? "" : "?cluster=" + HostClient.encode(cluster);
    try {
      List<HttpAddresses.Entry> entries =
          named.get("/v1/http-addresses" + query, HttpAddresses.Listing.class).hosts();
      var checks = new Workers(Math.max(1, entries.size()));
      entries.forEach(entry -> checks.run(() -> addIfItIs(entry)));
      checks.finish();
    } catch (CommandFailure untold) {
      // The named host can do the work alone.
    }
  }

  synchronized int count() {
    return Math.max(1, others.size());
  }

  /**
   * Through the least busy host. One that stops answering is left out from then on, and one that
   * says {@code UNAVAILABLE} for a while, so that the repeat goes through another.
   */
  <T> T call(Function<HostClient, T> repeatable) {
    return call(null, repeatable);
  }

  /** The same, but through the host with that process if it is among them. */
  <T> T call(@Nullable String process, Function<HostClient, T> repeatable) {
    return carry(null, process, repeatable);
  }

  /** The same, for a call or an answer with states of that class, unless it is null. */
  <T> T carry(
      @Nullable String className, @Nullable String process, Function<HostClient, T> repeatable) {
    while (true) {
      Entrance entrance = enter(className, process);
      try {
        if (className == null || consents(entrance, className)) {
          return repeatable.apply(entrance.host);
        }
        if (entrance.equals(named)) {
          // Passing, since the others may only be resting.
          throw CommandFailure.of(
              ErrorCode.UNAVAILABLE,
              "the rules of class %s exclude this host, and no other that they allow can be reached; name one with --host"
                  .formatted(className));
        }
      } catch (CommandFailure failure) {
        if (failure.code() == ErrorCode.UNAVAILABLE) {
          rest(entrance);
          throw failure.at(entrance.host);
        }
        if (failure.code() != null || entrance.equals(named)) {
          throw failure;
        }
        synchronized (this) {
          others.remove(entrance);
        }
      } finally {
        synchronized (this) {
          entrance.calls--;
        }
      }
    }
  }

  synchronized List<String> processes() {
    return others.stream().map(each -> each.process).toList();
  }

  /** For a call that has just been refused, in case the host that it went through is to blame. */
  synchronized @Nullable String anyProcess() {
    return others.isEmpty()
        ? null
        : others.get(ThreadLocalRandom.current().nextInt(others.size())).process;
  }

  /** Asks in a call with no state. A host of 0.4.1 always consents. */
  private boolean consents(Entrance entrance, String className) {
    long now = System.nanoTime();
    Long last = entrance.consentNanos.get(className);
    if (last != null && now - last < CONSENT_LASTS.toNanos()) {
      return true;
    }
    try {
      String path = "/v1/http-address?class=" + HostClient.encode(className);
      entrance.host.get(path, HttpAddresses.Entry.class);
    } catch (CommandFailure failure) {
      if (failure.code() == null || failure.code() == ErrorCode.UNAVAILABLE) {
        throw failure;
      }
      // Any other refusal is the call's own too, and says more there.
      if (failure.code() == ErrorCode.RULES_UNMET || !entrance.equals(named)) {
        entrance.barredClasses.add(className);
        return false;
      }
    }
    entrance.consentNanos.put(className, now);
    return true;
  }

  private synchronized void rest(Entrance entrance) {
    entrance.restsUntilNanos = System.nanoTime() + REST_AFTER_REFUSING.toNanos();
  }

  private synchronized Entrance enter(@Nullable String className, @Nullable String process) {
    long now = System.nanoTime();
    Entrance entrance =
        others.stream()
            .filter(each -> each.restsUntilNanos - now <= 0)
            .filter(each -> className == null || !each.barredClasses.contains(className))
            .min(Comparator.comparingInt(each -> each.process.equals(process) ? -1 : each.calls))
            .orElse(named);
    entrance.calls++;
    return entrance;
  }

  /** A loopback or private address may lead elsewhere from here, even to another group. */
  private void addIfItIs(HttpAddresses.Entry entry) {
    try {
      HostClient host = named.host.at(entry.url(), CHECK_TIMEOUT);
      if (host.get("/v1/http-address", HttpAddresses.Entry.class).equals(entry)) {
        synchronized (this) {
          others.add(new Entrance(host.at(entry.url(), HostClient.USUAL_TIMEOUT), entry.process()));
        }
      }
    } catch (CommandFailure outOfReach) {
      // The others take its share.
    }
  }
}
