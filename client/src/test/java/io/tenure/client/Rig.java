package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Origin;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Request.CallCase;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Written;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A client on a hand-wound clock. Its hosts keep sessions by themselves; tests answer the rest. */
final class Rig implements ClientPorts {
  static final Origin OURS = Origin.newBuilder().setGroup("prod").setCluster("eu").build();

  /** A request that has reached a host. */
  record Sent(String host, Request request, Connection.Listener client) {
    void answer(Response.Builder response) {
      client.received(response.setId(request.getId()).build());
    }

    void refuse(ErrorCode code) {
      answer(Response.newBuilder().setFailure(Failure.newBuilder().setCode(code)));
    }

    void grant(long epoch) {
      answer(Response.newBuilder().setGrant(Grant.newBuilder().setEpoch(epoch)));
    }

    void succeed() {
      answer(
          request.hasWrite()
              ? Response.newBuilder()
                  .setWritten(Written.newBuilder().setVersion(request.getWrite().getVersion()))
              : Response.newBuilder().setDone(Empty.getDefaultInstance()));
    }
  }

  /** A call's outcome, once it has one. */
  static final class Result<T> implements Callback<T> {
    T value;
    ErrorCode code;

    @Override
    public void done(T result) {
      requireOpen();
      value = result;
    }

    @Override
    public void failed(Failure failure) {
      requireOpen();
      code = failure.getCode();
    }

    private void requireOpen() {
      if (value != null || code != null) {
        throw new AssertionError("a second outcome");
      }
    }
  }

  private record Timer(long due, long order, Runnable task) {}

  final List<Sent> unanswered = new ArrayList<>();
  final List<Long> closedSessions = new ArrayList<>();
  final List<String> watched = new ArrayList<>();
  final Set<String> silent = new HashSet<>();

  /** What each host says of itself. One that is not listed is {@link #OURS}. */
  final Map<String, Origin> origins = new HashMap<>();

  /** The hosts that have been sent anything but pings. */
  final Set<String> called = new HashSet<>();

  final Lease.Builder lease =
      Lease.newBuilder()
          .setTtlMs(10_000)
          .setStandingMs(20_000)
          .setApiLevel(3)
          .setMintPrefix("~prod-1-");
  final Routes.Builder routes = Routes.newBuilder().addHosts("a:1").addHosts("b:1");
  final ClientCore client;
  boolean renewing = true;
  long session;

  /** Whether a connection's requests wait behind the first that a test has yet to answer. */
  boolean congested;

  /** Whether connections that are made from now on get nowhere. */
  boolean noNewConnections;

  /** A request of over 1,300 bytes to one of these hosts stops its connection for good. */
  final Set<String> narrow = new HashSet<>();

  /** How many of the next connections lead to a host that answers only pings. */
  int blankConnections;

  long sleptNanos;
  boolean tls;

