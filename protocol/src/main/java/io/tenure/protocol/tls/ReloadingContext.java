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
final class ReloadingContext extends SSLContext {
  private static final System.Logger log = System.getLogger(CertificateFile.class.getName());

  ReloadingContext(CertificateFile file) {
    super(new Latest(file), file.current().context().getProvider(), "TLSv1.3");
  }

  private static final class Latest extends SSLContextSpi {
    private final CertificateFile file;
    private String lastProblem = "";

    Latest(CertificateFile file) {
      this.file = file;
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
      return file.current().context();
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random)
        throws KeyManagementException {
      throw new KeyManagementException("this context takes its keys from " + file.path());
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return context().getSocketFactory();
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
