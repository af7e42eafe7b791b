package io.tenure.core.port;

/**
 * One run of one host process.
 *
 * @param incarnation random and new at every start, since a restored disk looks like a restart
 */
public record Peer(String cluster, String name, long incarnation, Address address) {
  public Peer {
    address = address.of(cluster, name);
  }

  public Peer ofLoop(int loop) {
    return new Peer(cluster, name, incarnation, address.ofLoop(loop));
  }

  @Override
  public String toString() {
    return cluster + "/" + name;
  }
}
