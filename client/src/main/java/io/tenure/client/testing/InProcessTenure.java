package io.tenure.client.testing;

import io.tenure.client.Options;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.protocol.Patches;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Origin;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in this process's memory, behind loopback sockets, for a game's unit tests. It has
 * every class that is named, keeps nothing once closed, and delivers letters at once.
 *
 * <pre>{@code
 * try (var cluster = new InProcessTenure("inventory"); Tenure tenure = cluster.connect()) {
 *   cluster.failNextWrite(InProcessTenure.Fault.UNKNOWN_AND_SAVED);
 *   ...
 * }
 * }</pre>
 */
public final class InProcessTenure implements AutoCloseable {
  private static final int HOSTS = 3;
  private static final long TICK_MS = 20;

  /** All state belongs to this one thread. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(InProcessTenure::daemon);

  private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
  private final List<String> hosts = new ArrayList<>();
  private final Leases leases;
  private final Shelves shelves;
  private final Claims claims;
  private final Offers offers;
  private @Nullable Fault fault;
  private int writesUntilFault;
  private @Nullable Request doomed;

  /** What can befall a write, a delete, a post or an update. */
  public enum Fault {
    /** The caller gets {@code UNKNOWN}, and it took effect. The client gives the object up. */
    UNKNOWN_AND_SAVED,
    /** The same, but it took no effect. */
    UNKNOWN_AND_LOST,
    /** The caller gets {@code RULES_UNMET}, as from a full disk, and keeps its object. */
    REFUSED
  }

  public InProcessTenure(String... classes) {
    this(Duration.ofSeconds(10), classes);
  }

