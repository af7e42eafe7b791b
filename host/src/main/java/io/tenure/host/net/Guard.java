package io.tenure.host.net;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.protocol.tls.Identity;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;

/** Secures a host's connections, and says who is at the other end of one. */
public interface Guard {
  /** Without TLS, whoever can connect has every role. */
  Guard NONE =
      new Guard() {
        @Override
        public boolean encrypts() {
          return false;
        }

        @Override
        public void accepted(Channel connection) {}

        @Override
        public Future<?> dialled(Channel connection) {
          return connection.newSucceededFuture();
        }

        @Override
        public String admit(Channel connection, Set<Identity.Kind> allowed) {
          return "";
        }
      };

  boolean encrypts();

  /** When the certificate in use expires, if there is one. */
  default Optional<Instant> expiry() {
    return Optional.empty();
  }

  /** Whether a client that dials this host at that address would accept it. */
  default boolean isAcceptedAt(Address address) {
    return true;
  }

  /** Whether the connection was opened under a certificate that this host has since replaced. */
  default boolean superseded(Channel connection) {
    return false;
  }

  /** The one host, as {@code cluster/name}, that the other end's certificate is bound to. */
  default Optional<String> boundHost(Channel connection) {
    return Optional.empty();
  }

  /** Whether the other end's certificate lets it speak under that name and address. */
  default boolean maySpeakAs(Channel connection, Peer peer) {
    return true;
  }

  /** Adds the proof that this host wrote it. */
  default RelayedPacket seal(RelayedPacket envelope) {
    return envelope;
  }

  /** Whether an envelope that came by that connection is from the sender that it names. */
  default boolean isAuthentic(Channel connection, RelayedPacket envelope) {
    return true;
  }

  /** Comes before any other handler is added. */
  void accepted(Channel connection);

  /** Succeeds once the other end has shown itself to be a host. */
  Future<?> dialled(Channel connection);

  /** Returns the other end's principal, or throws the refusal. */
  String admit(Channel connection, Set<Identity.Kind> allowed);
}
