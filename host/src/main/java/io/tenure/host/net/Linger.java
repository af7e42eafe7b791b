package io.tenure.host.net;

import io.tenure.core.port.Payoff;
import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets frames that no player waits for share a packet. A packet costs both machines a system call,
 * an interrupt and a wake-up, however little it holds. So a patient frame stays in its connection
 * until a hurried one takes it along, or until this loop's next deadline. All connections share
 * that deadline, so it wakes the loop once.
 *
 * <p>Only a host that is busy with many peers does this. With few, each turn's frames share packets
 * anyway as the load rises, and callers that wait for each answer would only be slowed.
 */
final class Linger {
  /** See journal/sharing-packets.md for shorter and longer waits. */
  static final long WAIT_NANOS = Duration.ofMillis(4).toNanos();

  /** Beside this many bytes, the cost of a packet is small. */
  static final int FULL_BYTES = 48 << 10;

  /** A packet that is saved is worth this many waits that save none. */
  private static final int WORTH = 3;

  /** A host is busy if this many connections had patient frames within one period. */
  static final int MANY_CONNECTIONS = 6;

  static final long PERIOD_NANOS = Duration.ofMillis(25).toNanos();

  private final Scheduler scheduler;
  private List<Connection> held = new ArrayList<>();
  private long period;
  private int connectionsInPeriod;
  private boolean busy;

  Linger(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** {@code flush} sends all that the connection has. */
  Connection connection(Runnable flush) {
    return new Connection(flush);
  }

  /** Counts a connection's patient frame, and says whether the period before this one was busy. */
  private boolean isBusyWith(Connection connection) {
    long now = Math.floorDiv(scheduler.nowNanos(), PERIOD_NANOS);
    if (now != period) {
      busy = now == period + 1 && connectionsInPeriod >= MANY_CONNECTIONS;
      period = now;
      connectionsInPeriod = 0;
    }
    if (connection.countedIn != period) {
      connection.countedIn = period;
      connectionsInPeriod++;
    }
    return busy;
  }

  private void expire() {
    List<Connection> due = held;
    held = new ArrayList<>();
    due.forEach(Connection::expire);
  }

  /** One connection's unsent frames, from the first until they are flushed. */
  final class Connection {
    private final Runnable flush;
    private final Payoff payoff = new Payoff(WORTH);
    private long countedIn;
    private boolean listed;
    private int heldBytes;
    private long firstNanos;
    private long latestNanos;

    private Connection(Runnable flush) {
      this.flush = flush;
    }

    /** Whether a new frame stays. If not, the caller must flush, and any that stayed go too. */
    boolean holds(boolean patient, int bytes) {
      if (!patient || heldBytes + bytes > FULL_BYTES) {
        endWait(true);
        return false;
      }
      if (heldBytes == 0 && !(isBusyWith(this) && payoff.worthWaiting())) {
        return false;
      }
      latestNanos = scheduler.nowNanos();
      if (heldBytes == 0) {
        firstNanos = latestNanos;
      }
      heldBytes += bytes;
      if (!listed) {
        listed = true;
        if (held.isEmpty()) {
          scheduler.after(WAIT_NANOS, Linger.this::expire);
        }
        held.add(this);
      }
      return true;
    }

    private void expire() {
      listed = false;
      if (heldBytes > 0) {
        // Callers that were answered together come back together, early in the wait or not at all.
        endWait(latestNanos - firstNanos > (scheduler.nowNanos() - firstNanos) / 2);
        flush.run();
      }
    }

    private void endWait(boolean paidOff) {
      if (heldBytes > 0) {
        heldBytes = 0;
        payoff.waited(paidOff);
      }
    }
  }
}
