package io.tenure.examples;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Origin;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.protocol.wire.Written;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The promises of a cluster in one map, behind a real socket, with one fault at a chosen call. */
final class FakeCluster implements AutoCloseable {
  enum Fault {
    NONE,
    DIES_BEFORE,
    DIES_AFTER,
    UNKNOWN_AND_LOST,
    UNKNOWN_AND_APPLIED,
    /** The call takes effect, if it still can, just before the object's next activation. */
    UNKNOWN_AND_LATE
  }

  /** Holds one call back, unanswered and not yet applied, until {@code resume} is completed. */
  record Pause(CompletableFuture<Void> reached, CompletableFuture<Void> resume) {}

  private static final class Stored {
    long owner;
    long epoch;
    long version;
    ByteString state = ByteString.EMPTY;
    final List<Runnable> waiters = new ArrayList<>();
  }

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Map<String, Stored> objects = new HashMap<>();
  private final Map<Long, Consumer<Response>> sessions = new HashMap<>();
  private final List<Request> late = new ArrayList<>();
  private long lastSession;
  private Fault fault = Fault.NONE;
  private int callsUntilFault = -1;
  private Pause pause;
  private String lost;
  private Request doomed;
  private Consumer<Response> dead;

  FakeCluster() throws IOException {
    daemon(
        () -> {
          try {
            while (true) {
              Socket socket = listener.accept();
              daemon(() -> serve(socket));
            }
          } catch (IOException closed) {
            // The test is over.
          }
        });
  }

  String address() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Strikes the object call with this index, counting from now. */
  synchronized void plan(Fault fault, int call) {
    this.fault = fault;
    callsUntilFault = call;
  }

  /** Pauses the object call with this index, counting from now. */
  synchronized Pause pauseAt(int call) {
    callsUntilFault = call;
    pause = new Pause(new CompletableFuture<>(), new CompletableFuture<>());
    return pause;
  }

  synchronized void lose(String id) {
    lost = id;
  }

  synchronized boolean struck() {
    return callsUntilFault < 0;
  }

