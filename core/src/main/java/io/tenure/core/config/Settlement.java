package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.VersionNoted;
import io.tenure.core.wire.VersionReached;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds out that no host is active with an earlier version, so that the next change may be made:
 * either every cluster of the last version says so, or their standing must have run out.
 */
final class Settlement {
  private static final long POLL_NANOS = MILLISECONDS.toNanos(25);

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final LeaseGrantor grantor;
  private final Map<Long, Long> reachedByCluster = new HashMap<>();
  private boolean polling;

  Settlement(Parts parts, VersionAcceptor acceptor, LeaseGrantor grantor) {
    this.parts = parts;
    this.acceptor = acceptor;
    this.grantor = grantor;
    parts
        .calls()
        .serveAtLeader(VersionReached.class, VersionNoted.class, VersionReached::getTo, this::note);
    parts.held().onChange(this::start);
    acceptor.onChange(this::review);
    parts.controller().onLeadership(this::review);
  }

  /** No host can be active before the first version. */
  boolean settled() {
    long version = parts.held().version();
    return version == 1 || (version > 1 && parts.knowledge().settled() >= version);
  }

  /** Begins the wait for the version now held. */
  void start() {
    if (!unsettled()) {
      return;
    }
    Configuration waitedFor = parts.held().get();
    parts
        .scheduler()
        .after(
            Settings.outwaitNanos(LeaseSettings.standing(waitedFor)),
            () -> {
              if (parts.held().version() == waitedFor.getVersion() && unsettled()) {
                parts.count("configuration_settled_by_waiting");
                parts.gossip().absorb(parts.knowledge().news().setSettled(version()).build());
              }
            });
    review();
  }

  /** A leader reports once its own hosts have the version, and again at each interval. */
  void review() {
    if (polling || !unsettled() || !parts.controller().leading()) {
      return;
    }
    if (acceptor.configuration().getVersion() < version()
        || grantor.isNew()
        || !grantor.lagging(version()).isEmpty()) {
      polling = true;
      parts.scheduler().after(POLL_NANOS, this::poll);
    } else if (previous().stream().anyMatch(seat -> seat.getClusterId() == parts.clusterId())) {
      report();
    }
  }

  private void poll() {
    polling = false;
    review();
  }

  private void report() {
    var report = VersionReached.newBuilder().setFrom(parts.clusterId()).setVersion(version());
    Stream.concat(previous().stream(), Seats.joined(parts.held().get()).stream())
        .map(Seat::getClusterId)
        .distinct()
        .forEach(to -> parts.calls().call(to, report.setTo(to).build(), VersionNoted.class));
  }

  private Async<VersionNoted> note(VersionReached report) {
    reachedByCluster.merge(report.getFrom(), report.getVersion(), Math::max);
    if (unsettled() && previous().stream().allMatch(this::reported)) {
      parts.gossip().publish(parts.knowledge().news().setSettled(version()).build());
    }
    return Async.of(VersionNoted.getDefaultInstance());
  }

  private boolean reported(Seat seat) {
    return reachedByCluster.getOrDefault(seat.getClusterId(), 0L) >= version();
  }

  private List<Seat> previous() {
    return Seats.joinedIn(parts.held().get(), version() - 1);
  }

  private boolean unsettled() {
    return version() > 0 && !settled();
  }

  private long version() {
    return parts.held().version();
  }
}
