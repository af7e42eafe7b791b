package io.tenure.core.path;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.core.controller.BrokenPaths;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.PaddedProbe;
import io.tenure.core.wire.PathProbe;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes each path that is in doubt, directly and by other ways, until it proves sound.
 *
 * <p>A padded probe goes on the connection that carries states, where it may merely wait behind
 * them. So it is held against a path only if the network says that the connection is stalled, and a
 * peer that is just late is sent small ones.
 */
final class PathReviews {
  private static final Logger LOG = LoggerFactory.getLogger(PathReviews.class);
  private static final long PROBE_NANOS = SECONDS.toNanos(1);

  /** Two of these open a bypass, well before a silent replica counts as stuck. */
  private static final long STEP_NANOS = PROBE_NANOS / 2;

  /** For other clusters' hosts, which may never be called again. */
  private static final long KEPT_UNUSED_NANOS = SECONDS.toNanos(60);

  /** With no way around, small calls still take the connection that each padded probe stops. */
  private static final long LONGEST_REST_NANOS = SECONDS.toNanos(8);

  /** It fills a jumbo frame. */
  private static final PaddedProbe PADDED =
      PaddedProbe.newBuilder().setPadding(ByteString.copyFrom(new byte[9_216])).build();

  /** A path that is in doubt, or broken. */
  final class Review {
    private final Address to;
    private final Async<Done> firstFinding = new Async<>();
    private @Nullable BrokenPath finding;
    private @Nullable Address via;
    private long usedNanos = now();
    private long restNanos;
    private boolean mustPad;
    private boolean provedSound;

    private Review(Address to) {
      this.to = to;
    }

    Async<Done> firstFinding() {
      return firstFinding;
    }

    @Nullable Address via() {
      return via;
    }

    void noteUse() {
      usedNanos = now();
    }

    boolean isNarrowDeadEnd() {
      return finding != null && finding.getDropsLarge() && finding.getVia().isEmpty();
    }

    /** The peer has found a way, which will do until this host has found its own. */
    void borrow(Address way) {
      if (via == null && !provedSound) {
        via = way;
      }
    }

    /** Most peers that are late have a sound path, so no neighbour is troubled at first. */
    private void begin() {
      boolean padded = pads();
      probe(null, padded, STEP_NANOS)
          .whenDone(
              _ -> {
                if (pads() && !padded) {
                  begin();
                } else {
                  provedSound = true;
                  conclude(null, null);
                }
              },
              _ -> compareWays(pads()));
    }

    /** Tries all ways at once, as a peer that is merely slow or busy is so by any. */
    private void compareWays(boolean padded) {
      List<Address> near = ways.inCluster(to, via, PathReviews.this::isInDoubt);
      if (near.isEmpty() && !padded) {
        conclude(null, null);
        return;
      }
      Async<?> direct = probe(null, padded, PROBE_NANOS + STEP_NANOS);
      Async<?> small = padded ? probe(null, false, PROBE_NANOS + STEP_NANOS) : direct;
      var tried = new ArrayList<Async<Address>>();
      near.forEach(way -> tried.add(probe(way, padded, PROBE_NANOS).map(_ -> way)));
      if (padded) {
        // Only around a narrow path: a cluster that this one does not reach at all is dark.
        for (Address way : ways.abroad(to)) {
          tried.add(small.then(_ -> probe(way, true, PROBE_NANOS)).map(_ -> way));
        }
      }
      Runnable choose = () -> choose(direct.succeeded(), small.succeeded(), tried);
      (tried.isEmpty() ? direct : Async.first(1, tried))
          .always(() -> ports.scheduler().after(STEP_NANOS + messenger.allowanceNanos(), choose));
    }