  synchronized List<ByteString> states(String className) {
    return objects.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(className + "/"))
        .map(entry -> entry.getValue().state)
        .toList();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void serve(Socket socket) {
    Consumer<Response> out =
        response -> {
          byte[] bytes = response.toByteArray();
          try {
            socket
                .getOutputStream()
                .write(
                    ByteBuffer.allocate(4 + bytes.length).putInt(bytes.length).put(bytes).array());
          } catch (IOException gone) {
            // As with any client that has left.
          }
        };
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(socket.getInputStream());
      in.readInt();
      while (true) {
        handle(Request.parseFrom(in.readNBytes(in.readInt())), out);
      }
    } catch (IOException closed) {
      // The client has left.
    }
  }

  private synchronized void handle(Request request, Consumer<Response> out) {
    Consumer<Response.Builder> reply = answer -> out.accept(answer.setId(request.getId()).build());
    boolean objectCall =
        request.hasActivate() || request.hasMint() || !hold(request).getId().isEmpty();
    if (out.equals(dead)) {
      reply.accept(failure(ErrorCode.FORBIDDEN));
    } else if (request.hasActivate() && request.getActivate().getId().equals(lost)) {
      reply.accept(failure(ErrorCode.LOST));
    } else if (request.toBuilder().clearId().build().equals(doomed)) {
      // A refusal of the repeat leaves the client with UNKNOWN.
      doomed = null;
      reply.accept(failure(ErrorCode.RULES_UNMET));
    } else if (objectCall && callsUntilFault >= 0 && callsUntilFault-- == 0) {
      if (pause != null) {
        var unused = pause.resume().thenRun(() -> handle(request, out));
        pause.reached().complete(null);
        return;
      }
      strike(request, out);
      reply.accept(failure(out.equals(dead) ? ErrorCode.FORBIDDEN : ErrorCode.UNKNOWN));
    } else {
      apply(request, out, reply);
    }
  }

  private void strike(Request request, Consumer<Response> out) {
    if (fault == Fault.DIES_AFTER || fault == Fault.UNKNOWN_AND_APPLIED) {
      apply(request, out, unheard -> {});
    } else if (fault == Fault.UNKNOWN_AND_LATE && (request.hasWrite() || request.hasDelete())) {
      late.add(request);
    }
    if (fault == Fault.DIES_BEFORE || fault == Fault.DIES_AFTER) {
      dead = out;
      sessions.values().remove(out);
    } else {
      doomed = request.toBuilder().clearId().build();
    }
  }

  private void apply(Request request, Consumer<Response> out, Consumer<Response.Builder> reply) {
    switch (request.getCallCase()) {
      case OPEN_SESSION -> {
        sessions.put(++lastSession, out);
        reply.accept(lease(lastSession));
      }
      case RENEW -> reply.accept(lease(request.getRenew().getSession()));
      case CLOSE_SESSION -> {
        sessions.remove(request.getCloseSession().getSession());
        reply.accept(done());
      }
      case MINT -> {
        var mint = request.getMint();
        String id = Ids.mint(mintPrefix(mint.getSession()), mint.getRequest());
        activate(mint.getClassName(), id, mint.getSession(), true, reply);
      }
      case ACTIVATE -> {
        var call = request.getActivate();
        for (Request straggler : List.copyOf(late)) {
          if (hold(straggler).getId().equals(call.getId()) && late.remove(straggler)) {
            use(straggler);
          }
        }
        activate(call.getClassName(), call.getId(), call.getSession(), call.getCreate(), reply);
      }
      case ROUTES -> reply.accept(Response.newBuilder().setRoutes(Routes.getDefaultInstance()));
      case WRITE, RELEASE, DELETE -> reply.accept(use(request));
      default ->
          reply.accept(done().setOrigin(Origin.newBuilder().setGroup("prod").setCluster("eu")));
    }
  }

  private void activate(
      String className, String id, long session, boolean create, Consumer<Response.Builder> reply) {
    String key = className + "/" + id;
    Stored stored =
        create ? objects.computeIfAbsent(key, absent -> new Stored()) : objects.get(key);
    if (stored == null) {
      reply.accept(failure(ErrorCode.NOT_FOUND));
    } else if (stored.owner != session && sessions.containsKey(stored.owner)) {
      stored.waiters.add(() -> activate(className, id, session, create, reply));
      var wanted =
          Tenancy.newBuilder()
              .setClassName(className)
              .setId(id)
              .setSession(stored.owner)
              .setEpoch(stored.epoch);
      sessions.get(stored.owner).accept(Response.newBuilder().setWanted(wanted).build());
    } else {
      stored.owner = session;
      var grant =
          Grant.newBuilder()
              .setEpoch(++stored.epoch)
              .setVersion(stored.version)
              .setState(stored.state);
      reply.accept(Response.newBuilder().setGrant(grant));
    }
  }

  private Response.Builder use(Request request) {
    Hold hold = hold(request);
    String key = hold.getClassName() + "/" + hold.getId();
    Stored stored = objects.get(key);
    if (stored == null || stored.owner != hold.getSession() || stored.epoch != hold.getEpoch()) {
      return failure(ErrorCode.STALE_EPOCH);
    }
    if (request.hasWrite()) {
      stored.version = request.getWrite().getVersion();
      stored.state = request.getWrite().getState();
      if (request.getWrite().getRelease()) {
        free(stored);
      }
      return Response.newBuilder().setWritten(Written.newBuilder().setVersion(stored.version));
    }
    if (request.hasDelete()) {
      objects.remove(key);
    }
    free(stored);
    return done();
  }

  private static void free(Stored stored) {
    stored.owner = 0;
    var waiters = List.copyOf(stored.waiters);
    stored.waiters.clear();
    waiters.forEach(Runnable::run);
  }

  private static Hold hold(Request request) {
    return request.hasWrite()
        ? request.getWrite().getHold()
        : request.hasDelete() ? request.getDelete() : request.getRelease();
  }

  private static Response.Builder lease(long session) {
    return Response.newBuilder()
        .setLease(
            Lease.newBuilder()
                .setSession(session)
                .setMintPrefix(mintPrefix(session))
                .setApiLevel(3)
                .setTtlMs(600_000));
  }

  private static String mintPrefix(long session) {
    return "~prod-" + session + "-";
  }

  private static Response.Builder done() {
    return Response.newBuilder().setDone(Empty.getDefaultInstance());
  }

  private static Response.Builder failure(ErrorCode code) {
    return Response.newBuilder().setFailure(Failure.newBuilder().setCode(code));
  }

  private static void daemon(Runnable task) {
    var thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }
}
