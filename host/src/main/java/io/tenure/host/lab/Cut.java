package io.tenure.host.lab;

import io.tenure.core.port.Peer;
import java.util.List;

/** One direction of a partition. Each side lists clusters, and hosts as {@code cluster/name}. */
public record Cut(List<String> from, List<String> to) {
  boolean blocks(Peer sender, Peer receiver) {
    return covers(from, sender) && covers(to, receiver);
  }

  private static boolean covers(List<String> side, Peer host) {
    return side.contains(host.cluster()) || side.contains(host.cluster() + "/" + host.name());
  }
}
