package io.tenure.host.net;

import io.netty.channel.Channel;
import io.tenure.core.gateway.Gateway;

/**
 * Where game servers' connections are served. They are many and each carries little, so their
 * system calls would be most of a turn of the core's, and a commit waits for a turn ten times.
 */
public final class ClientListener {
  private final Loop loop;
  private final Guard guard;
  private final Gateway gateway;
  private final Outbox.Pool outboxes;
  private final Relay requests;
  private final Relay answers;

  /** {@code loop} is for the connections, and may be the core's. */
  public ClientListener(Loop core, Loop loop, Guard guard, Gateway gateway) {
    this.loop = loop;
    this.guard = guard;
    this.gateway = gateway;
    outboxes = new Outbox.Pool(loop);
    requests = new Relay(loop, core);
    // Answers are bounded by their outboxes, which they count against.
    answers = new Relay(core, loop);
  }

  /** Takes a connection from the core's loop. {@code ready} runs once it can be read from. */
  void welcome(Channel connection, String principal, Runnable ready) {
    loop.adopt(
        connection,
        () -> {
          var outbox = new Outbox(outboxes);
          RequestLimiter limiter = Listener.of(connection).limiter(loop, guard);
          new ClientConnection(gateway, requests, answers, limiter, outbox, connection, principal)
              .start();
          ready.run();
        });
  }
}
