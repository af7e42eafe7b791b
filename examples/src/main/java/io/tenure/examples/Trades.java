package io.tenure.examples;

import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.lang.System.Logger.Level;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Swaps an item for an item between two players, on any two game servers, without ever duplicating
 * or losing one. Each player first sets an item aside; one write to an escrow then decides the
 * trade; each player then {@linkplain #settle settles} by what the escrow says.
 *
 * <p>After any exception, and at every login, settle. That is all the recovery there is. Any thread
 * may make any of these calls.
 */
public final class Trades {
  public static final String ESCROWS = "escrow";

  private final Tenure tenure;

  public Trades(Tenure tenure) {
    this.tenure = tenure;
  }

  /** Sets the item aside and returns the escrow's id, for the buyer's server to accept. */
  public String offer(Player seller, String item, String buyer, String askedItem) {
    if (!seller.items().contains(item) || buyer.equals(seller.id())) {
      throw new IllegalArgumentException(seller.id() + " cannot offer " + item + " to " + buyer);
    }
    try (Owned escrow = tenure.mint(ESCROWS)) {
      try {
        seller.save(inventory -> inventory.pledge(escrow.id(), item));
      } catch (TenureException | Inventory.CannotPledge failure) {
        // No inventory may name this escrow, and then no settlement would remove it.
        var unused = escrow.deleteAsync();
        throw failure;
      }
      // Not before the pledge: ids can be guessed, and terms alone could be accepted.
      escrow.writeAndRelease(Escrow.offer(seller.id(), item, buyer, askedItem).bytes());
      return escrow.id();
    }
  }

  /** Call it as the offer is shown to the buyer. The escrow comes over while they think. */
  public void expect(String escrowId) {
    var unused = tenure.prefetchAsync(ESCROWS, escrowId);
  }

  /** False if the offer is gone, is not for this player, or asks for an item that they lack. */
  public boolean accept(Player buyer, String escrowId) {
    try (Owned escrow = find(escrowId)) {
      Escrow terms = escrow == null ? null : Escrow.of(escrow.state()).orElse(null);
      if (escrow == null || terms == null || terms.agreed() || !terms.buyer().equals(buyer.id())) {
        return false;
      }
      buyer.save(
          inventory -> {
            // Asked within the step: a pledge to a trade that is already settled would collect
            // again.
            requireOwned(escrow);
            return inventory.pledge(escrowId, terms.asked());
          });
      // The trade happens if, and only if, this write is saved.
      escrow.writeAndRelease(terms.agree().bytes());
      return true;
    } catch (Inventory.CannotPledge lacking) {
      return false;
    }
  }

  /** Completes the player's agreed trades, and calls off the rest. Safe to repeat. */
  public void settle(Player player) {
    for (String escrowId : player.inventory().pledges().keySet()) {
      try (Owned escrow = find(escrowId)) {
        if (escrow != null) {
          conclude(player, escrow);
        }
      } catch (TenureException failure) {
        if (failure.code() != ErrorCode.LOST) {
          throw failure;
        }
        // Nothing says whether it was agreed, so returning the item could duplicate it.
        System.getLogger(Trades.class.getName())
            .log(
                Level.WARNING,
                "escrow " + escrowId + " is lost; " + player.id() + "'s pledge waits for support");
        continue;
      }
      // An agreed escrow lasts until both have collected, so an item still pledged was not traded.
      player.save(inventory -> inventory.without(escrowId));
    }
  }

  private static void conclude(Player player, Owned escrow) {
    Optional<Escrow> agreed = Escrow.of(escrow.state()).filter(Escrow::agreed);
    if (agreed.isEmpty()) {
      // Deleted before the item returns, so that nobody can agree afterwards.
      escrow.delete();
      return;
    }
    Escrow terms = agreed.get();
    // Saved even if the copy has the item already: an earlier attempt's write may have failed.
    player.save(inventory -> inventory.collect(escrow.id(), terms.itemFor(player.id())));
    if (terms.collectedByTheOther(player.id())) {
      escrow.delete();
    } else {
      escrow.writeAndRelease(terms.collectedBy(player.id()).bytes());
    }
  }

  private static void requireOwned(Owned escrow) {
    if (!escrow.isOwned()) {
      throw new TenureException(
          Failure.newBuilder()
              .setCode(ErrorCode.STALE_EPOCH)
              .setMessage(escrow + " was lost")
              .build());
    }
  }

  /** Null only if the escrow is certainly deleted: an unreachable one is an exception. */
  private @Nullable Owned find(String escrowId) {
    try {
      return tenure.activate(ESCROWS, escrowId, Claim.TAKE);
    } catch (TenureException failure) {
      if (failure.code() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw failure;
    }
  }
}
