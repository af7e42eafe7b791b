package io.tenure.client.net;

import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.protocol.LookUps;
import io.tenure.protocol.SleepWatch;
import io.tenure.protocol.tls.ReloadingContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One daemon thread with its timers and sockets. Any number of clients may share it. */
public final class EventLoop implements ClientPorts, Executor, AutoCloseable {
  /** Then the sockets get a turn, so that a flood of calls cannot hold up a renewal. */
  private static final int TASKS_PER_TURN = 4_096;

  private static final long RELOAD_MS = 1_000;

  private record Timer(long due, Runnable task) {}

  private final @Nullable SSLContext tls;
  private final Selector selector;
  private final Thread thread;

  /** Keys of updates come from it, so no two processes may share a seed. */
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<SocketConnection> unflushed = new ArrayDeque<>();
  private final Queue<Timer> timers = new PriorityQueue<>((a, b) -> Long.signum(a.due() - b.due()));
  private final Map<String, InetAddress> beganAt = new HashMap<>();
  private final AtomicBoolean asleep = new AtomicBoolean();
  private final SleepWatch sleep = SleepWatch.forOwner();
  private volatile boolean closed;
  private volatile Runnable onCrash = () -> {};

  /** Connections use TLS if given a context. */
  public EventLoop(@Nullable SSLContext tls) {
    this.tls = tls;
    try {
      selector = Selector.open();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    thread = daemons("tenure-client").newThread(this::run);
    thread.start();
    if (tls instanceof ReloadingContext file) {
      daemons("tenure-certificate").newThread(() -> watch(file)).start();
    }
  }

  /** On a thread of its own, so that a slow disk holds up no renewal. */
  private void watch(ReloadingContext file) {
    try {
      for (thread.join(RELOAD_MS); !closed; thread.join(RELOAD_MS)) {
        file.reload();
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  public static ThreadFactory daemons(String name) {
    return task -> {
      var daemon = new Thread(task, name);
      daemon.setDaemon(true);
      return daemon;
    };
  }

  public boolean isCurrent() {
    return Thread.currentThread().equals(thread);
  }

  /** From any thread. The task runs, or this throws because the loop is closed. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (closed && tasks.remove(task)) {
      throw new RejectedExecutionException("the client is closed");
    }
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      selector.wakeup();
    }
  }

  @Override
  public long nowNanos() {
    return System.nanoTime();
  }

  @Override
  public long sleptNanos() {
    return sleep.sleptNanos();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    timers.add(new Timer(nowNanos() + delayNanos, task));
  }

  @Override
  public Connection connect(String address, Connection.Listener listener) {
    var connection = new SocketConnection(this, listener);
    int colon = address.lastIndexOf(':');
    String host = address.substring(0, colon);
    int port = Integer.parseInt(address.substring(colon + 1));
    lookUp(
        host,
        addresses -> {
          var found = new ArrayDeque<InetSocketAddress>();
          addresses.forEach(ip -> found.add(new InetSocketAddress(ip, port)));
          // Each connection starts at the next of a name's addresses, as the last may lead to a
          // dead
          // host. Its place is looked for, as resolvers turn the order too.
          InetAddress last = beganAt.get(address);
          for (int i = last == null ? -1 : addresses.indexOf(last); i >= 0; i--) {
            found.add(found.remove());
          }
          if (found.size() > 1) {
            beganAt.put(address, found.element().getAddress());
          }
          connection.open(found, selector, tls);
        });
    return connection;
  }

  @Override
  public boolean usesTls() {
    return tls != null;
  }

  /**
   * A name is looked up on another thread, since that may block for seconds. The answer comes on
   * this one.
   */
  void lookUp(String host, Consumer<List<InetAddress>> then) {
    LookUps.SHARED.ask(
        host,
        found -> {
          tasks.add(() -> then.accept(found));
          selector.wakeup();
        });
  }

  /** Sets what runs last on the thread, if it ends without having been closed. */
  public void onCrash(Runnable listener) {
    onCrash = listener;
  }

  /** Runs the tasks already given, drops the timers and closes every socket. */
  @Override
  public void close() {
    closed = true;
    selector.wakeup();
  }

  void flushSoon(SocketConnection connection) {
    unflushed.add(connection);
  }

  /** One failed callback must not cost every other object its lease, so the loop goes on. */
  void report(RuntimeException bug) {
    thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
  }

  private void run() {
    try (selector) {
      boolean crashed = true;
      try {
        turnUntilClosed();
        crashed = false;
      } finally {
        closed = true;
        selector.keys().forEach(key -> connectionOf(key).close());
        if (crashed) {
          onCrash.run();
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void turnUntilClosed() throws IOException {
    while (!closed || !tasks.isEmpty()) {
      try {
        turn();
      } catch (RuntimeException bug) {
        report(bug);
      }
    }
  }

  private void turn() throws IOException {
    asleep.set(true);
    long untilTimer = timers.isEmpty() ? Long.MAX_VALUE / 2 : timers.element().due() - nowNanos();
    if (untilTimer <= 0 || !tasks.isEmpty() || !unflushed.isEmpty()) {
      selector.selectNow();
    } else {
      selector.select(TimeUnit.NANOSECONDS.toMillis(untilTimer) + 1);
    }
    asleep.set(false);
    for (var keys = selector.selectedKeys().iterator(); keys.hasNext(); ) {
      SelectionKey key = keys.next();
      keys.remove();
      connectionOf(key).ready();
    }
    for (int i = 0; i < TASKS_PER_TURN && !tasks.isEmpty(); i++) {
      Runnable task = tasks.poll();
      if (task != null) {
        task.run();
      }
    }
    long now = nowNanos();
    while (!timers.isEmpty() && now - timers.element().due() >= 0) {
      timers.remove().task().run();
    }
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
  }

  private static SocketConnection connectionOf(SelectionKey key) {
    return (SocketConnection) key.attachment();
  }
}
