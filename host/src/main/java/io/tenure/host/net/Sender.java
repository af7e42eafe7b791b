package io.tenure.host.net;

import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.core.port.Probe;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * A thread that writes to a busy loop's sockets, with one wake-up for all of a turn's. Each write
 * runs the kernel's whole path to the wire. See journal/sender-thread.md.
 */
final class Sender {
  /** One socket's bytes. */
  interface Errand {
    /** On the sender's thread. It never blocks. */
    void send();

    /** Afterwards, on the loop. */
    void sent();
  }

  private final Loop loop;
  private final BooleanSupplier wanted;
  private final Probe probe;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("sender", true));
  private final Queue<List<Errand>> away = new ArrayDeque<>();
  private List<Errand> gathered = new ArrayList<>();

  Sender(Loop loop, BooleanSupplier wanted, Probe probe) {
    this.loop = loop;
    this.wanted = wanted;
    this.probe = probe;
    loop.afterClose(
        () -> {
          thread.close();
          away.add(gathered);
          away.forEach(errands -> errands.forEach(Errand::sent));
        });
  }

  /** It goes below TLS, whose state stays with the loop. */
  void serve(Channel connection) {
    if (connection instanceof UnixChannel socket) {
      connection.pipeline().addFirst(new SenderQueue(this, socket));
    }
  }

  boolean isWanted() {
    return wanted.getAsBoolean();
  }

  void take(Errand errand) {
    if (gathered.isEmpty()) {
      loop.flushAtEndOfTurn(this::dispatch);
    }
    gathered.add(errand);
  }

  private void dispatch() {
    List<Errand> errands = gathered;
    gathered = new ArrayList<>();
    away.add(errands);
    probe.count("turn_left_to_sender");
    thread.execute(
        () -> {
          try {
            errands.forEach(Errand::send);
          } finally {
            loop.post(() -> away.remove().forEach(Errand::sent));
          }
        });
  }
}
