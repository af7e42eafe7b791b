package io.tenure.core.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Paced;
import io.tenure.core.view.ClusterView;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;

/**
 * Decides whose passing on of a call is believed. A host drops the fields that it does not know,
 * and what is left can be another valid call: a patch becomes a save of nothing. Clients send a
 * field only once every host on the roster knows it, so only those hosts may pass calls on.
 */
final class Forwarders {
  /** Each catching up is an entry in the controller's log. */
  private static final long BETWEEN_CATCH_UPS_NANOS = MILLISECONDS.toNanos(20);

  private final ConfigView configView;
  private final Paced catchUps;
  private Async<Done> nextCatchUp = new Async<>();

  Forwarders(Scheduler scheduler, ConfigView configView) {
    this.configView = configView;
    catchUps = new Paced(scheduler, this::catchUp);
  }

  /**
   * Whether the call is surely as its client sent it. If not, see {@link #vet}: the client may know
   * that an older host has left the roster before this one does.
   */
  boolean isIntact(Peer from, Request request) {
    return isOnRoster(from)
        && (configView.view().hosts().release(from.name()).atLeast(Release.V0_5)
            || !Requests.mayHaveNeededLevelOf05(request));
  }

  /** Completes if that process was on the roster at some time after it passed the call on. */
  Async<Done> vet(Peer from) {
    catchUps.request();
    return nextCatchUp.require(
        _ -> isOnRoster(from),
        () ->
            Refusals.unavailable(
                ("%s is not one of its cluster's hosts, and may pass no call on; use another"
                        + " host, and stop that one if it was removed or declared lost")
                    .formatted(from)));
  }

  private boolean isOnRoster(Peer peer) {
    ClusterView view = configView.view();
    Roster.Host host = view.hosts().host(peer.name());
    return host != null
        && host.peer().incarnation() == peer.incarnation()
        && view.hosts().release(peer.name()).atLeast(view.floor());
  }

  private void catchUp() {
    Async<Done> waiting = nextCatchUp;
    nextCatchUp = new Async<>();
    catchUps.rest(BETWEEN_CATCH_UPS_NANOS);
    Refusals.harmless(configView.control().catchUpWithLeader()).forwardTo(waiting);
    catchUps.countUntilOver(waiting);
  }
}
