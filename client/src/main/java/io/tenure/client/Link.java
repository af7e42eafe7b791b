package io.tenure.client;

import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Repeats;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One host: pairs requests with responses, and when it falls silent dials again, and then gives it
 * up. A call may rightly take a minute, so silence is judged by pings. It is counted in ticks
 * rather than by the clock, so that a pause of this process is not blamed on the host.
 */
final class Link implements Connection.Listener {
  private static final long TICK_NANOS = 250_000_000L;
  private static final int SILENT_TICKS = 4;
  private static final int UPLOAD_BYTES_PER_TICK = 256 << 10;
  private static final int MAX_DOUBLINGS = 3;

  private static final long PING_TIMEOUT_NANOS = 30_000_000_000L;

  /** For how long a host that was slow, and not dead, is given longer. */
  static final long SLOW_MEMORY_NANOS = 15_000_000_000L;

  /** For how long a second connection is kept after its last use. */
  private static final long BYPASS_KEPT_NANOS = 30_000_000_000L;

  /** Takes an answer, and may still want it after being told that none came in time. */
  interface Patient extends Consumer<Response> {
    boolean listening();

    /** Never a failure, which would say nothing of the repeats that have been sent since. */
    void succeededLate(Response answer);
  }

  /** Takes the answer to a call that was sent to a shard's primary. */
  interface Routed extends Patient {
    /** Whether the shard has another primary by now. */
    boolean overtaken();
  }

  /**
   * {@code waitNanos} is how long the request lets the host wait for an owner. A bulky call carries
   * a state, or its answer may.
   */
  private record Attempt(
      long sentAt,
      long expiry,
      long waitNanos,
      int bytes,
      boolean bulky,
      Request.CallCase call,
      long writtenVersion,
      @Nullable Request renewal,
      Consumer<Response> answer) {

    /** Success is never assumed: an answer must be of the call's own kind. */
    boolean isAnsweredBy(Response response) {
      return response.hasFailure()
          || switch (call) {
            case ACTIVATE, MINT -> response.hasGrant();
            case WRITE ->
                response.hasWritten() && response.getWritten().getVersion() == writtenVersion;
            case READ, LOOK -> response.hasContents();
            case TRANSACT -> response.hasWritten();
            case INBOX -> response.hasInbox();
            case UPDATE -> response.hasUpdated();
            case DUE -> response.hasDue();
            case POST -> response.hasPosted();
            case OPEN_SESSION, RENEW -> response.hasLease();
            case ROUTES -> response.hasRoutes();
            default -> response.hasDone();
          };
    }
  }

  private final ClientPorts ports;
  private final Home home;
  private final Probes probes;
  private final String address;
  private final Consumer<Response> notices;
  private final Runnable onQuiet;
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

  /** Attempts that ran out of time on this connection. Their repeats may be no quicker. */
  private final Map<Long, Attempt> overdue = new HashMap<>();

  private final Uploads uploads;
  private final Redial redial;
  private @Nullable VettedConnection connection;

  /** On this connection, counting those that have been given up. */
  private int bulkyUnanswered;

  private @Nullable Link bypass;
  private long lastId;
  private boolean ticking;
  private boolean watching;
  private int silentTicks;
  private int strikes;
  private int slowTicks;
  private long slowUntil;

  /** It has been given up twice in a row, which is an outage, and says nothing of its speed. */
  private boolean out;

  private long slowAnswerNanos;
  private long slowAnswerAt;
  private long nextProbe;
  private long heardAt;

  Link(
      ClientPorts ports,
      Home home,
      Probes probes,
      String address,
      Consumer<Response> notices,
      Runnable onQuiet) {
    this.home = home;
    this.probes = probes;
    this.ports = ports;
    this.address = address;
    this.notices = notices;
    this.onQuiet = onQuiet;
    uploads = new Uploads(ports, this);
    redial = new Redial(ports, home, probes, address, this::takeOver, this::receivedIfRenewal);
    heardAt = ports.nowNanos() - PING_TIMEOUT_NANOS;
  }

  /** False from a failure until the host answers a ping, which asking now and then sends. */
  boolean healthy() {
    if (strikes > 0 && attempts.isEmpty() && ports.nowNanos() - nextProbe >= 0) {
      ping();
    }
    return strikes == 0;
  }

  boolean heardSince(long nanos) {
    return heardAt - nanos >= 0;
  }

  long heardAt() {
    return heardAt;
  }

