package io.tenure.core.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.LinkHello;
import io.tenure.core.wire.RelayedPacket;
import org.jspecify.annotations.Nullable;

/** Puts a packet into an envelope that a third host can pass on unread, and takes it out again. */
public final class Relays {
  private Relays() {}

  static RelayedPacket wrap(Peer from, Address to, Packet packet) {
    return RelayedPacket.newBuilder()
        .setFrom(
            LinkHello.newBuilder()
                .setCluster(from.cluster())
                .setName(from.name())
                .setIncarnation(from.incarnation())
                .setAddress(from.address().text()))
        .setTo(to.text())
        .setMeantFor(to.meantFor())
        .setFromLoop(from.address().loop())
        .setToLoop(to.loop())
        .setTypeId(Network.typeId(packet.body()))
        .setGroup(packet.group())
        .setClusterId(packet.clusterId())
        .setVersion(packet.version())
        .setCall(packet.call())
        .setBody(packet.body().toByteString())
        .build();
  }

  public static Peer sender(RelayedPacket envelope) {
    LinkHello from = envelope.getFrom();
    var address = new Address(from.getAddress(), "", envelope.getFromLoop());
    return new Peer(from.getCluster(), from.getName(), from.getIncarnation(), address);
  }

  /** Null for a body that this host cannot read, which a link would drop as well. */
  static @Nullable Packet unwrap(
      RelayedPacket envelope, @Nullable Parser<? extends Message> parser) {
    try {
      return parser == null
          ? null
          : new Packet(
              envelope.getGroup(),
              envelope.getClusterId(),
              envelope.getVersion(),
              envelope.getCall(),
              parser.parseFrom(envelope.getBody()));
    } catch (InvalidProtocolBufferException unreadable) {
      return null;
    }
  }
}
