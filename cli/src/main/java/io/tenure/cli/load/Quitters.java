package io.tenure.cli.load;

import io.tenure.client.Callback;
import io.tenure.client.ClientCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Game servers that end their session without releasing, which leaves objects to take over. */
final class Quitters {
  private static final long LIFE_NANOS = 5_000_000_000L;

  /** One of them, with the positions of the objects that it holds. */
  static final class Quitter {
    final ClientCore server;
    private final int cluster;
    private final List<Integer> held = new ArrayList<>();
    private int visiting;
    private boolean due;

    private Quitter(Servers servers) {
      server = servers.extra();
      cluster = servers.cluster();
    }
  }

  private final Site site;
  private final Queue<Integer> orphans = new ArrayDeque<>();
  private final List<Quitter> running = new ArrayList<>();
  private @Nullable Quitter current;

  Quitters(Site site) {
    this.site = site;
  }

  /** Starts the next one. It gets work once it has a session, so no wait includes connecting. */
  void start() {
    var quitter = new Quitter(site.servers);
    running.add(quitter);
    quitter.server.awaitSession(Callback.of(session -> current = quitter, failure -> {}));
    site.loop.after(
        LIFE_NANOS,
        () -> {
          if (running.contains(quitter)) {
            quitter.due = true;
            quitIfDone(quitter);
            start();
          }
        });
  }

  /** One that will make a visit and say when it has {@link #visited}; null if none is ready. */
  @Nullable Quitter enlist() {
    if (current == null || current.due || current.cluster != site.servers.cluster()) {
      return null;
    }
    current.visiting++;
    return current;
  }

  void visited(Quitter quitter, int position) {
    quitter.held.add(position);
    quitter.visiting--;
    quitIfDone(quitter);
  }

  @Nullable Integer nextOrphan() {
    return orphans.poll();
  }

  /** Starts no more, and hands over those that still run. */
  List<ClientCore> stop() {
    List<ClientCore> servers = running.stream().map(quitter -> quitter.server).toList();
    running.clear();
    return servers;
  }

  private void quitIfDone(Quitter quitter) {
    if (quitter.due && quitter.visiting == 0 && running.remove(quitter)) {
      quitter.server.close(() -> orphans.addAll(quitter.held));
    }
  }
}
