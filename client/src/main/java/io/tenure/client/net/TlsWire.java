package io.tenure.client.net;

import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.ReloadingContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** TLS over a socket. The host's certificate must name the address that was dialled. */
final class TlsWire implements Wire {
  private static final int PACKETS_PER_BUFFER = 2;

  private final SocketChannel channel;
  private final SSLEngine engine;
  private final ByteBuffer sealedIn;
  private final ByteBuffer sealedOut;
  private final ByteBuffer opened;
  private final @Nullable ReloadingContext file;

  /** The reading of the file that vouched for the host. */
  private @Nullable Credentials voucher;

  TlsWire(SocketChannel channel, SSLContext context, String host, int port) throws SSLException {
    this.channel = channel;
    file = context instanceof ReloadingContext reloading ? reloading : null;
    voucher = file == null ? null : file.current();
    engine = context.createSSLEngine(host, port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    int capacity = PACKETS_PER_BUFFER * engine.getSession().getPacketBufferSize();
    sealedIn = ByteBuffer.allocate(capacity);
    sealedOut = ByteBuffer.allocate(capacity).flip();
    opened = ByteBuffer.allocate(capacity).flip();
    engine.beginHandshake();
  }

  @Override
  public int read(ByteBuffer into) throws IOException {
    while (!opened.hasRemaining()) {
      if (status() == HandshakeStatus.NEED_WRAP && write(ByteBuffer.allocate(0))) {
        return 0;
      }
      SSLEngineResult result = engine.unwrap(sealedIn.flip(), opened.clear());
      sealedIn.compact();
      opened.flip();
      switch (result.getStatus()) {
        case OK -> {}
        case CLOSED -> {
          return -1;
        }
        case BUFFER_OVERFLOW -> throw new SSLException("a TLS record is too large");
        case BUFFER_UNDERFLOW -> {
          int count = channel.read(sealedIn);
          if (count <= 0) {
            return count;
          }
        }
      }
    }
    requireTrusted();
    int count = Math.min(into.remaining(), opened.remaining());
    into.put(opened.slice(opened.position(), count));
    opened.position(opened.position() + count);
    return count;
  }

  @Override
  public boolean write(ByteBuffer from) throws IOException {
    while (true) {
      if (sealedOut.hasRemaining()) {
        channel.write(sealedOut);
      }
      if (sealedOut.hasRemaining()) {
        return true;
      }
      HandshakeStatus status = status();
      if (status == HandshakeStatus.NEED_UNWRAP
          || (status != HandshakeStatus.NEED_WRAP && !from.hasRemaining())) {
        return false;
      }
      if (status == HandshakeStatus.NOT_HANDSHAKING) {
        requireTrusted();
      }
      SSLEngineResult result = engine.wrap(from, sealedOut.clear());
      sealedOut.flip();
      if (result.getStatus() != SSLEngineResult.Status.OK) {
        throw new SSLException("TLS ended: " + result.getStatus());
      }
    }
  }

  @Override
  public boolean buffers() {
    return true;
  }

  /** The host's certificate may have been revoked since the handshake, or its authority removed. */
  private void requireTrusted() throws IOException {
    if (file != null && !file.current().equals(voucher)) {
      Credentials reading = file.current();
      try {
        Certificate[] shown = engine.getSession().getPeerCertificates();
        reading.vouchFor(Arrays.copyOf(shown, shown.length, X509Certificate[].class));
      } catch (CertificateException unfit) {
        throw new IOException(unfit.getMessage(), unfit);
      }
      voucher = reading;
    }
  }

  private HandshakeStatus status() {
    while (engine.getHandshakeStatus() == HandshakeStatus.NEED_TASK) {
      engine.getDelegatedTask().run();
    }
    return engine.getHandshakeStatus();
  }
}
