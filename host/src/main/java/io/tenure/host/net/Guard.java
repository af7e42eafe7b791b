package io.tenure.host.net;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import io.tenure.core.port.Address;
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

  /** Comes before any other handler is added. */
  void accepted(Channel connection);

  /** Succeeds once the other end has shown itself to be a host. */
  Future<?> dialled(Channel connection);

  /** Returns the other end's principal, or throws the refusal. */
  String admit(Channel connection, Set<Identity.Kind> allowed);
}
