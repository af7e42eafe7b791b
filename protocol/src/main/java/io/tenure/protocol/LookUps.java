package io.tenure.protocol;

import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Looks {@link Names} up without blocking the caller. A silent resolver holds a thread for many
 * seconds, so all who ask for a name meanwhile share that one. While the resolver is silent or
 * fails, a name keeps its last addresses; whoever answers there must still show who it is.
 */
public final class LookUps {
  public static final LookUps SHARED =
      new LookUps(Names::lookUp, Executors.newCachedThreadPool(LookUps::daemon));

  private static final long PATIENCE_MS = 200;

  private final Function<String, List<InetAddress>> resolver;
  private final Executor threads;
  private final Map<String, CompletableFuture<List<InetAddress>>> open = new ConcurrentHashMap<>();
  private final Map<String, List<InetAddress>> last = new ConcurrentHashMap<>();

  LookUps(Function<String, List<InetAddress>> resolver, Executor threads) {
    this.resolver = resolver;
    this.threads = threads;
  }

  /** Gives {@code then} the host's addresses, which may be none, on any thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // Callers only pass the answer to their own thread.
  public void ask(String host, Consumer<List<InetAddress>> then) {
    if (!Names.isName(host)) {
      then.accept(resolver.apply(host));
      return;
    }
    var fresh = new CompletableFuture<List<InetAddress>>();
    var earlier = open.putIfAbsent(host, fresh);
    var answer = (earlier == null ? fresh : earlier).copy();
    answer.thenAccept(then);
    try {
      if (earlier == null) {
        threads.execute(() -> resolve(host));
      }
    } catch (OutOfMemoryError noThread) {
      answer(host, List.of());
    }
    List<InetAddress> known = last.get(host);
    if (known != null) {
      answer.completeOnTimeout(known, PATIENCE_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void resolve(String host) {
    List<InetAddress> found = List.of();
    try {
      found = resolver.apply(host);
    } finally {
      answer(host, found);
    }
  }

  private void answer(String host, List<InetAddress> found) {
    if (last.size() > Names.MAX_NAMES) {
      last.clear();
    }
    if (!found.isEmpty()) {
      last.put(host, found);
    }
    Objects.requireNonNull(open.remove(host)).complete(last.getOrDefault(host, found));
  }

  private static Thread daemon(Runnable task) {
    var thread = new Thread(task, "tenure-resolver");
    thread.setDaemon(true);
    return thread;
  }
}
