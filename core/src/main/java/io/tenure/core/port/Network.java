package io.tenure.core.port;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Carries packets between hosts. It may lose, delay, repeat or reorder them. */
public interface Network {
  /** The largest body that can be sent. */
  int MAX_BODY_BYTES = 16 << 20;

  /** What fits in such a body beside a field's tag and length. */
  int MAX_FLAT_BYTES = MAX_BODY_BYTES - 5;

  void send(Address to, Packet packet);

  /** Sends a {@code Flat} with that packet's stamps. The bytes are the caller's again on return. */
  default void sendFlat(Address to, Packet stamps, byte[] bytes, int offset, int length) {
    send(to, stamps.withFlat(bytes, offset, length));
  }

  void listen(Receiver receiver);

  /** Whether packets for an address may have reached the peer, so that it may answer them. */
  default boolean mayBeAt(Peer peer, Address called) {
    return true;
  }

  /**
   * Whether the connection that carries states there has lately failed to get its bytes through.
   * One that is only working through a long queue has not.
   */
  default boolean isStalled(Address to) {
    return false;
  }

  /** The released names of messages that have been renamed since. */
  Map<String, String> RELEASED_NAMES =
      Map.of(
          "tenure.records.ClusterRequest", "tenure.records.Errand",
          "tenure.records.ClusterAnswer", "tenure.records.ErrandAnswer");

  /**
   * How a body's type is named on the wire: by a checksum of the name that it was released under.
   */
  static int typeId(Message body) {
    var crc = new CRC32();
    String name = body.getDescriptorForType().getFullName();
    crc.update(RELEASED_NAMES.getOrDefault(name, name).getBytes(StandardCharsets.UTF_8));
    return (int) crc.getValue();
  }

  /** The core's side of the network. */
  interface Receiver {
    /** Null for a type that this host has no use for; such a packet is dropped. */
    @Nullable Parser<? extends Message> parser(int typeId);

    void receive(Peer from, Packet packet);

    /** A {@code Flat} may come this way instead. Its bytes are good only during the call. */
    default void receiveFlat(Peer from, Packet stamps, byte[] bytes, int offset, int length) {
      receive(from, stamps.withFlat(bytes, offset, length));
    }

    /** The connection was refused or reset. A silent peer causes no such call. */
    void disconnected(Address address);

    /** A silent connection has been replaced. The peer is there, but packets may have been lost. */
    default void interrupted(Address address, Lane lane) {}
  }
}
