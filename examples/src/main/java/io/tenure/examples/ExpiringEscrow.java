package io.tenure.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.Live;
import io.tenure.client.Owned;
import io.tenure.client.Save;
import io.tenure.client.Tenure;
import io.tenure.protocol.wire.Letter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * Keeps an item of {@link Barter}'s until it is handed over, or returns it once its time is up. The
 * escrow's state is only the depositor's name. The item is a letter in its inbox, which leaves in
 * the write that consumes it, so any step may be repeated by anyone.
 */
public final class ExpiringEscrow {
  public static final String ESCROWS = "parcel";

  private ExpiringEscrow() {}

  /** Gives the escrow's id. One that is left empty by a failure expires like any other. */
  public static String deposit(
      Tenure tenure, String player, Live<Bag> bag, String item, Instant expires) {
    try (Owned escrow = tenure.mint(ESCROWS, player.getBytes(UTF_8), expires)) {
      bag.send(ESCROWS, escrow.id(), Fields.write(List.of(item)), held -> held.without(item));
      return escrow.id();
    }
  }

  /** False if the item has left, or has yet to arrive. It is {@code NOT_FOUND} once expired. */
  public static boolean handOver(Tenure tenure, String id, String player) {
    try (Owned escrow = tenure.activate(ESCROWS, id, Claim.WAIT)) {
      return passOn(escrow, escrow.inbox(), player);
    }
  }

  /**
   * Call it in a loop, on some server of each cluster. After any failure the escrow is still due,
   * and comes again.
   *
   * @return false if none expired within the wait
   */
  public static boolean refundOne(Tenure tenure, Duration wait) {
    Optional<Owned> due = tenure.claimDue(ESCROWS, wait);
    due.ifPresent(ExpiringEscrow::refund);
    return due.isPresent();
  }

  private static void refund(Owned escrow) {
    try (escrow) {
      String depositor = new String(escrow.state(), UTF_8);
      List<Letter> items = escrow.inbox();
      if (items.stream().anyMatch(i -> i.hasReturned() && i.getFrom().getId().equals(depositor))) {
        // The depositor is gone, or has no room. The item stays for your support staff.
        escrow.saving(escrow.state()).notDue().write();
      } else {
        passOn(escrow, items, depositor);
        // This waits until the letter has arrived, and is refused if one has come meanwhile.
        escrow.delete();
      }
    }
  }

  private static boolean passOn(Owned escrow, List<Letter> items, String player) {
    if (items.isEmpty()) {
      return false;
    }
    Save save = escrow.saving(escrow.state());
    items.forEach(i -> save.consume(i).send(Barter.INVENTORIES, player, i.getBody().toByteArray()));
    save.write();
    return true;
  }
}
