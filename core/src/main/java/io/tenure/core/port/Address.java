package io.tenure.core.port;

import java.util.Comparator;

/**
 * Where a host listens for hosts and clients, as {@code host:port}.
 *
 * @param meantFor who is expected there: {@code cluster/name}, {@code cluster/} for any of a
 *     cluster's hosts, or empty for anyone, as at a seed. A certificate names no port, so with TLS
 *     it is this that keeps a packet from another host of the same machine. It is no part of
 *     equality, since an address has one listener whoever is expected
 * @param loop which of the host's shard loops, behind its one port. It is no part of equality
 *     either
 */
public record Address(String text, String meantFor, int loop) {
  /** Tells a host's loops apart. */
  public static final Comparator<Address> BY_LOOP =
      Comparator.comparing(Address::text).thenComparingInt(Address::loop);

  public Address(String text) {
    this(text, "");
  }

  public Address(String text, String meantFor) {
    this(text, meantFor, 0);
  }

  /**
   * Which of so many loops has the shards with an index. Data folders rest on it. It deals out a
   * range of indexes evenly, and every third index too.
   */
  public static int loopOf(int shardIndex, int loops) {
    return (shardIndex + shardIndex / loops) % loops;
  }

  public Address ofLoop(int other) {
    return other == loop ? this : new Address(text, meantFor, other);
  }

  public boolean isSameLoop(Address other) {
    return equals(other) && loop == other.loop;
  }

  /** An empty name stands for any of the cluster's hosts. */
  public Address of(String cluster, String name) {
    return new Address(text, cluster + "/" + name, loop);
  }

  /**
   * For whichever host of the same cluster is there. A collection that is kept for as long as it
   * equals the latest needs this, or it would keep the names from before two hosts swapped places.
   */
  public Address forAnyHost() {
    return new Address(text, meantFor.substring(0, meantFor.indexOf('/') + 1), loop);
  }

  /** Whether packets for this may go to a host, given as {@code cluster/name}. */
  public boolean isMeantFor(String host) {
    return meantFor.equals(host)
        || meantFor.isEmpty()
        || (meantFor.endsWith("/") && host.startsWith(meantFor));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Address address && text.equals(address.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
