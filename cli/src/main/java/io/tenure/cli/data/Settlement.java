package io.tenure.cli.data;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Wrapped;
import io.tenure.core.wire.Booking;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finishes the transfers that saved objects were caught in, so that none waits for another, which
 * may be left out or loaded later. All are noted before any is settled. Deciders and senders keep
 * their tickets, since the steps that they repeat find nothing left to do.
 */
final class Settlement {
  private record Ticket(ObjectRef keeper, long number) {}

  record Settled(long version, Wrapped body) {}

  private final Set<String> classes;
  private final Set<Ticket> decided = ConcurrentHashMap.newKeySet();
  private final Map<Ticket, ByteString> letters = new ConcurrentHashMap<>();
  private final Map<ObjectRef, Ticket> sure = new ConcurrentHashMap<>();

  /** A transfer with an object of any other class is left to the hosts. */
  Settlement(Set<String> classes) {
    this.classes = classes;
  }

  void note(ObjectRef object, Envelope envelope) {
    if (envelope.hasDecided()) {
      decided.add(new Ticket(object, envelope.getDecided().getTicket()));
    }
    for (Outbound letter : envelope.getOutboxList()) {
      if (letter.getTicket() != 0) {
        letters.put(new Ticket(object, letter.getTicket()), letter.getBody());
      }
    }
    PreparedWrite part = envelope.getPrepared();
    if (part.getSure() && !part.getInDoubt()) {
      sure.put(object, ticketOf(part));
    }
  }

  /** Those whose part may have taken effect in others, and whose decision no line has. */
  List<ObjectRef> inDoubt() {
    return sure.entrySet().stream()
        .filter(each -> !decided.contains(each.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  Settled settle(long version, Wrapped saved) {
    Envelope.Builder envelope = saved.envelope().toBuilder().clearBookings();
    saved.envelope().getBookingsList().forEach(booking -> deliver(booking, envelope));
    if (envelope.hasDecided()) {
      envelope.setDecided(envelope.getDecided().toBuilder().setAllSure(true));
    }
    PreparedWrite part = envelope.getPrepared();
    if (!part.getInDoubt() && decided.contains(ticketOf(part))) {
      var inbox = new ArrayList<>(envelope.getInboxList());
      inbox.removeIf(letter -> part.getConsumeList().contains(letter.getId()));
      envelope.clearPrepared().clearInbox().addAllInbox(inbox);
      if (part.hasDueMs()) {
        envelope.setDueMs(part.getDueMs());
      }
      return new Settled(version + 1, new Wrapped(envelope.build(), part.getState()));
    }
    if (!part.getSure() && classes.contains(part.getDecider().getClassName())) {
      envelope.clearPrepared();
    }
    return new Settled(version, new Wrapped(envelope.build(), saved.state()));
  }

  /** A sender that has not noted the ticket books again. */
  private void deliver(Booking booking, Envelope.Builder receiver) {
    ByteString body = letters.get(new Ticket(booking.getFrom(), booking.getTicket()));
    if (body != null) {
      receiver.addInbox(
          Letter.newBuilder().setId(booking.getTicket()).setFrom(booking.getFrom()).setBody(body));
    } else if (!classes.contains(booking.getFrom().getClassName())) {
      receiver.addBookings(booking);
    }
  }

  private static Ticket ticketOf(PreparedWrite part) {
    return new Ticket(part.getDecider(), part.getTicket());
  }
}
