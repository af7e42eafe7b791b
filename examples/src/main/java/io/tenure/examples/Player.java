package io.tenure.examples;

import io.tenure.client.Owned;
import io.tenure.client.TenureException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A player on this server, and the game's only copy of their inventory. Play, trades and saves all
 * go through it, from any thread, so each write builds on the one before. A save of a second copy
 * could undo a step of a trade, and so duplicate an item.
 */
public final class Player implements AutoCloseable {
  /** The inventory after so many changes. */
  private record Copy(Inventory inventory, long changes) {}

  private final Owned owned;

  /** Held for the length of a write, so that writes leave in order. Play does not wait for it. */
  private final Object saving = new Object();

  private long savedChanges;
  private Copy copy;
  private boolean left;

  /** {@link Login} makes one. From here on, nothing else may write {@code owned}. */
  public Player(Owned owned) {
    this.owned = owned;
    copy = new Copy(Inventory.of(owned.state()), 0);
  }

  public String id() {
    return owned.id();
  }

  /** Turns false, for good, before another server can have the player. */
  public boolean isOwned() {
    return owned.isOwned();
  }

  /** What the player may use just now, saved or not. */
  public List<String> items() {
    return inventory().items();
  }

  /**
   * Changes the items in memory, for the next save. {@code change} is given the items as they are,
   * and must not block.
   *
   * @throws IllegalStateException if the player has left, since no save would follow
   */
  public synchronized void play(UnaryOperator<List<String>> change) {
    if (left) {
      throw new IllegalStateException(id() + " has left this server");
    }
    change(now -> new Inventory(change.apply(now.items()), now.pledges()));
  }

  /** Saves all play so far. */
  public void save() {
    save(UnaryOperator.identity());
  }

  /**
   * One step of a trade. The change stays in the copy even if the write fails, as the write may yet
   * have been saved.
   */
  void save(UnaryOperator<Inventory> step) {
    synchronized (saving) {
      Copy next = change(step);
      owned.write(next.inventory().bytes());
      savedChanges = next.changes();
    }
  }

  /**
   * Saves what is unsaved, and lets the player go. Safe to repeat.
   *
   * @throws TenureException if that save failed. The player is let go all the same
   */
  @Override
  public void close() {
    synchronized (saving) {
      Copy last;
      synchronized (this) {
        if (left) {
          return;
        }
        left = true;
        last = copy;
      }
      try (owned) {
        if (last.changes() != savedChanges) {
          owned.writeAndRelease(last.inventory().bytes());
        }
      }
    }
  }

  synchronized Inventory inventory() {
    return copy.inventory();
  }

  private synchronized Copy change(UnaryOperator<Inventory> change) {
    copy = new Copy(change.apply(copy.inventory()), copy.changes() + 1);
    return copy;
  }
}
