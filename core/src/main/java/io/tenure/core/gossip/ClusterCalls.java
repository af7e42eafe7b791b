package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.tenure.core.Settings;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Calls to a cluster as a whole, this one included. A call goes in by one door, and by the next as
 * well if that fails or is slow, so the request must be safe to repeat.
 */
public final class ClusterCalls {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(1_500);

  /** Of a call's timeout, after which the next door is tried too. */
  private static final double SLOW_SHARE = 0.13;

  /** A distant cluster may be slow within too: from its door to its leader, and through Raft. */
  private static final int ROUND_TRIPS_PER_CALL = 8;

  private static final int TRIES = 3;
  private static final long LAST_CHANCE_NANOS = MILLISECONDS.toNanos(250);

  private final Ports ports;
  private final Messenger messenger;
  private final Controller controller;
  private final Cards cards;
  private final Contacts contacts;

  /** No answer is of use for longer than a standing lasts. */
  private final long longestNanos;

  private final Set<Runnable> unanswered = new LinkedHashSet<>();

  /** When each last left a question unanswered. The leader takes seconds more to call it dark. */
  private final Map<Long, Long> silentAtNanos = new HashMap<>();

  public ClusterCalls(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Controller controller,
      Cards cards,
      Contacts contacts) {
    this.ports = ports;
    this.messenger = messenger;
    this.controller = controller;
    this.cards = cards;
    this.contacts = contacts;
    longestNanos = Math.max(TIMEOUT_NANOS, settings.standing().toNanos());
    controller.onLeadership(
        () -> ports.scheduler().soon(() -> List.copyOf(unanswered).forEach(Runnable::run)));
  }

  public <R extends Message> Async<R> call(long cluster, Message request, Class<R> replyType) {
    return call(cluster, request, replyType, timeoutNanos(cluster));
  }

  public <R extends Message> Async<R> call(
      long cluster, Message request, Class<R> replyType, long timeoutNanos) {
    return send(cluster, request, replyType, timeoutNanos, timeoutNanos);
  }

  /** Takes an answer for as long as the lease in it could last, and tries other doors as usual. */
  public <R extends Message> Async<R> renew(long cluster, Message request, Class<R> replyType) {
    return send(cluster, request, replyType, timeoutNanos(cluster), longestNanos);
  }

