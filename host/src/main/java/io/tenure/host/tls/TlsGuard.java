package io.tenure.host.tls;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.rpc.Relays;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.host.net.Complaints;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import io.tenure.protocol.tls.TlsFailures;
import io.tenure.protocol.wire.ErrorCode;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * Mutual TLS 1.3. A caller without TLS, or without a certificate, is let in as far as {@link
 * #admit}, so that it is refused in words rather than by a broken handshake.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class TlsGuard implements Guard {
  private static final byte HANDSHAKE_RECORD = 0x16;
  private static final String[] PROTOCOLS = {"TLSv1.3"};
  private static final String[] SUITES = {
    "TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"
  };

  /**
   * Without the finite-field ones, of which a caller could choose one that costs a hundred times
   * more.
   */
  private static final String[] GROUPS = {"x25519", "secp256r1", "secp384r1", "secp521r1", "x448"};

  /**
   * By then a host has left the links that it opened under a replaced certificate. Cutting those
   * would look like the death of every host at once.
   */
  private static final long LINKS_RENEWED_NANOS = TimeUnit.SECONDS.toNanos(75);

  private static final AttributeKey<Holder> HOLDER = AttributeKey.valueOf("holder");

  private static final AttributeKey<X509Certificate> SHOWN = AttributeKey.valueOf("shown");

  private final CertificateFile file;
  private final Probe probe;
  private final Seals seals;
  private final ChannelGroup secured = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final Handshakes handshakes;

  /** A host with no configuration has yet to hear whether its group still has unbound ones. */
  private volatile boolean refusesUnbound;

  private volatile long refusingSinceNanos;

  public TlsGuard(CertificateFile file, Probe probe, int processors) {
    this.file = file;
    this.probe = probe;
    seals = new Seals(file, this::isShutOut);
    handshakes = new Handshakes(probe, processors);
  }

  @Override
  public boolean encrypts() {
    return true;
  }

  @Override
  public Optional<Instant> expiry() {
    return Optional.of(file.current().expiry());
  }

  @Override
  public boolean isAcceptedAt(Address address) {
    return names().covers(address);
  }

  boolean isUnbound() {
    return names().host().isEmpty();
  }

  Pem certificate() {
    try {
      return Pem.of(file.current().certificate());
    } catch (GeneralSecurityException readFromThatForm) {
      throw new IllegalStateException(readFromThatForm);
    }
  }

  HostNames names() {
    return HostNames.of(file.current().certificate());
  }

  /** New connections at once, and open ones after {@link #LINKS_RENEWED_NANOS}. */
  public void refuseUnbound(boolean refuses) {
    if (!refusesUnbound) {
      refusingSinceNanos = System.nanoTime();
    }
    refusesUnbound = refuses;
  }

  boolean refusesUnbound() {
    return refusesUnbound;
  }

  private boolean isShutOut(Holder holder) {
    return refusesUnbound
        && holder.identity().kind() == Identity.Kind.HOST
        && holder.names().host().isEmpty();
  }

  @Override
  public Optional<String> boundHost(Channel connection) {
    return connection.attr(HOLDER).get().names().host();
  }

  @Override
  public boolean maySpeakAs(Channel connection, Peer peer) {
    return connection.attr(HOLDER).get().names().allow(peer);
  }

  @Override
  public RelayedPacket seal(RelayedPacket envelope) {
    return seals.seal(envelope);
  }

  @Override
  public boolean isAuthentic(Channel connection, RelayedPacket envelope) {
    try {
      return (envelope.getPassedOn() && seals.verify(envelope))
          || maySpeakAs(connection, Relays.sender(envelope));
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  @Override
  public boolean superseded(Channel connection) {
    return !file.current().certificate().equals(connection.attr(SHOWN).get());
  }

  @Override
  public void accepted(Channel connection) {
    Listener.awaitProof(connection);
    connection
        .pipeline()
        .addLast(
            new ByteToMessageDecoder() {
              @Override
              protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
                if (in.getByte(in.readerIndex()) == HANDSHAKE_RECORD) {
                  context.pipeline().replace(this, "tls", handler(connection, false));
                } else {
                  context.pipeline().remove(this);
                }
              }
            });
  }

  @Override
  public Future<?> dialled(Channel connection) {
    SslHandler handler = handler(connection, true);
    connection.pipeline().addFirst("tls", handler);
    SocketAddress other = connection.remoteAddress();
    Promise<String> shown = connection.eventLoop().newPromise();
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              try {
                if (handshake.isSuccess()) {
                  shown.setSuccess(admit(connection, Set.of(Identity.Kind.HOST)));
                } else {
                  shown.setFailure(handshake.cause());
                }
              } catch (Refusal refusal) {
                Complaints.about(other, refusal.reason());
                shown.setFailure(refusal);
              }
            });
    return shown;
  }

  @Override
  public String admit(Channel connection, Set<Identity.Kind> allowed) {
    Holder holder = connection.attr(HOLDER).get();
    if (holder != null && allowed.contains(holder.identity().kind()) && !isShutOut(holder)) {
      return holder.identity().principal();
    }
    probe.count("tls_caller_refused");
    if (holder != null && isShutOut(holder)) {
      throw new Refusal(
          ErrorCode.FORBIDDEN, "the certificate of " + holder.identity() + " " + HostNames.UNBOUND);
    }
    if (connection.pipeline().get(SslHandler.class) == null) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "this host takes only TLS; connect with a certificate from `tenure certs`,"
              + " and for HTTP with https://");
    }
    if (holder == null) {
      throw new Refusal(
          ErrorCode.FORBIDDEN,
          "this needs a certificate from the group's own authority, and none was shown; see `tenure certs`");
    }
    String roles =
        allowed.stream().sorted().map(String::valueOf).collect(Collectors.joining(" or "));
    throw new Refusal(
        ErrorCode.FORBIDDEN,
        "this needs the role " + roles + ", and the certificate is for " + holder.identity());
  }

  /**
   * A connection would otherwise outlive its certificate, or the authority behind it. Any thread
   * may call this.
   */
  void closeUnvouched() {
    for (Channel connection : secured) {
      Holder holder = connection.attr(HOLDER).get();
      if (review(connection, holder)
          && isShutOut(holder)
          && System.nanoTime() - refusingSinceNanos > LINKS_RENEWED_NANOS) {
        connection.close();
      }
    }
  }

  /** Whether the file in use vouches for the holder. If it does not, the connection is closed. */
  private boolean review(Channel connection, Holder holder) {
    Credentials own = file.current();
    if (holder.isStillTrusted(own)) {
      connection.attr(HOLDER).set(holder);
      return true;
    }
    try {
      connection.attr(HOLDER).set(Holder.checked(holder.shown(), own));
      return true;
    } catch (CertificateException unfit) {
      Complaints.about(connection.remoteAddress(), unfit.getMessage());
      connection.close();
      return false;
    }
  }

  private SslHandler handler(Channel connection, boolean dialling) {
    Credentials own = file.current();
    connection.attr(SHOWN).set(own.certificate());
    SSLEngine engine = own.context().createSSLEngine();
    engine.setUseClientMode(dialling);
    engine.setWantClientAuth(!dialling);
    engine.setEnabledProtocols(PROTOCOLS);
    engine.setEnabledCipherSuites(SUITES);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setNamedGroups(GROUPS);
    engine.setSSLParameters(parameters);
    SocketAddress other = connection.remoteAddress();
    Handshakes.Handshake steps =
        !dialling && other instanceof InetSocketAddress caller
            ? handshakes.acceptedFrom(caller.getAddress())
            : handshakes.dialled();
    connection.closeFuture().addListener(_ -> steps.closed());
    var handler = new PausingSslHandler(engine, steps);
    // Closing must not wait for a peer that has stopped reading. Zero would mean for ever.
    handler.setCloseNotifyFlushTimeoutMillis(1);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.isSuccess()) {
                identify(connection, engine, own, steps);
              } else if (handshake.cause() instanceof SSLException failure) {
                probe.count("tls_handshake_failed");
                Complaints.about(other, TlsFailures.explain(failure));
              }
            });
    return handler;
  }

  private void identify(
      Channel connection, SSLEngine engine, Credentials voucher, Handshakes.Handshake steps) {
    try {
      List<X509Certificate> shown =
          Stream.of(engine.getSession().getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toList();
      // The file may have changed during the handshake, and a resumed session was checked long ago.
      if (review(connection, Holder.of(shown, voucher))) {
        secured.add(connection);
        Listener.proved(connection);
        steps.proved();
      }
    } catch (SSLPeerUnverifiedException anonymous) {
      probe.count("tls_without_certificate");
    } catch (IllegalArgumentException unfit) {
      Complaints.about(connection.remoteAddress(), unfit.getMessage());
      connection.close();
    }
  }
}