  /** A take from an owner that does not let go lasts up to one {@code sessionTtl}. */
  public InProcessTenure(Duration sessionTtl, String... classes) {
    leases = new Leases(sessionTtl);
    shelves = new Shelves(Set.of(classes), leases);
    claims = new Claims(leases, shelves);
    offers = new Offers(leases, shelves);
    for (int i = 0; i < HOSTS; i++) {
      listen();
    }
    var unused =
        thread.scheduleWithFixedDelay(this::advance, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
  }

  /** As {@code host:port}, for {@link Options} or a client in another language. */
  public List<String> hosts() {
    return List.copyOf(hosts);
  }

  /** One more game server. */
  public Tenure connect() {
    return Tenure.connect(Options.of(hosts));
  }

  public void failNextWrite(Fault what) {
    failWrite(0, what);
  }

  /** Lets so many writes, deletes, posts and updates through, and strikes the next. */
  public void failWrite(int after, Fault what) {
    ask(
        () -> {
          fault = what;
          writesUntilFault = after;
          return true;
        });
  }

  /** Calls off a fault, and says whether it had yet to strike. */
  public boolean cancelFault() {
    return ask(
        () -> {
          boolean planned = fault != null;
          fault = null;
          return planned;
        });
  }

  /**
   * Ends the session that owns the object, as if its lease had run out. Its client finds out at its
   * next call or renewal, and loses all its objects.
   */
  public void endLeaseOf(String className, String id) {
    ask(() -> leases.end(shelves.owner(Requests.name(className, id))));
  }

  /** Puts the clock for due times forward. Leases go by the real one. */
  public void skip(Duration span) {
    ask(
        () -> {
          offers.skip(span);
          return true;
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
    sockets.forEach(InProcessTenure::closeQuietly);
  }

  private void handle(Request request, Consumer<Response> connection) {
    Consumer<Response.Builder> reply =
        answer -> connection.accept(answer.setId(request.getId()).build());
    try {
      if (request.hasActivate()) {
        claims.activate(request.getActivate(), connection, reply);
      } else if (request.hasDue()) {
        offers.ask(request.getDue(), reply);
      } else if (Patches.isIn(request)) {
        reply.accept(change(shelves.expand(request), connection));
      } else {
        reply.accept(changes(request) ? change(request, connection) : answer(request, connection));
      }
    } catch (TenureException refusal) {
      reply.accept(Response.newBuilder().setFailure(refusal.failure()));
    }
    advance();
  }

  private void advance() {
    claims.advance();
    offers.advance();
  }

  private static boolean changes(Request request) {
    return request.hasWrite()
        || request.hasTransact()
        || request.hasDelete()
        || request.hasPost()
        || request.hasUpdate();
  }

  /** The client repeats an unknown call, so its repeat is refused, which leaves it unknown. */
  private Response.Builder change(Request request, Consumer<Response> connection) {
    Request call = request.toBuilder().clearId().clearUnsure().clearTimeoutMs().build();
    Fault due = fault != null && !call.equals(doomed) && writesUntilFault-- == 0 ? fault : null;
    if (due != null) {
      fault = null;
    }
    if (call.equals(doomed) || due == Fault.REFUSED) {
      doomed = null;
      throw Shelves.refusal(ErrorCode.RULES_UNMET, "the test refuses this call");
    }
    if (due == null) {
      return answer(request, connection);
    }
    if (due == Fault.UNKNOWN_AND_SAVED) {
      answer(request, connection);
    }
    doomed = call;
    throw Shelves.refusal(ErrorCode.UNKNOWN, "the test has lost this answer");
  }

  private Response.Builder answer(Request request, Consumer<Response> connection) {
    Response.Builder answer = Response.newBuilder().setDone(Empty.getDefaultInstance());
    switch (request.getCallCase()) {
      case OPEN_SESSION ->
          answer.setLease(leases.open(request.getOpenSession().getLabel(), connection));
      case RENEW -> answer.setLease(leases.renew(request.getRenew().getSession()));
      case CLOSE_SESSION -> leases.end(request.getCloseSession().getSession());
      case ROUTES -> answer.setRoutes(Routes.newBuilder().addAllHosts(hosts));
      case MINT -> answer.setGrant(claims.mint(request.getMint(), connection));
      case PREFETCH ->
          shelves.find(
              Requests.name(request.getPrefetch().getClassName(), request.getPrefetch().getId()));
      case WRITE ->
          answer.setWritten(
              shelves.write(List.of(Part.newBuilder().setWrite(request.getWrite()).build())));
      case TRANSACT -> answer.setWritten(shelves.write(request.getTransact().getPartsList()));
      case READ -> answer.setContents(shelves.owned(request.getRead()).contents());
      case INBOX -> answer.setInbox(shelves.owned(request.getInbox()).inbox());
      case RELEASE -> shelves.granted(request.getRelease()).owned = false;
      case DELETE -> shelves.delete(request.getDelete());
      case POST -> answer.setPosted(shelves.post(request.getPost()));
      case LOOK -> answer.setContents(shelves.look(request.getLook()));
      case UPDATE -> answer.setUpdated(shelves.update(request.getUpdate()));
      default ->
          answer.setOrigin(Origin.newBuilder().setGroup(Leases.GROUP).setCluster(Leases.CLUSTER));
    }
    return answer;
  }

  private void listen() {
    try {
      var listener = new ServerSocket(0, 50, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
      sockets.add(listener);
      hosts.add("127.0.0.1:" + listener.getLocalPort());
      daemon(() -> accept(listener)).start();
    } catch (IOException failure) {
      close();
      throw new UncheckedIOException(failure);
    }
  }

  private void accept(ServerSocket listener) {
    try {
      while (true) {
        Socket socket = listener.accept();
        sockets.add(socket);
        daemon(() -> serve(socket)).start();
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      Consumer<Response> connection = response -> send(socket, response);
      in.readInt();
      while (true) {
        Request request = Request.parseFrom(in.readNBytes(in.readInt()));
        thread.execute(() -> handle(request, connection));
      }
    } catch (IOException | RejectedExecutionException closed) {
      sockets.remove(socket);
    }
  }

  private static void send(Socket socket, Response response) {
    byte[] body = response.toByteArray();
    try {
      socket
          .getOutputStream()
          .write(
              ByteBuffer.allocate(Integer.BYTES + body.length)
                  .putInt(body.length)
                  .put(body)
                  .array());
    } catch (IOException gone) {
      closeQuietly(socket);
    }
  }

  private <T> T ask(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, thread).join();
  }

  private static void closeQuietly(Closeable socket) {
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // That is all that was wanted.
    }
  }

  private static Thread daemon(Runnable task) {
    var daemon = new Thread(task, "in-process-tenure");
    daemon.setDaemon(true);
    return daemon;
  }
}
