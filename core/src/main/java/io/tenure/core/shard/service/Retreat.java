package io.tenure.core.shard.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a host that has said it is stopping when it can end unfelt. It goes on serving meanwhile.
 * Nothing safe depends on this: ending at any moment is a crash like any other.
 */
final class Retreat {
  private static final Logger LOG = LoggerFactory.getLogger(Retreat.class);
  private static final long LOOK_NANOS = MILLISECONDS.toNanos(100);

  /** With no progress for this long there is no leader, or no host to take what is left. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(2);

  /** Well within the time that systemd and Kubernetes allow before they kill. */
  private static final long LONGEST_NANOS = SECONDS.toNanos(15);

  /** For the calls that it passed on to return, and for clients to learn the new routes. */
  private static final long LINGER_NANOS = MILLISECONDS.toNanos(500);

  private final Ports ports;
  private final Controller controller;
  private final ShardMap map;
  private final Async<Done> over = new Async<>();
  private final long beganNanos;
  private long progressNanos;
  private int fewestRoles = Integer.MAX_VALUE;

  Retreat(Ports ports, Controller controller, ShardMap map) {
    this.ports = ports;
    this.controller = controller;
    this.map = map;
    beganNanos = ports.scheduler().nowNanos();
  }

  /** Never refused. */
  Async<Done> await() {
    look();
    return over;
  }

  private void look() {
    long now = ports.scheduler().nowNanos();
    int roles = roles();
    if (roles < fewestRoles) {
      fewestRoles = roles;
      progressNanos = now;
    }
    if (roles == 0) {
      LOG.info("{} has handed all its work over", ports.self());
      ports.scheduler().after(LINGER_NANOS, () -> over.complete(Done.DONE));
    } else if (now - progressNanos > PATIENCE_NANOS || now - beganNanos > LONGEST_NANOS) {
      LOG.warn("{} ends with work that no other host has taken", ports.self());
      over.complete(Done.DONE);
    } else {
      ports.scheduler().after(LOOK_NANOS, this::look);
    }
  }

  /** One for each shard that it is a member of, and one for each thing that it leads. */
  private int roles() {
    int roles = controller.leading() ? 1 : 0;
    for (ShardState shard : map.states()) {
      for (ShardTerm term : List.of(shard.getOpen(), shard.getNext())) {
        if (Terms.includes(term, ports.self())) {
          roles += Terms.is(term.getMembers(0), ports.self()) ? 2 : 1;
          break;
        }
      }
    }
    return roles;
  }
}
