package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.config.change.Folding;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.GossipNews;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This host's configuration. It only moves forward, and is on disk before anyone sees it. */
public final class HeldConfiguration {
  private static final Logger LOG = LoggerFactory.getLogger(HeldConfiguration.class);
  private static final String FILE = "configuration";
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);
  private static final int MAX_WAITERS = 20_000;
  private static final int REMEMBERED_VERSIONS = 256;

  private final Ports ports;
  private final Messenger messenger;

  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<Async<Done>, Long> waiters = new LinkedHashMap<>();
  private final TreeMap<Long, Long> heldSinceNanos = new TreeMap<>();
  private Configuration synced = Configuration.getDefaultInstance();
  private Configuration newest;
  private Runnable disowned = () -> {};

  HeldConfiguration(Ports ports, Messenger messenger) {

    this.ports = ports;
    this.messenger = messenger;
    newest = Folding.fold(GossipFiles.load(ports.disk(), FILE).getConfiguration());
    hold(newest);
  }

  public Configuration get() {
    return synced;
  }

  public long version() {
    return synced.getVersion();
  }

  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** For how long this process has had that version or a later one; negative if it has not. */
  public long heldForNanos(long version) {
    Map.Entry<Long, Long> since = heldSinceNanos.ceilingEntry(version);
    return since == null ? -1 : ports.scheduler().nowNanos() - since.getValue();
  }

  /** A copy of when this process first had each of its latest versions. */
  public NavigableMap<Long, Long> heldSinceNanos() {
    return new TreeMap<>(heldSinceNanos);
  }

  /** Takes a decided configuration, if it is later. The first one binds this host to its group. */
  public void adopt(Configuration decided) {
    boolean ours =
        newest.getVersion() == 0
            ? !messenger.namedGroup().rulesOut(decided.getGroup())
            : newest.getGroup() == decided.getGroup();
    if (ours && admits(decided) && decided.getVersion() > newest.getVersion()) {
      boolean idle = newest.getVersion() == version();
      newest = Folding.fold(decided);
      if (idle) {
        sync();
      }
    }
  }

  /** Called on meeting a rebuild that went on without a version that this host has. */
  public void onDisowned(Runnable listener) {
    disowned = listener;
  }

  /** False of a decided configuration of this group whose history contradicts this host's. */
  public boolean admits(Configuration decided) {
    if (decided.getGroup() != newest.getGroup() || !Lineage.forked(newest, decided)) {
      return true;
    }
    ports.probe().count("configuration_fork_refused");
    if (Lineage.lacksRebuildOf(newest, decided)) {
      ports.scheduler().soon(disowned);
    }
    return false;
  }

  /** Whether the version, or a later one, is here or on its way to the disk. */
  public boolean received(long version) {
    return newest.getVersion() >= version;
  }

  /** Completes once a version that is not yet held is, or is refused after a short while. */
  Async<Done> await(long version) {
    if (waiters.size() >= MAX_WAITERS) {
      return Async.refused(behind(version));
    }
    var waiter = new Async<Done>();
    waiters.put(waiter, version);
    ports
        .scheduler()
        .after(
            PATIENCE_NANOS,
            () -> {
              if (waiters.remove(waiter) != null) {
                waiter.refuse(behind(version));
              }
            });
    return waiter;
  }

  private Refusal behind(long version) {
    return new Refusal(
        ErrorCode.UNAVAILABLE,
        "%s has yet to receive configuration %d".formatted(ports.self(), version),
        200);
  }

  private void sync() {
    Configuration next = newest;
    var contents = GossipNews.newBuilder().setConfiguration(next);
    GossipFiles.save(ports.disk(), FILE, contents, () -> reveal(next));
  }

  private void reveal(Configuration next) {
    hold(next);
    if (newest.getVersion() > next.getVersion()) {
      sync();
    }
    next.getHistoryList().stream()
        .filter(change -> change.getVersion() == next.getVersion())
        .forEach(change -> LOG.info("configuration {}: {}", version(), change.getSummary()));
    listeners.forEach(Runnable::run);
    List<Async<Done>> served =
        waiters.entrySet().stream()
            .filter(waiting -> waiting.getValue() <= next.getVersion())
            .map(Map.Entry::getKey)
            .toList();
    served.forEach(waiters::remove);
    served.forEach(waiter -> waiter.complete(Done.DONE));
  }

  private void hold(Configuration next) {
    synced = next;
    messenger.stampConfiguration(next.getGroup(), next.getVersion());
    heldSinceNanos.put(next.getVersion(), ports.scheduler().nowNanos());
    if (heldSinceNanos.size() > REMEMBERED_VERSIONS) {
      heldSinceNanos.pollFirstEntry();
    }
  }
}
