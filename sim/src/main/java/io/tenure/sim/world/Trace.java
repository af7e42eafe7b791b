package io.tenure.sim.world;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import java.io.PrintStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/**
 * A run's log, each line with the true time and the host. It is off unless asked for, here or with
 * {@code -Dsim.log=LEVEL}: {@code info} shows faults and the hosts' own lines, {@code debug} adds
 * probes, and {@code trace} every packet received.
 */
public final class Trace {
  private static final ThreadLocal<Trace> ATTACHED = new ThreadLocal<>();
  private static final int MAX_PACKET_CHARS = 600;

  private final World world;
  private PrintStream out = System.out;
  private int threshold = Integer.MAX_VALUE;

  Trace(World world) {
    this.world = world;
    String level = System.getProperty("sim.log");
    if (level != null) {
      threshold = Level.valueOf(level.toUpperCase(Locale.ROOT)).toInt();
    }
  }

  public void show(Level level, PrintStream to) {
    threshold = level.toInt();
    out = to;
  }

  public boolean shows(Level level) {
    return level.toInt() >= threshold;
  }

  /** Something that the simulation did to the hosts. */
  public void note(String text) {
    if (shows(Level.INFO)) {
      line("** " + text);
    }
  }

  public static String clock(long nanos) {
    return String.format(Locale.ROOT, "%.6fs", nanos / 1e9);
  }

  /** The trace of the world that this thread last ran. */
  static @Nullable Trace attached() {
    return ATTACHED.get();
  }

  void attach() {
    ATTACHED.set(this);
  }

  void probe(String event) {
    if (shows(Level.DEBUG)) {
      line("probe " + event);
    }
  }

  /** A frame between a client and a host has arrived. */
  public void message(Machine<?> from, Message body) {
    if (shows(Level.TRACE)) {
      received(from.toString(), "", body);
    }
  }

  void packet(Peer from, Packet packet) {
    if (shows(Level.TRACE)) {
      received(
          from.toString(), packet.call() == 0 ? "" : "#" + packet.call() % 10_000, packet.body());
    }
  }

  private void received(String from, String call, Message body) {
    String text = TextFormat.printer().emittingSingleLine(true).printToString(body);
    line(
        "<- %s %s%s %s"
            .formatted(
                from,
                body.getClass().getSimpleName(),
                call,
                text.substring(0, Math.min(text.length(), MAX_PACKET_CHARS))));
  }

  void line(String text) {
    SimProcess process = world.current();
    out.printf(
        "%12s %-10s %s%n", clock(world.nowNanos()), process == null ? "" : process.self(), text);
  }
}
