package io.tenure.core.record;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.PostKey;
import java.util.List;

/**
 * Which posts an object refuses, because it or an earlier object of its name may have taken them.
 * It is stored as one number, wherever a schema has {@code posts_after_ms}.
 *
 * @param life zero unless the name was once lost. Nothing then bounds when the posts that it took
 *     were issued, so only a key that names the new life is known to be new (journal/transfers.md)
 * @param throughMs the keys of this life's posts that were issued no later may be forgotten
 */
public record PostFence(long life, long throughMs) {
  private static final int TIME_BITS = 42;
  private static final long LIVES = Long.MAX_VALUE >>> TIME_BITS;

  /** In the year 2109. */
  public static final long LAST_MS = (1L << TIME_BITS) - 1;

  public static PostFence of(long stored) {
    return new PostFence(stored >>> TIME_BITS, stored & LAST_MS);
  }

  /**
   * The number of the last life was lost with it, but it began under an earlier configuration than
   * the one that wrote it off. The group's id tells it from a life that was imported.
   */
  public static PostFence afterALoss(Configuration present) {
    return new PostFence(1 + Math.floorMod(present.getGroup() + present.getVersion(), LIVES), 0);
  }

  public long stored() {
    return life << TIME_BITS | throughMs;
  }

  public PostFence through(long issuedAtMs) {
    return new PostFence(life, Math.max(throughMs, issuedAtMs));
  }

  /** Once an envelope's keys, which are in order of time, are all forgotten. */
  public PostFence through(List<PostKey> keys) {
    return keys.isEmpty() ? this : through(keys.getLast().getIssuedAtMs());
  }

  /** What the key of every post must begin with. */
  public String prefix() {
    return life == 0 ? "" : "anew-" + life + ":";
  }
}