  /**
   * How long to wait for a call on an object before repeating it. A slow host must serve each
   * repeat too, ahead of the object's next call.
   */
  long attemptNanos() {
    boolean slow = ports.nowNanos() - slowAnswerAt < SLOW_MEMORY_NANOS;
    return Math.max(Call.ATTEMPT_TIMEOUT_NANOS, slow ? 2 * slowAnswerNanos : 0);
  }

  boolean idle() {
    return attempts.isEmpty() && uploads.isEmpty() && (bypass == null || bypass.idle());
  }

  /**
   * The answer comes exactly once; it is {@code UNKNOWN} if the host gives none in time, and a
   * {@link Patient} then hears of a later success too. A host that shows itself alive is allowed an
   * activation's wait on top of the timeout.
   */
  void send(Request.Builder call, long timeoutNanos, Consumer<Response> answer) {
    if (Requests.stateBytes(call) == 0) {
      transmit(call, timeoutNanos, answer);
    } else {
      uploads.add(call, timeoutNanos, answer);
    }
  }

  /**
   * For the session's own calls. They take a second connection while megabytes may be ahead of them
   * on this one, either way.
   */
  void sendAhead(Request.Builder call, long timeoutNanos, Consumer<Response> answer) {
    if (bulkyUnanswered == 0) {
      send(call, timeoutNanos, answer);
      return;
    }
    if (bypass == null) {
      bypass = new Link(ports, home, probes, address, notices, onQuiet);
      ports.after(BYPASS_KEPT_NANOS, this::dropBypassIfUnused);
    }
    Link second = bypass;
    if (second.connection != null && second.connection.isAdmitted()) {
      second.send(call, timeoutNanos, answer);
      return;
    }
    // Many faults stop new connections and spare old ones, so it waits only briefly for this one.
    var sent = new AtomicBoolean();
    Consumer<Link> sendOnce =
        way -> {
          if (!sent.getAndSet(true)) {
            way.send(call, timeoutNanos, answer);
          }
        };
    ports.after(TICK_NANOS, () -> sendOnce.accept(this));
    second.ping(pong -> sendOnce.accept(pong.hasFailure() ? this : second));
  }

  private void dropBypassIfUnused() {
    Link second = Objects.requireNonNull(bypass);
    if (second.idle() && !second.heardSince(ports.nowNanos() - BYPASS_KEPT_NANOS)) {
      bypass = null;
      second.close("it is not needed");
    } else {
      ports.after(BYPASS_KEPT_NANOS, this::dropBypassIfUnused);
    }
  }

  Response tooMuchWaits() {
    return Failures.response(ErrorCode.OVERLOADED, "too much waits to go to " + address);
  }

