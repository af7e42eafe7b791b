package io.tenure.core.transfer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tenure.core.config.change.Closing;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.Due;
import io.tenure.protocol.wire.DueList;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A class's <b>desk</b> is where the offers of a cluster's shards meet the game servers that ask
 * for them. It lies with one of its shards, and stores nothing: what it forgets is offered again.
 */
final class DueDesks {
  private static final Logger LOG = LoggerFactory.getLogger(DueDesks.class);
  private static final int ROOM = 1_000;
  private static final int CALLER_BYTES = 8 << 10;

  /** Well within the time that a cluster request has. */
  private static final long ROOM_WAIT_MS = 1_500;

  private static final long LATE_MS = MINUTES.toMillis(5);

  private final Ports ports;
  private final ConfigView configView;
  private final Map<ServedShard, Desk> desks = new HashMap<>();

  DueDesks(Ports ports, ConfigView configView) {
    this.ports = ports;
    this.configView = configView;
  }

  Async<ClusterAnswer> offer(ServedShard served, ClusterRequest request) {
    Closing.requireOpen(configView.objectClass(served.table()));
    Desk desk = deskAt(served);
    desk.warnIfLate();
    Async<ClusterAnswer> taken =
        desk.queue(desk.offers, ROOM_WAIT_MS).map(inTime -> desk.take(request.getDue(), inTime));
    desk.advance();
    return taken;
  }

  Async<DueList> ask(ServedShard served, AskDue call) {
    configView.requireJoined();
    Closing.requireOpen(configView.objectClass(served.table()));
    CallLimits.check(call);
    Desk desk = deskAt(served);
    if (desk.callers.size() >= Memory.mostNotes(ports.heapBytes(), CALLER_BYTES)) {
      throw new Refusal(
          ErrorCode.OVERLOADED, "too many calls wait for due objects; make fewer at once", 1_000);
    }
    Async<DueList> given =
        desk.queue(desk.callers, Requests.waitMs(call)).map(_ -> desk.give(call));
    desk.advance();
    return given;
  }

  private Desk deskAt(ServedShard served) {
    return desks.computeIfAbsent(
        served,
        _ -> {
          served.primary().onEnd(() -> desks.remove(served));
          return new Desk(served);
        });
  }

  private final class Desk {
    private final ServedShard served;
    private final LinkedHashMap<String, Due> offered = new LinkedHashMap<>();
    private final SequencedSet<Async<Boolean>> offers = new LinkedHashSet<>();
    private final SequencedSet<Async<Boolean>> callers = new LinkedHashSet<>();
    private long warnedMs;

    Desk(ServedShard served) {
      this.served = served;
    }

    /** Gives false if the time ran out first. */
    Async<Boolean> queue(SequencedSet<Async<Boolean>> line, long waitMs) {
      var turn = new Async<Boolean>();
      Scheduler.Timer timer =
          ports.scheduler().after(MILLISECONDS.toNanos(waitMs), () -> turn.complete(false));
      line.add(turn);
      turn.always(
          () -> {
            line.remove(turn);
            timer.cancel();
          });
      return served.whileServing(turn);
    }

    void advance() {
      while (true) {
        if (!callers.isEmpty() && !offered.isEmpty()) {
          callers.removeFirst().complete(true);
        } else if (!offers.isEmpty() && offered.size() < ROOM) {
          offers.removeFirst().complete(true);
        } else {
          return;
        }
      }
    }

    ClusterAnswer take(DueList offer, boolean hasRoom) {
      if (!hasRoom) {
        throw Refusals.unavailable("no game server takes the class's due objects");
      }
      offer.getDueList().forEach(due -> offered.put(due.getId(), due));
      return ClusterRpc.DONE;
    }

    /** A game server that has left would keep what it was given from the others. */
    DueList give(AskDue call) {
      if (configView.view().sessions().live(call.getSession()) == null) {
        throw Refusals.sessionExpired();
      }
      var given = DueList.newBuilder();
      int most = call.getMost() == 0 ? Limits.DUE_IDS : call.getMost();
      while (given.getDueCount() < most && !offered.isEmpty()) {
        given.addDue(offered.pollFirstEntry().getValue());
      }
      return given.build();
    }

    void warnIfLate() {
      long nowMs = ports.scheduler().wallMillis();
      long lateMs = offered.isEmpty() ? 0 : nowMs - offered.firstEntry().getValue().getDueAtMs();
      if (lateMs > LATE_MS && nowMs - warnedMs > LATE_MS) {
        warnedMs = nowMs;
        ports.probe().count("due_objects_late");
        LOG.warn(
            "an object of class {} has been due for {} minutes; see that a game server of this"
                + " cluster calls claimDue, and keeps up",
            configView.objectClass(served.table()).getName(),
            MILLISECONDS.toMinutes(lateMs));
      }
    }
  }
}
