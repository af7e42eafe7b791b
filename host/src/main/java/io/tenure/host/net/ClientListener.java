package io.tenure.host.net;

import io.netty.channel.Channel;

/**
 * Where game servers' connections are served. They are many and each carries little, so their
 * system calls would be most of a turn of the core's, and a commit waits for a turn ten times.
 */
public final class ClientListener {
  private final Loop loop;
  private final Guard guard;

  private final Outbox.Pool outboxes;
  private final Entrances entrances;

  /** {@code loop} is for the connections, and may be the shard loop. */
  public ClientListener(Loop loop, Guard guard, Entrances entrances) {
    this.loop = loop;
    this.guard = guard;
    this.entrances = entrances;
    outboxes = new Outbox.Pool(loop);
  }

  /**
   * Takes a connection from the loop that accepted it. {@code ready} runs once it can be read from.
   */
  void welcome(Channel connection, String principal, Runnable ready) {
    loop.adopt(
        connection,
        () -> {
          var outbox = new Outbox(outboxes);
          RequestLimiter limiter = Listener.of(connection).limiter(loop, guard);
          new ClientConnection(entrances, limiter, outbox, connection, principal).start();
          ready.run();
        });
  }
}
