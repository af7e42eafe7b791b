package io.tenure.cli.load;

import io.tenure.cli.CommandFailure;
import io.tenure.client.Callback;
import io.tenure.client.Claim;
import io.tenure.client.ClientCore;
import io.tenure.client.Options;
import io.tenure.client.net.EventLoop;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The game servers that one region's players use. While their own cluster is dark, retired or not
 * yet added, they play in the first of the next ones that serves, as a game would send them.
 */
final class Servers {
  /**
   * More than one, so that claims on a shared object meet at the hosts and not only in a client.
   */
  private static final int PER_CLUSTER = 2;

  private static final long CHECK_NANOS = 250_000_000L;

  /** Time for a cluster to give sessions. */
  private static final long SETTLING_NANOS = 3_000_000_000L;

  private final EventLoop loop;
  private final List<Options> clusters;
  private final List<List<ClientCore>> started = new ArrayList<>();

  /**
   * One for each cluster that was passed over, in order. Old sessions outlast a retirement, but
   * only a joined cluster opens a new one.
   */
  private final List<ClientCore> scouts = new ArrayList<>();

  private int current;
  private long movedAt;
  private boolean stopped;

  /** The clusters are in order of preference, the region's own first. */
  Servers(EventLoop loop, List<Options> clusters) {
    this.loop = loop;
    this.clusters = clusters;
    use(0);
  }

  /** Completes once some cluster gives sessions, with the failure of the last if none does. */
  CompletableFuture<Boolean> connect() {
    var connected = new CompletableFuture<Boolean>();
    connect(connected);
    return connected;
  }

  /**
   * Fails if the group has no such class. Asks by claiming a name that does not exist, since a run
   * may know no HTTP address. Only that refusal needs no other cluster, so no other is waited for.
   */
  CompletableFuture<Boolean> requireClass(String name) {
    var found = new CompletableFuture<Boolean>();
    Consumer<Failure> refused =
        failure -> {
          if (failure.getCode() == ErrorCode.INVALID) {
            found.completeExceptionally(
                CommandFailure.refused(
                    "the workload needs the class %s: %s, and `tenure class apply` adds one"
                        .formatted(name, failure.getMessage())));
          } else {
            found.complete(true);
          }
        };
    any()
        .activate(
            name,
            "load-class-check",
            Claim.FAIL,
            Callback.of(
                held -> held.release(Callback.of(done -> found.complete(true), refused)), refused));
    return found.completeOnTimeout(true, 2, TimeUnit.SECONDS);
  }

  ClientCore any() {
    return started.get(current).get(loop.random().nextInt(PER_CLUSTER));
  }

  /** One more server in the cluster now in use, which the caller must close. */
  ClientCore extra() {
    return new ClientCore(loop, clusters.get(current));
  }

  /** Which of the clusters is in use. */
  int cluster() {
    return current;
  }

  /** A call may be refused long after the players have left the cluster that it was sent to. */
  void refused(int cluster, Failure failure) {
    if (cluster == current && failure.getCode() == ErrorCode.NOT_JOINED) {
      moveOn();
    }
  }

  /** Hands over every server, to be closed. */
  Stream<ClientCore> stop() {
    stopped = true;
    return Stream.concat(started.stream().flatMap(List::stream), scouts.stream());
  }

  private void connect(CompletableFuture<Boolean> connected) {
    any()
        .awaitSession(
            Callback.of(
                session -> {
                  connected.complete(true);
                  check();
                },
                failure -> {
                  boolean absent =
                      failure.getCode() == ErrorCode.NOT_JOINED
                          || failure.getCode() == ErrorCode.UNAVAILABLE;
                  if (absent && moveOn()) {
                    connect(connected);
                  } else {
                    connected.completeExceptionally(
                        CommandFailure.refused(
                            "no session can be opened: " + failure.getMessage()));
                  }
                }));
  }

  private void check() {
    if (stopped) {
      return;
    }
    if (loop.nowNanos() - movedAt > SETTLING_NANOS
        && started.get(current).stream().noneMatch(ClientCore::hasSession)) {
      moveOn();
    }
    IntStream.range(0, scouts.size())
        .filter(cluster -> scouts.get(cluster).hasSession())
        .findFirst()
        .ifPresent(this::use);
    loop.after(CHECK_NANOS, this::check);
  }

  /** False if there is no next cluster. */
  private boolean moveOn() {
    if (current + 1 == clusters.size() || stopped) {
      return false;
    }
    scouts.add(extra());
    use(current + 1);
    return true;
  }

  private void use(int cluster) {
    while (scouts.size() > cluster) {
      scouts.removeLast().close(() -> {});
    }
    current = cluster;
    movedAt = loop.nowNanos();
    if (cluster == started.size()) {
      started.add(Stream.generate(this::extra).limit(PER_CLUSTER).toList());
    }
  }
}