  void transmit(Request.Builder call, long timeoutNanos, Consumer<Response> answer) {
    if (connection == null) {
      connection = new VettedConnection(ports, home, address, this);
    }
    long now = ports.nowNanos();
    long leftMs = Math.max(1, TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    Request request = call.setId(++lastId).setTimeoutMs((int) leftMs).build();
    if (request.getSerializedSize() > Limits.FRAME_BYTES) {
      // The host would hang up, on every other call too.
      String limits =
          "a call's states and letters have at most 4 MiB together, and an id has at most 256 bytes";
      answer.accept(Failures.response(ErrorCode.TOO_LARGE, limits));
      return;
    }
    if (!connection.send(request)) {
      answer.accept(tooMuchWaits());
      return;
    }
    int bytes = Requests.stateBytes(request);
    probes.sent(bytes);
    long waitNanos =
        TimeUnit.MILLISECONDS.toNanos(
            request.getActivate().getWaitMs() + Requests.waitMs(request.getDue()));
    boolean bulky = bytes > 0 || !hasSmallAnswer(request);
    attempts.put(
        request.getId(),
        new Attempt(
            now,
            now + timeoutNanos,
            waitNanos,
            bytes,
            bulky,
            request.getCallCase(),
            request.getWrite().getVersion(),
            request.hasRenew() ? request : null,
            answer));
    bulkyUnanswered += bulky ? 1 : 0;

    keepTicking();
  }

  private static boolean hasSmallAnswer(Request request) {
    return switch (request.getCallCase()) {
      case CALL_NOT_SET, OPEN_SESSION, RENEW, CLOSE_SESSION, ROUTES -> true;
      case MINT, RESERVE, PREFETCH, WRITE, RELEASE, DELETE, DUE -> true;
      default -> false;
    };
  }

  /** Hangs up if no call is lost by that, and the next connection would go to another address. */
  void tryNextAddress() {
    if (connection != null && connection.isOneOfSeveral() && idle()) {
      close("its name has other addresses");
    }
  }

  /** Closes an idle link, and holds that against nobody. */
  void rest() {
    int before = strikes;
    close("it is not needed");
    strikes = before;
  }

  void close(String reason) {
    redial.cancel();
    redial.stopListening();
    hangUp(reason);
  }

  private void hangUp(String reason) {
    if (connection != null) {
      connection.closed(reason, true);
    }
    if (bypass != null) {
      bypass.close(reason);
    }
  }

  @Override
  public void received(Response response) {
    if (response.getId() == 0 && response.hasFailure()) {
      // The host is turning the whole connection away, and this is all that it will say.
      home.turnedAway(response.getFailure());
      close(response.getFailure().getMessage());
      return;
    }
    Attempt attempt = attempts.get(response.getId());
    Attempt asked = attempt != null ? attempt : overdue.get(response.getId());
    if (asked != null && !asked.isAnsweredBy(response)) {
      close("its answer does not fit the request");
      return;
    }
    receiving();
    probes.received(response);
    strikes = 0;
    out = false;
    heardAt = ports.nowNanos();
    if (response.getId() == 0) {
      notices.accept(response);
      return;
    }
    attempts.remove(response.getId());
    if (attempt == null || attempt.bulky()) {
      bulkyUnanswered = Math.max(0, bulkyUnanswered - 1);
    }
    if (asked != null && asked.call() != Request.CallCase.CALL_NOT_SET) {
      redial.served();
    }
    if (attempt != null) {
      noteIfSlow(attempt, response);
      attempt.answer().accept(response);
    } else {
      receivedLate(response);
    }
  }

  private void receivedLate(Response response) {
    Attempt attempt = overdue.remove(response.getId());
    if (attempt != null) {
      noteIfSlow(attempt, response);
      if (!response.hasFailure() && isListening(attempt.answer())) {
        ((Patient) attempt.answer()).succeededLate(response);
      }
    }
  }

  private void noteIfSlow(Attempt attempt, Response response) {
    long tookNanos = heardAt - attempt.sentAt();
    if (2 * tookNanos > Call.ATTEMPT_TIMEOUT_NANOS
        && attempt.answer() instanceof Routed
        && attempt.waitNanos() == 0
        && !(response.hasFailure() && Repeats.passing(response.getFailure()))) {
      slowAnswerNanos = tookNanos;
      slowAnswerAt = heardAt;
    }
  }

  static boolean isListening(Consumer<Response> answer) {
    return answer instanceof Patient call && call.listening();
  }

  @Override
  public void receiving() {
    redial.heard();
    noteSilence();
  }

  /** Giving up a busy host makes it redo every open call, and shake hands again. */
  private void noteSilence() {
    if (out) {
      slowTicks = 0;
    } else if (silentTicks >= SILENT_TICKS - 1) {
      slowTicks = Math.max(silentTicks, slowTicks());
      slowUntil = ports.nowNanos() + SLOW_MEMORY_NANOS;
    }
    silentTicks = 0;
  }

  private int slowTicks() {
    return slowUntil - ports.nowNanos() > 0 ? slowTicks : 0;
  }

  @Override
  public void closed(String reason, boolean reached) {
    strikes = Math.min(strikes + 1, MAX_DOUBLINGS);
    nextProbe = ports.nowNanos() + (TICK_NANOS << strikes);
    goOnWith(null, reason, reached);
  }

  /**
   * The silence was the connection's, so it is not held against the host. A renewal has no time to
   * lose, so it is sent on the new connection too, and either answer counts.
   */
  private void takeOver(VettedConnection fresh) {
    VettedConnection silent = connection;
    boolean reached = silent != null && silent.isAdmitted();
    if (silent != null && reached) {
      redial.listenTo(
          silent,
          attempts.values().stream()
              .anyMatch(each -> each.call() != Request.CallCase.CALL_NOT_SET));
    } else if (silent != null) {
      silent.close();
    }
    fresh.handTo(this);
    strikes = 0;
    out = false;
    heardAt = ports.nowNanos();
    var renewals = new LinkedHashMap<>(attempts);
    renewals.values().removeIf(each -> each.renewal() == null || !fresh.send(each.renewal()));
    attempts.keySet().removeAll(renewals.keySet());
    goOnWith(fresh, "its connection fell silent", reached);
    attempts.putAll(renewals);
    keepTicking();
  }

  private void receivedIfRenewal(Response late) {
    if (attempts.containsKey(late.getId())) {
      received(late);
    }
  }

  private void goOnWith(@Nullable VettedConnection next, String reason, boolean reached) {
    connection = next;
    watching = false;
    bulkyUnanswered = 0;
    silentTicks = 0;
    var orphans = new ArrayList<>(attempts.values());
    attempts.clear();
    overdue.clear();
    failUnsent(uploads.remove(all -> true), reason);
    fail(orphans, reached ? ErrorCode.UNKNOWN : ErrorCode.UNAVAILABLE, reason);
  }

  /** Asks for the routes, now and whenever they change while this connection lasts. */
  void watchRoutes() {
    watching = true;
    send(
        Request.newBuilder()
            .setRoutes(Empty.getDefaultInstance())
            .setWatchRoutes(true)
            .setRouteChanges(true),
        PING_TIMEOUT_NANOS,
        notices);
  }

  boolean watching() {
    return watching;
  }

  /** Stops waiting for the calls whose shard has moved on. Those sent end as {@code UNKNOWN}. */
  void dropOvertaken() {
    if (!idle()) {
      drop(Link::isOvertaken, "the shard has a new primary");
    }
  }

  private void drop(Predicate<Consumer<Response>> which, String reason) {
    var sent = new ArrayList<Attempt>();
    attempts.values().removeIf(each -> which.test(each.answer()) && sent.add(each));
    failUnsent(uploads.remove(which), reason);
    fail(sent, ErrorCode.UNKNOWN, reason);
  }

  static boolean isOvertaken(Consumer<Response> answer) {
    return answer instanceof Routed call && call.overtaken();
  }

  /** A request with no call. */
  void ping() {
    ping(any -> {});
  }

  void ping(Consumer<Response> answer) {
    send(strikes == 0 ? Request.newBuilder() : probes.ping(), PING_TIMEOUT_NANOS, answer);
  }

  private void keepTicking() {
    if (!ticking && !attempts.isEmpty()) {
      ticking = true;
      ports.after(TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    long now = ports.nowNanos();
    var expired = new ArrayList<Attempt>();
    int largestUpload = 0;
    overdue.values().removeIf(attempt -> !isListening(attempt.answer()));
    for (var open = attempts.entrySet().iterator(); open.hasNext(); ) {
      Map.Entry<Long, Attempt> entry = open.next();
      Attempt attempt = entry.getValue();
      largestUpload = Math.max(largestUpload, attempt.bytes());
      boolean mayBeWaiting = silentTicks < SILENT_TICKS - 1 || heardSince(attempt.sentAt());
      if (now - attempt.expiry() >= (mayBeWaiting ? attempt.waitNanos() : 0)) {
        overdue.put(entry.getKey(), attempt);
        open.remove();
        expired.add(attempt);
      }
    }
    if (!attempts.isEmpty() || !expired.isEmpty()) {
      silentTicks++;
      if (isDueADial(largestUpload)) {
        redial.dial(connection != null && connection.isAdmitted());
      }
      int patience =
          Math.min((SILENT_TICKS << strikes) + 2 * slowTicks(), SILENT_TICKS << MAX_DOUBLINGS);
      if (silentTicks > patience + largestUpload / UPLOAD_BYTES_PER_TICK) {
        giveUp();
      } else if (silentTicks == 2) {
        ping();
      } else if (silentTicks == 3 && strikes == 0) {
        onQuiet.run();
      }
    }
    keepTicking();
    fail(expired, ErrorCode.UNKNOWN, "no answer in time");
  }

  /** At every second tick. */
  private boolean isDueADial(int largestUpload) {
    if (connection == null || !connection.isConnected()) {
      return silentTicks % 2 == 0;
    }
    int late = silentTicks - SILENT_TICKS - largestUpload / UPLOAD_BYTES_PER_TICK;

    return connection.isAdmitted() && late >= 0 && late % 2 == 0;
  }

  /**
   * The host may only have stalled, and all others too. Hanging up on each in turn would let no
   * renewal through, so the connection is kept for one while the calls on objects move on.
   */
  private void giveUp() {
    if (strikes < MAX_DOUBLINGS - 1
        && attempts.values().stream().anyMatch(each -> each.call() == Request.CallCase.RENEW)) {
      strikes++;
      drop(Routed.class::isInstance, "it fell silent");
    } else {
      out = strikes > 0;
      noteSilence();
      hangUp("it fell silent");
    }
  }

  private void failUnsent(List<Uploads.Held> unsent, String reason) {
    for (Uploads.Held write : unsent) {
      write.answer().accept(Failures.response(ErrorCode.UNAVAILABLE, address + ": " + reason));
    }
  }

  private void fail(List<Attempt> failed, ErrorCode code, String reason) {
    if (!failed.isEmpty()) {
      Response failure = Failures.response(code, address + ": " + reason);
      failed.forEach(attempt -> attempt.answer().accept(failure));
    }
  }
}
