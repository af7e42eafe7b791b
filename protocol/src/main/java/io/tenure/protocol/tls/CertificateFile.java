package io.tenure.protocol.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;

/**
 * A file made by {@code tenure certs}, or a folder of {@code tls.key}, {@code tls.crt} and {@code
 * ca.crt}. Either may be replaced while it is in use.
 */
public final class CertificateFile {
  /** What the holder demands of every reading, the first and each later one. */
  public interface Demand {
    void check(Credentials reading) throws IOException;
  }

  private final Path path;
  private final Demand demand;
  private Pem loaded;
  private volatile Credentials current;

  private CertificateFile(Path path, Demand demand) throws IOException {
    this.path = path;
    this.demand = demand;
    loaded = Pem.read(path);
    current = parse(loaded);
  }

  /**
   * Reads and checks the file.
   *
   * @throws IOException if it is unreadable, malformed or out of date; the message says which
   */
  public static CertificateFile open(Path path) throws IOException {
    return open(path, reading -> {});
  }

  /** The same; a reading that does not meet {@code demand} is never put to use. */
  public static CertificateFile open(Path path, Demand demand) throws IOException {
    return new CertificateFile(path, demand);
  }

  /**
   * For a client. It looks at the file again for each new connection, and the Java client has it do
   * so every second.
   */
  public SSLContext context() {
    return new ReloadingContext(this);
  }

  public Path path() {
    return path;
  }

  /** The last good reading. */
  public Credentials current() {
    return current;
  }

  /**
   * Takes up the file's contents, and says whether they had changed.
   *
   * @throws IOException if they are unfit or for another role; the last good ones stay in use
   */
  public synchronized boolean reload() throws IOException {
    Pem found = Pem.read(path);
    if (found.equals(loaded)) {
      return false;
    }
    Credentials next = parse(found);
    if (next.identity().kind() != current.identity().kind()) {
      throw new IOException(
          path + " was for " + current.identity() + ", and is now for " + next.identity());
    }
    current = next;
    loaded = found;
    return true;
  }

  private Credentials parse(Pem pem) throws IOException {
    try {
      Credentials reading = Credentials.of(pem);
      demand.check(reading);
      return reading;
    } catch (GeneralSecurityException | IllegalArgumentException unfit) {
      throw new IOException(path + ": " + unfit.getMessage(), unfit);
    }
  }
}
