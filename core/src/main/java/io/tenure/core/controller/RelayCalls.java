package io.tenure.core.controller;

import com.google.protobuf.Message;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.work.Timings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One kind of call to this host's {@link RelayGroups relays}. If the first refuses or is late, the
 * next is asked too, and after the last the call goes without them. So a bad relay costs a moment,
 * and no answer.
 */
public final class RelayCalls<A extends Message> {
  /** A relay that is late so often in a row is passed over, for the time below. */
  private static final int MISSES = 3;

  private static final long PASSED_OVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Misses(int count, long lastNanos) {}

  private final Ports ports;
  private final Messenger messenger;
  private final VoterContacts contacts;
  private final Class<A> answerType;
  private final Patience patience;
  private final LongSupplier extraPatienceNanos;
  private final Map<Address, Misses> misses = new HashMap<>();

  /**
   * @param leastPatienceNanos covers the time for which a relay gathers calls
   * @param extraPatienceNanos for calls that a busy leader, and not the relay, may be holding up
   */
  public RelayCalls(
      Ports ports,
      Messenger messenger,
      VoterContacts contacts,
      Class<A> answerType,
      long leastPatienceNanos,
      LongSupplier extraPatienceNanos) {
    this.extraPatienceNanos = extraPatienceNanos;
    this.ports = ports;
    this.messenger = messenger;
    this.contacts = contacts;
    this.answerType = answerType;
    patience = new Patience(leastPatienceNanos);
    // What looked like a relay's silence may have been the last leader's.
    contacts.onLeadership(misses::clear);
  }

  /** Those that are worth asking. */
  public List<Address> relays() {
    List<Address> own =
        contacts.graceNanos() == 0 || RelayGroups.areNeeded(contacts)
            ? contacts.relays()
            : List.of();
    if (misses.isEmpty()) {
      return own;
    }
    misses.values().removeIf(each -> now() - each.lastNanos() >= PASSED_OVER_NANOS);
    List<Address> prompt = own.stream().filter(relay -> missesOf(relay) < MISSES).toList();
    // If all are late the voters are, and a large cluster's must not be asked by every host.
    return prompt.isEmpty() && RelayGroups.areNeeded(contacts) ? own : prompt;
  }

  /** The first answer that any of the relays gives, or else what comes of going without them. */
  public Async<A> call(List<Address> relays, Message question, Supplier<Async<A>> without) {
    if (relays.isEmpty()) {
      return without.get();
    }
    Address relay = relays.getFirst();
    var result = new Async<A>();
    var inTime = new Async<Boolean>();
    long began = now();
    long patienceNanos = patience.nanos() + extraPatienceNanos.getAsLong();
    Scheduler.Timer timer = ports.scheduler().after(patienceNanos, () -> inTime.complete(false));
    inTime.always(
        () -> {
          timer.cancel();
          if (inTime.now()) {
            misses.remove(relay);
          } else if (!result.isDone()) {
            ports.probe().count("relay_missed");
            misses.put(relay, new Misses(missesOf(relay) + 1, now()));
            call(relays.subList(1, relays.size()), question, without).forwardTo(result);
          }
        });
    messenger
        .call(relay, question, answerType, Timings.RENEWAL_FORWARD_NANOS)
        .whenDone(
            answer -> {
              patience.answeredIn(now() - began);
              inTime.complete(true);
              result.complete(answer);
            },
            _ -> inTime.complete(false));
    return result;
  }

  private int missesOf(Address relay) {
    Misses known = misses.get(relay);
    return known == null ? 0 : known.count();
  }

  private long now() {
    return ports.scheduler().nowNanos();
  }
}
