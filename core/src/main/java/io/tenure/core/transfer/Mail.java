package io.tenure.core.transfer;

import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Booking;
import io.tenure.core.wire.Outbound;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Outgoing;
import java.time.Duration;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rules for letters. The receiver books room under a ticket, the sender notes that ticket, and
 * the letter then takes the booking's place. A late copy finds no booking, so nobody need remember
 * what was delivered.
 */
record Mail(Ports ports) {
  private static final long DEFAULT_RETURN_MS = Duration.ofDays(1).toMillis();

  /** More than a letter's ids and times take in an envelope. */
  private static final int OVERHEAD_BYTES = 48;

  /** Never zero, which stands for none. */
  long newId() {
    return ports.random().nextLong(1, Long.MAX_VALUE);
  }

  /** The letters are in the inbox, once each. */
  static void requireConsumable(Draft draft, List<Long> ids) {
    var missing = new HashSet<>(ids);
    boolean distinct = missing.size() == ids.size();
    draft.envelope.getInboxList().forEach(letter -> missing.remove(letter.getId()));
    if (!distinct || !missing.isEmpty()) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "a letter to consume is not in the inbox, or is named twice; read the inbox again");
    }
  }

  static void consume(Draft draft, List<Long> ids) {
    if (!ids.isEmpty()) {
      var gone = new HashSet<>(ids);
      List<Letter> left =
          draft.envelope.getInboxList().stream().filter(l -> !gone.contains(l.getId())).toList();
      draft.envelope.clearInbox().addAllInbox(left);
    }
  }

  /** A returned letter keeps its room in the outbox, so that a return cannot fail. */
  void send(Draft draft, List<Outgoing> letters) {
    if (letters.isEmpty()) {
      return;
    }
    long now = ports.scheduler().wallMillis();
    for (Outgoing letter : letters) {
      long waitMs = letter.getReturnAfterMs() == 0 ? DEFAULT_RETURN_MS : letter.getReturnAfterMs();
      draft.envelope.addOutbox(
          Outbound.newBuilder()
              .setId(newId())
              .setTo(letter.getTo())
              .setBody(letter.getBody())
              .setReturnAtMs(now + waitMs));
    }
    IntSummaryStatistics used =
        IntStream.concat(
                draft.envelope.getOutboxList().stream()
                    .mapToInt(letter -> weight(letter.getTo(), letter.getBody().size())),
                inboxWeights(draft, true))
            .summaryStatistics();
    if (used.getCount() > Limits.OUTBOX_LETTERS || used.getSum() > Limits.OUTBOX_BYTES) {
      throw new Refusal(
          ErrorCode.FULL,
          ("an outbox has room for %d letters or %d KiB; wait until some are delivered, and consume"
                  + " those that have returned")
              .formatted(Limits.OUTBOX_LETTERS, Limits.OUTBOX_BYTES >> 10));
    }
  }

  /** At the receiver. Gives the ticket. */
  long book(Draft draft, Booking wanted) {
    for (Booking booking : draft.envelope.getBookingsList()) {
      if (booking.getLetter() == wanted.getLetter() && booking.getFrom().equals(wanted.getFrom())) {
        return booking.getTicket();
      }
    }
    requireRoom(draft, weight(wanted.getFrom(), wanted.getBodyBytes()));
    long ticket = newId();
    draft.envelope.addBookings(wanted.toBuilder().setTicket(ticket));
    return ticket;
  }

  /** At the sender, unless the letter has since got a ticket, or returned. */
  static void noteTicket(Draft draft, Outbound letter, long ticket) {
    int at = draft.envelope.getOutboxList().indexOf(letter);
    if (at >= 0) {
      draft.envelope.setOutbox(at, letter.toBuilder().setTicket(ticket));
    }
  }

  /** At the receiver. A repeat tells the owner again, as the first notice may have been lost. */
  static void deliver(Draft draft, Letter letter) {
    if (dropBooking(draft, letter.getId())) {
      draft.envelope.addInbox(letter);
    }
    draft.noteMail();
  }

  /** At the sender. False if the outbox no longer has the letter as it was. */
  static boolean forget(Draft draft, Outbound letter) {
    int at = draft.envelope.getOutboxList().indexOf(letter);
    if (at >= 0) {
      draft.envelope.removeOutbox(at);
    }
    return at >= 0;
  }

  /** At the sender, for a letter with no ticket. */
  static void giveBack(Draft draft, Outbound letter, ErrorCode why) {
    if (forget(draft, letter)) {
      draft.envelope.addInbox(
          Letter.newBuilder()
              .setId(letter.getId())
              .setFrom(letter.getTo())
              .setBody(letter.getBody())
              .setReturned(why));
      draft.noteMail();
    }
  }

  /** At the sender. Once it is false it stays so. */
  static boolean mayUse(Draft draft, Booking booking) {
    return draft.envelope.getOutboxList().stream()
        .filter(letter -> letter.getId() == booking.getLetter())
        .anyMatch(letter -> letter.getTicket() == 0 || letter.getTicket() == booking.getTicket());
  }

  static boolean dropBooking(Draft draft, long ticket) {
    for (int at = 0; at < draft.envelope.getBookingsCount(); at++) {
      if (draft.envelope.getBookings(at).getTicket() == ticket) {
        draft.envelope.removeBookings(at);
        return true;
      }
    }
    return false;
  }

  static int weight(ObjectRef other, int bodyBytes) {
    return OVERHEAD_BYTES + other.getSerializedSize() + bodyBytes;
  }

  /** For a new letter or post. An object that is lost has no room for any. */
  static void requireRoom(Draft draft, int weight) {
    Tickets.requireNotLost(draft);
    IntSummaryStatistics used =
        IntStream.concat(
                draft.envelope.getBookingsList().stream()
                    .mapToInt(booking -> weight(booking.getFrom(), booking.getBodyBytes())),
                inboxWeights(draft, false))
            .summaryStatistics();
    if (used.getCount() >= Limits.INBOX_LETTERS || used.getSum() + weight > Limits.INBOX_BYTES) {
      throw new Refusal(
          ErrorCode.FULL,
          "an inbox has room for %d letters or %d KiB; try again once its owner has consumed some"
              .formatted(Limits.INBOX_LETTERS, Limits.INBOX_BYTES >> 10));
    }
  }

  private static IntStream inboxWeights(Draft draft, boolean returned) {
    return draft.envelope.getInboxList().stream()
        .filter(letter -> letter.hasReturned() == returned)
        .mapToInt(letter -> weight(letter.getFrom(), letter.getBody().size()));
  }
}