  /** How long it takes to open or close a session. */
  long sessionCommitMillis;

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::due).thenComparingLong(Timer::order));
  private final List<Socket> sockets = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private long now = -3_000_000_000L;
  private long order;

  Rig() {
    this(Duration.ofSeconds(15));
  }

  Rig(Duration timeout) {
    this(Options.of(List.of("a:1")).withTimeout(timeout), rig -> {});
  }

  Rig(Options options, Consumer<Rig> setUp) {
    routes.addClasses(Routes.ClassRoutes.newBuilder().setClassName("c").addPrimaries(1));
    setUp.accept(this);
    client = new ClientCore(this, options);
    pass(1);
  }

  @Override
  public long nowNanos() {
    return now;
  }

  @Override
  public long sleptNanos() {
    return sleptNanos;
  }

  @Override
  public boolean usesTls() {
    return tls;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    timers.add(new Timer(now + delayNanos, order++, task));
  }

  @Override
  public Connection connect(String address, Connection.Listener listener) {
    var socket = new Socket(address, listener);
    sockets.add(socket);
    return socket;
  }

  /** The open connections lead nowhere from now on, and nobody is told. */
  void forgetConnections() {
    sockets.forEach(socket -> socket.stillborn = true);
  }

  boolean isOpen(Sent sent) {
    return sockets.stream().anyMatch(socket -> socket.listener.equals(sent.client()));
  }

  long connectionsTo(String host) {
    return sockets.stream().filter(socket -> socket.host.equals(host)).count();
  }

  /** The host's process ends, and another has its address. */
  void replace(String host, Origin successor) {
    origins.put(host, successor);
    for (Socket socket : List.copyOf(sockets)) {
      if (socket.host.equals(host) && sockets.remove(socket)) {
        socket.listener.closed("connection reset", true);
      }
    }
    called.remove(host);
  }

  private final class Socket implements Connection {
    final String host;
    final Connection.Listener listener;
    final boolean accepted = !noNewConnections;
    boolean stillborn = noNewConnections;
    final boolean blank = blankConnections-- > 0;

    Socket(String host, Connection.Listener listener) {
      this.host = host;
      this.listener = listener;
    }

    @Override
    public boolean send(Request request) {
      var sent = new Sent(host, request, listener);
      stillborn |= narrow.contains(host) && request.getSerializedSize() > 1_300;
      if (blank && request.getCallCase() != CallCase.CALL_NOT_SET) {
        after(0, () -> sent.refuse(ErrorCode.UNAVAILABLE));
      } else if (!stillborn) {
        after(0, () -> arrive(sent));
      }
      return true;
    }

    @Override
    public boolean isConnected() {
      return accepted;
    }

    @Override
    public boolean isOneOfSeveral() {
      return host.startsWith("several.");
    }

    @Override
    public void close() {
      sockets.remove(this);
    }
  }

  int timersSet() {
    return timers.size();
  }

  void pass(long millis) {
    long end = now + millis * 1_000_000;
    while (!timers.isEmpty() && timers.peek().due() <= end) {
      Timer timer = timers.remove();
      now = Math.max(now, timer.due());
      timer.task().run();
    }
    now = end;
  }

  /** Part of a large answer comes on each connection that has a request to answer. */
  void trickle() {
    unanswered.forEach(sent -> sent.client().receiving());
  }

  /** The clock moves, and nothing runs. */
  void freeze(long millis) {
    now += millis * 1_000_000;
  }

  /** The oldest unanswered request of the kind, waiting up to 3 s for one. */
  Sent next(CallCase kind) {
    for (int waited = 0; waited < 3_000; waited++) {
      pass(waited == 0 ? 0 : 1);
      for (Sent sent : unanswered) {
        if (sent.request().getCallCase() == kind) {
          unanswered.remove(sent);
          return sent;
        }
      }
    }
    throw new AssertionError("no " + kind + " among " + unanswered);
  }

  Result<Holding> activate(String id, Claim claim) {
    var result = new Result<Holding>();
    client.activate("c", id, claim, result);
    return result;
  }

  Holding hold(String id, long epoch) {
    Result<Holding> result = activate(id, Claim.FAIL);
    next(CallCase.ACTIVATE).grant(epoch);
    return result.value;
  }

  Result<Written> write(Holding holding, String state) {
    var result = new Result<Written>();
    holding.write(ByteString.copyFromUtf8(state), result);
    return result;
  }

  Tenancy tenancy(String id, long epoch) {
    return Tenancy.newBuilder()
        .setClassName("c")
        .setId(id)
        .setEpoch(epoch)
        .setSession(session)
        .build();
  }

  private void onceCommitted(Runnable answer) {
    if (sessionCommitMillis == 0) {
      answer.run();
    } else {
      after(sessionCommitMillis * 1_000_000, answer);
    }
  }

  private void arrive(Sent sent) {
    if (silent.contains(sent.host())) {
      return;
    }
    if (congested && unanswered.stream().anyMatch(ahead -> ahead.client().equals(sent.client()))) {
      return;
    }
    if (sent.request().getCallCase() != CallCase.CALL_NOT_SET) {
      called.add(sent.host());
    }
    if (sent.request().getWatchRoutes()) {
      watched.add(sent.host());
    }
    switch (sent.request().getCallCase()) {
      case OPEN_SESSION -> {
        var opened = Response.newBuilder().setLease(lease.setSession(++session));
        onceCommitted(() -> sent.answer(opened));
      }
      case CLOSE_SESSION -> {
        closedSessions.add(sent.request().getCloseSession().getSession());
        onceCommitted(sent::succeed);
      }
      case ROUTES -> sent.answer(Response.newBuilder().setRoutes(routes));
      case CALL_NOT_SET ->
          sent.answer(
              Response.newBuilder()
                  .setDone(Empty.getDefaultInstance())
                  .setOrigin(origins.getOrDefault(sent.host(), OURS)));
      default -> {
        if (sent.request().hasRenew() && renewing) {
          sent.answer(Response.newBuilder().setLease(lease));
        } else {
          unanswered.add(sent);
        }
      }
    }
  }
}
