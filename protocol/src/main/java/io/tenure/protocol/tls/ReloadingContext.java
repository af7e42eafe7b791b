package io.tenure.protocol.tls;

import java.io.IOException;
import java.security.KeyManagementException;
import java.security.SecureRandom;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * Swaps whole contexts, not the keys inside one, because a resumed TLS session would carry on under
 * the old certificate.
 */
public final class ReloadingContext extends SSLContext {
  private static final System.Logger log = System.getLogger(CertificateFile.class.getName());

  private final Latest latest;

  ReloadingContext(CertificateFile file) {
    this(new Latest(file));
  }

  private ReloadingContext(Latest latest) {
    super(latest, latest.file.current().context().getProvider(), "TLSv1.3");
    this.latest = latest;
  }

  /** The last good reading. It does not touch the file. */
  public Credentials current() {
    return latest.file.current();
  }

  /** Takes up the file if it has changed, or logs why it cannot. */
  public void reload() {
    latest.context();
  }

  private static final class Latest extends SSLContextSpi {
    private final CertificateFile file;
    private String lastProblem = "";
    private SSLContext context;

    /** One for each reading, as the JDK keeps HTTPS connections alive by their factory. */
    private SSLSocketFactory sockets;

    Latest(CertificateFile file) {
      this.file = file;
      context = file.current().context();
      sockets = context.getSocketFactory();
    }

    private synchronized SSLContext context() {
      try {
        file.reload();
        lastProblem = "";
      } catch (IOException unfit) {
        String problem = "Keeping the earlier certificate: " + unfit.getMessage();
        if (!problem.equals(lastProblem)) {
          log.log(System.Logger.Level.WARNING, problem);
        }
        lastProblem = problem;
      }
      if (!context.equals(file.current().context())) {
        context = file.current().context();
        sockets = context.getSocketFactory();
      }
      return context;
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random)
        throws KeyManagementException {
      throw new KeyManagementException("this context takes its keys from " + file.path());
    }

    @Override
    protected synchronized SSLSocketFactory engineGetSocketFactory() {
      context();
      return sockets;
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return context().getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return context().createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return context().createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return context().getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return context().getClientSessionContext();
    }
  }
}
