package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dials a silent host again, beside the connection that it has. A firewall may have forgotten that
 * one, or TCP may be backing off after an outage. Hanging up instead would cost a host that has
 * only stalled every open call.
 *
 * <p>The connection that is overtaken may only be slow, so it is listened to for a while. If it
 * answers, none is overtaken for some time, or its calls might never finish. An outage explains a
 * silence, and lifts that.
 */
final class Redial {
  /** Below that of the greeting, and above that of any call. */
  private static final long PING = Long.MAX_VALUE - 1;

  /** A host hangs up on a handshake by then. */
  private static final long GIVE_UP_NANOS = 10_000_000_000L;

  private final ClientPorts ports;
  private final Home home;
  private final Probes probes;
  private final String address;

  private final Consumer<VettedConnection> takeOver;
  private final Consumer<Response> late;
  private final List<Dial> dials = new ArrayList<>(0);

  /** A dial has gone unanswered since the last connection was overtaken. */
  private boolean sawOutage;

  /** One has answered in this silence, and was not allowed to take over. */
  private boolean sounded;

  private @Nullable Dial replacement;
  private @Nullable Overtaken overtaken;
  private long slowUntil;

  /**
   * The first connection that answers goes to {@code takeOver}, and what the one before it then
   * says to {@code late}.
   */
  Redial(
      ClientPorts ports,
      Home home,
      Probes probes,
      String address,
      Consumer<VettedConnection> takeOver,
      Consumer<Response> late) {
    this.late = late;
    slowUntil = ports.nowNanos();
    this.ports = ports;
    this.home = home;
    this.probes = probes;
    this.address = address;

    this.takeOver = takeOver;
  }

  /** Does nothing once a dial has been accepted, since then it is the host that is slow. */
  void dial(boolean besideAnother) {
    boolean inVain = besideAnother && sounded && !mayOvertake();
    if (!inVain && dials.stream().noneMatch(dial -> dial.connection.isConnected())) {
      sawOutage |= !dials.isEmpty();
      open(besideAnother);
    }
  }

  private Dial open(boolean besideAnother) {
    var dial = new Dial(besideAnother);
    dials.add(dial);
    ports.after(GIVE_UP_NANOS, dial::drop);
    return dial;
  }

  /** Not while it is open whether the last one was dead, nor soon after one that was not. */
  private boolean mayOvertake() {
    return sawOutage
        || ((overtaken == null || !overtaken.inDoubt) && ports.nowNanos() - slowUntil >= 0);
  }

  /** For {@code takeOver}. */
  void listenTo(VettedConnection silent, boolean hadCalls) {
    stopListening();
    var next = new Overtaken(silent, hadCalls);
    overtaken = next;
    sawOutage = false;
    ports.after(GIVE_UP_NANOS, next::drop);
  }

  /** A call has got through on the link's connection. */
  void served() {
    if (overtaken != null) {
      overtaken.inDoubt = false;
    }
  }

  void stopListening() {
    if (overtaken != null) {
      overtaken.drop();
    }
  }

  /**
   * The link's connection has spoken. After an outage its other direction may still be backing off,
   * so it is replaced all the same.
   */
  void heard() {
    if (dials.contains(replacement)) {
      return;
    }
    boolean outlived = sawOutage && dials.stream().anyMatch(dial -> dial.besideAnother);
    cancel();
    if (outlived) {
      replacement = open(true);
    }
  }

  void cancel() {
    sounded = false;
    while (!dials.isEmpty()) {
      dials.get(0).drop();
    }
  }

  private final class Overtaken implements Connection.Listener {
    private final VettedConnection connection;

    private final boolean mayBeSlow = !sawOutage;

    boolean inDoubt;

    Overtaken(VettedConnection connection, boolean hadCalls) {
      this.connection = connection;
      inDoubt = hadCalls && mayBeSlow;
      connection.handTo(this);
    }

    void drop() {
      connection.close();
      if (equals(overtaken)) {
        overtaken = null;
      }
    }

    @Override
    public void received(Response response) {
      if (mayBeSlow) {
        slowUntil = ports.nowNanos() + Link.SLOW_MEMORY_NANOS;
      }
      late.accept(response);
    }

    @Override
    public void receiving() {}

    @Override
    public void closed(String reason, boolean reached) {
      drop();
    }
  }

  private final class Dial implements Connection.Listener {
    final VettedConnection connection = new VettedConnection(ports, home, address, this);

    private final boolean besideAnother;

    Dial(boolean besideAnother) {
      this.besideAnother = besideAnother;
      connection.send(probes.ping().setId(PING).build());
    }

    void drop() {
      if (dials.remove(this)) {
        connection.close();
      }
    }

    @Override
    public void received(Response response) {
      // A host that knows no padding has at least received it.
      boolean carried = response.hasDone() || response.getFailure().getCode() == ErrorCode.INVALID;
      if (response.getId() != PING || !carried || !connection.isAdmitted()) {
        drop();
      } else if (besideAnother && !mayOvertake()) {
        sounded = true;
        drop();
      } else {
        dials.remove(this);
        takeOver.accept(connection);
        cancel();
      }
    }

    @Override
    public void receiving() {}

    @Override
    public void closed(String reason, boolean reached) {
      drop();
    }
  }
}