    private void choose(boolean direct, boolean small, List<Async<Address>> tried) {
      Address way =
          tried.stream()
              .filter(Async::succeeded)
              .map(Async::now)
              .min(Comparator.comparing(each -> !ways.mayCarry(each, to)))
              .orElse(null);
      if (direct || (!small && way == null)) {
        conclude(null, null);
      } else if (small && !ports.network().isStalled(to)) {
        conclude(finding, finding == null ? null : via);
      } else {
        var found =
            BrokenPath.newBuilder()
                .setFrom(ports.self().name())
                .setTo(finding == null ? ways.name(to) : finding.getTo())
                .setLeavesCluster(ways.neighbour(to) == null)
                .setDropsLarge(small)
                .setVia(way != null && ways.mayCarry(way, to) ? ways.name(way) : "");
        conclude(found.build(), way);
      }
    }

    private void conclude(@Nullable BrokenPath found, @Nullable Address way) {
      boolean wanted = ways.neighbour(to) != null || now() - usedNanos < KEPT_UNUSED_NANOS;
      BrokenPath before = finding;
      finding = wanted ? found : null;
      via = wanted ? way : null;
      if (!Objects.equals(before, finding)) {
        around.note(to, finding);
      }
      if (finding == null) {
        ports.scheduler().after(provedSound ? STEP_NANOS : 0, () -> underReview.remove(to));
      } else {
        mustPad = finding.getDropsLarge();
        ports.scheduler().after(via == null ? restNanos : 0, this::begin);
        restNanos = via == null ? Math.clamp(2 * restNanos, PROBE_NANOS, LONGEST_REST_NANOS) : 0;
        if (before == null) {
          LOG.warn("{}; check the network", BrokenPaths.describe(finding));
          ports.probe().count("path_found_broken");
          doubtRackOf(to, mustPad);
        }
      }
      firstFinding.complete(Done.DONE);
    }

    private boolean pads() {
      return around.mayPad(ways.neighbour(to) != null)
          && (mustPad || ports.network().isStalled(to));
    }

    /** One that was lost with a silent connection is owed a try on the new one. */
    private Async<Message> probe(@Nullable Address way, boolean padded, long timeoutNanos) {
      long endNanos = now() + timeoutNanos;
      return probeOnce(way, padded, timeoutNanos)
          .recover(
              refusal ->
                  refusal.failure().getRetryAfterMs() > 0
                      ? probeOnce(way, padded, Math.max(0, endNanos - now()))
                      : Async.refused(refusal));
    }

    private Async<Message> probeOnce(@Nullable Address way, boolean padded, long timeoutNanos) {
      Message probe = padded ? PADDED : PathProbe.getDefaultInstance();
      return messenger.call(to, way, probe, probe.getClass(), timeoutNanos).map(echo -> echo);
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Neighbourhood around;
  private final Ways ways;
  private final Map<Address, Review> underReview = new HashMap<>();

  PathReviews(Ports ports, Messenger messenger, Neighbourhood around, Ways ways) {
    this.ports = ports;
    this.messenger = messenger;
    this.around = around;
    this.ways = ways;
  }

  /** Null for a path that is taken to be sound. */
  @Nullable Review of(Address to) {
    return underReview.isEmpty() ? null : underReview.get(to);
  }

  private boolean isInDoubt(Address to) {
    Review review = of(to);
    return review != null && !review.provedSound;
  }

  /**
   * @param mustPad whether a small probe's answer is too little to end the doubt
   */
  Review doubt(Address to, boolean mustPad) {
    Review review = underReview.get(to);
    if (review == null) {
      review = new Review(to);
      review.mustPad = mustPad;
      underReview.put(to, review);
      review.begin();
    }
    review.mustPad |= mustPad;
    return review;
  }

  /** Or each would be found only by a call that waits, whenever a shard moves there. */
  private void doubtRackOf(Address broken, boolean mustPad) {
    Roster.Host lost = ways.neighbour(broken);
    for (Roster.Host host : around.hosts().hosts()) {
      if (lost != null
          && host.up()
          && host.rack().equals(lost.rack())
          && !host.peer().equals(ports.self())) {
        var _ = doubt(host.peer().address(), mustPad);
      }
    }
  }

  private long now() {
    return ports.scheduler().nowNanos();
  }
}