  private <R extends Message> Async<R> send(
      long cluster, Message request, Class<R> replyType, long usualNanos, long timeoutNanos) {
    String refused = cluster == controller.clusterId() ? null : cards.whyRefused(cluster);
    if (refused != null) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, refused));
    }
    return call(
        cluster, usualNanos, door -> messenger.call(door, request, replyType, timeoutNanos));
  }

  /** For an operator, who should not wait long for a cluster that is known to be silent. */
  public <R extends Message> Async<R> ask(long cluster, Message request, Class<R> replyType) {
    return ask(cluster, request, replyType, timeoutNanos(cluster));
  }

  public <R extends Message> Async<R> ask(
      long cluster, Message request, Class<R> replyType, long timeoutNanos) {
    Scheduler clock = ports.scheduler();
    long began = clock.nowNanos();
    silentAtNanos.values().removeIf(then -> began - then > TRIES * TIMEOUT_NANOS);
    var answer = new Async<R>();
    if (contacts.seemsDark(cluster) || silentAtNanos.containsKey(cluster)) {
      clock.after(
          roundTripNanos(cluster) + LAST_CHANCE_NANOS,
          () -> answer.refuse(new Refusal(ErrorCode.UNKNOWN, "it does not answer")));
    }
    call(cluster, request, replyType, timeoutNanos)
        .whenDone(
            reply -> {
              silentAtNanos.remove(cluster);
              answer.complete(reply);
            },
            why -> {
              if (why.code() == ErrorCode.UNKNOWN && cluster != controller.clusterId()) {
                silentAtNanos.put(cluster, clock.nowNanos());
              }
              answer.refuse(why);
            });
    return answer;
  }

  private long timeoutNanos(long cluster) {
    long measured = MICROSECONDS.toNanos(cards.measured(controller.clusterId(), cluster).orElse(0));
    return Math.clamp(ROUND_TRIPS_PER_CALL * measured, TIMEOUT_NANOS, longestNanos);
  }

  private long roundTripNanos(long cluster) {
    return MICROSECONDS.toNanos(cards.roundTripMicros(controller.clusterId(), cluster));
  }

  /** Has this cluster's leader answer a kind of request, once it has made sure that it leads. */
  public <Q extends Message, R extends Message> void serveAtLeader(
      Class<Q> type, Class<R> replyType, ToLongFunction<Q> to, Function<Q, Async<R>> handler) {
    serveAtLeader(type, replyType, to, (_, request) -> request, handler);
  }

  /** The same. The leader may not see the sender, so {@code noteSender} can add that. */
  public <Q extends Message, R extends Message> void serveAtLeader(
      Class<Q> type,
      Class<R> replyType,
      ToLongFunction<Q> to,
      BiFunction<Peer, Q, Q> noteSender,
      Function<Q, Async<R>> handler) {
    messenger.serve(
        type,
        Messenger.Scope.GROUP,
        (from, sent) -> {
          Q request = noteSender.apply(from, sent);
          requireAddressedHere(to.applyAsLong(request));
          Supplier<Async<R>> attempt =
              () -> {
                if (controller.leading()) {
                  return controller.confirmLeadership().then(confirmed -> handler.apply(request));
                }
                Address leader = controller.leader();
                if (leader == null || from.cluster().equals(ports.self().cluster())) {
                  throw new Refusal(ErrorCode.UNAVAILABLE, "its controller has no leader");
                }
                return messenger.call(leader, request, replyType, longestNanos);
              };
          return atAnyLeader(attempt);
        });
  }

  /** A cluster whose leader falls silent answers as soon as it has another, and is not dark. */
  private <R> Async<R> atAnyLeader(Supplier<Async<R>> attempt) {
    var result = new Async<R>();
    Runnable again = () -> Async.attempt(attempt).whenDone(result::complete, _ -> {});
    unanswered.add(again);
    result.always(() -> unanswered.remove(again));
    Async.attempt(attempt).whenDone(result::complete, result::refuse);
    return result;
  }

  /** Refuses a request that was meant for whichever cluster had this address before. */
  public void requireAddressedHere(long to) {
    if (to == 0 || to != controller.clusterId()) {
      throw new Refusal(
          ErrorCode.FORBIDDEN, ports.self().address() + " now belongs to another cluster");
    }
  }

  <R> Async<R> call(long cluster, Function<Address, Async<R>> attempt) {
    return call(cluster, TIMEOUT_NANOS, attempt);
  }

  private <R> Async<R> call(long cluster, long timeoutNanos, Function<Address, Async<R>> attempt) {
    List<Address> doors =
        cluster == controller.clusterId() ? List.of(ownDoor()) : contacts.doors(cluster);
    if (doors.isEmpty()) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "none of its hosts is known"));
    }
    var call = new Call<>(cluster, doors, (long) (timeoutNanos * SLOW_SHARE), attempt);
    call.tryNext();
    return call.result;
  }

  private Address ownDoor() {
    Address leader = controller.leader();
    return leader == null ? ports.self().address() : leader;
  }

  private final class Call<R> {
    private final Async<R> result = new Async<>();
    private final long cluster;
    private final List<Address> doors;
    private final long slowNanos;
    private final Function<Address, Async<R>> attempt;
    private final List<Address> awaited = new ArrayList<>();
    private Scheduler.@Nullable Timer hedge;
    private int tried;
    private int failed;

    Call(long cluster, List<Address> doors, long slowNanos, Function<Address, Async<R>> attempt) {
      this.slowNanos = slowNanos;
      this.cluster = cluster;
      this.doors = doors;
      this.attempt = attempt;
    }

    void tryNext() {
      cancelHedge();
      if (result.isDone() || tried == TRIES) {
        return;
      }
      // This cluster's leader may have changed since the last try.
      Address door =
          cluster == controller.clusterId() ? ownDoor() : doors.get(tried % doors.size());
      tried++;
      awaited.add(door);
      hedge = ports.scheduler().after(roundTripNanos(cluster) + slowNanos, this::tryNext);
      attempt.apply(door).whenDone(reply -> answered(door, reply), why -> refused(door, why));
    }

    private void answered(Address door, R reply) {
      cancelHedge();
      // The next call should not wait for a door that was overtaken. Its own answer undoes this.
      if (!result.isDone()) {
        awaited.stream()
            .takeWhile(each -> !each.equals(door))
            .forEach(slow -> contacts.contacted(cluster, slow, false));
      }
      contacts.contacted(cluster, door, true);
      result.complete(reply);
    }

    private void refused(Address door, Refusal why) {
      awaited.remove(door);
      if (why.code() == ErrorCode.UNKNOWN || why.code() == ErrorCode.FORBIDDEN) {
        contacts.contacted(cluster, door, false);
      }
      if (++failed == TRIES) {
        result.refuse(why);
      } else if (tried < doors.size()) {
        tryNext();
      }
    }

    private void cancelHedge() {
      if (hedge != null) {
        hedge.cancel();
        hedge = null;
      }
    }
  }
}
