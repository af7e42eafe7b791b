package io.tenure.examples;

import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import java.lang.System.Logger.Level;

/** A login that takes a player over from wherever they were, in this region or another. */
public final class Login {
  public static final String INVENTORIES = "inventory";

  /** The game's side of a player who is online. Each method runs at most once, and may block. */
  public interface Presence {
    /** The player is logging in elsewhere. Stop play within 2 s; the last save then follows. */
    void leave(Player player);

    /** The inventory is no longer this server's. Stop play; what was not saved cannot be. */
    void disconnect();

    /** The last save failed, or may have. The next server has what was saved before, at least. */
    default void unsaved(Player player, TenureException failure) {
      System.getLogger(Login.class.getName())
          .log(Level.WARNING, "the last save of " + player.id() + " failed", failure);
    }
  }

  private Login() {}

  /**
   * Call it as the player enters the login queue. Their inventory comes to this region meanwhile,
   * or as soon as they log out elsewhere, and the login then waits for no other region.
   */
  public static void expect(Tenure tenure, String player) {
    var unused = tenure.prefetchAsync(INVENTORIES, player, true);
  }

  /**
   * The old server is asked to save and let go. If it has hung or died, its grant is revoked, and
   * the login takes one session lease longer. Close the result at logout.
   */
  public static Player takeOver(Tenure tenure, String id, Presence presence) {
    Owned inventory = tenure.activate(INVENTORIES, id, Claim.TAKE.orCreate());
    Player player;
    try {
      player = new Player(inventory);
      new Trades(tenure).settle(player);
    } catch (RuntimeException failure) {
      inventory.close();
      throw failure;
    }
    inventory
        .onLost(loss -> presence.disconnect())
        .onWanted(
            () -> {
              try (player) {
                presence.leave(player);
              } catch (TenureException failure) {
                presence.unsaved(player, failure);
              }
            });
    return player;
  }
}
