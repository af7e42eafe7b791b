package io.tenure.placement;

import java.util.List;

/** What a host already has of the shard being placed. */
public record Copy(String host, State state) {
  /** Each with the price of having a replica there. */
  public enum State {
    COMPLETE(0),
    /** No longer a replica, but its disk needs only what it missed. */
    STALE(1),
    /** A replica that is still being filled. */
    PARTIAL(2),
    ABSENT(3);

    final int price;

    State(int price) {
      this.price = price;
    }

    /** Whether the host's load already counts this copy. */
    boolean counted() {
      return this == COMPLETE || this == PARTIAL;
    }
  }

  public static List<Copy> complete(List<String> hosts) {
    return hosts.stream().map(host -> new Copy(host, State.COMPLETE)).toList();
  }
}
