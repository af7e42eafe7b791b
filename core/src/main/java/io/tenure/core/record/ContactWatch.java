package io.tenure.core.record;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.AvoidContact;
import io.tenure.core.wire.ContactProbe;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.Empty;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Keeps requests away from another cluster's sick or silent contact. Word of it would come with the
 * next list of contacts, but that takes seconds, as does a request's own timeout.
 */
final class ContactWatch {
  /** Besides the round trip: for a request to be overdue, and again for a probe to fail. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(150);

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final ConfigView configView;
  private final BooleanSupplier setAside;
  private final Consumer<Address> sickContacts;

  /** Whether each contact answered. All its overdue requests share a probe, and for a while. */
  private final Map<Address, Async<Boolean>> probes = new HashMap<>();

  /**
   * @param setAside whether this host has been judged sick
   */
  ContactWatch(
      Scheduler scheduler,
      Messenger messenger,
      ConfigView configView,
      BooleanSupplier setAside,
      Consumer<Address> sickContacts) {
    this.sickContacts = sickContacts;
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.configView = configView;
    this.setAside = setAside;
    messenger.serve(
        ContactProbe.class, Messenger.Scope.GROUP, (_, _) -> Async.of(Empty.getDefaultInstance()));
    messenger.on(AvoidContact.class, Messenger.Scope.GROUP, (from, _) -> avoid(from));
  }

  /** This host has answered a request, perhaps as the caller's contact. */
  void answered(Peer caller) {
    if (setAside.getAsBoolean()) {
      // After the answer, which by itself would show the contact to be good.
      scheduler.soon(() -> messenger.send(caller.address(), AvoidContact.getDefaultInstance()));
    }
  }

  /** Ends the call as {@code UNKNOWN} if its contact turns out silent, and there is another. */
  <T> void watch(Async<T> call, Seat seat, Address contact) {
    long patience = configView.reach().roundTripNanos(seat) + PATIENCE_NANOS;

    Watch.over(
        scheduler,
        call,
        patience,
        () ->
            isSilent(seat, contact, patience) && !contact.equals(configView.reach().contact(seat)));
  }

  private boolean isSilent(Seat seat, Address contact, long patienceNanos) {
    Async<Boolean> answers =
        probes.computeIfAbsent(contact, _ -> probe(seat, contact, patienceNanos));
    return answers.isDone() && !answers.now();
  }

  /** A shortcut's requests would be repeated at the usual contact, which may share its rack. */
  private Async<Boolean> probe(Seat seat, Address contact, long patienceNanos) {
    Address usual = configView.reach().contact(seat);
    Async<?> beside =
        usual == null || usual.equals(contact) ? Async.DONE : ask(seat, usual, patienceNanos);
    Async<Boolean> answers =
        ask(seat, contact, patienceNanos).then(answered -> beside.map(_ -> answered));
    answers.always(() -> scheduler.after(2 * patienceNanos, () -> probes.remove(contact)));
    return answers;
  }

  private Async<Boolean> ask(Seat seat, Address contact, long patienceNanos) {
    return messenger
        .call(contact, ContactProbe.getDefaultInstance(), Empty.class, patienceNanos)
        .handle(
            _ -> Async.of(true),
            _ -> configView.control().contacted(seat, contact, false).map(_ -> false));
  }

  private void avoid(Peer contact) {
    sickContacts.accept(contact.address());
    configView.group().configuration().getSeatsList().stream()
        .filter(seat -> seat.getCluster().equals(contact.cluster()))
        .findAny()
        .ifPresent(seat -> configView.control().contacted(seat, contact.address(), false));
  }
}
