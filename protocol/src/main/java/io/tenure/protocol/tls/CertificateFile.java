package io.tenure.protocol.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509CRL;
import java.util.LinkedHashSet;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A file made by {@code tenure certs}, or a folder of {@code tls.key}, {@code tls.crt} and {@code
 * ca.crt}. Either may be replaced while it is in use. So may the file of further authorities and
 * revocations that the environment's {@code TENURE_TRUST} names, if it names one.
 */
public final class CertificateFile {
  /** What the holder demands of every reading, the first and each later one. */
  public interface Demand {
    void check(Credentials reading) throws IOException;
  }

  private final Path path;
  private final @Nullable Path trust;
  private final Demand demand;

  /** A folder is rewritten by its issuer, which knows of no revocation. So none of those ends. */
  private final Set<X509CRL> everInFolder = new LinkedHashSet<>();

  private Reading loaded;
  private boolean keepsDroppedRevocations;
  private volatile Credentials current;

  private record Reading(Pem own, Pem trusted) {}

  private CertificateFile(Path path, @Nullable Path trust, Demand demand) throws IOException {
    this.path = path;
    this.trust = trust;
    this.demand = demand;
    loaded = read();
    current = parse(loaded, demand);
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
    String trust = System.getenv().getOrDefault("TENURE_TRUST", "");
    return open(path, trust.isEmpty() ? null : Path.of(trust), demand);
  }

  /** The same, with this file of authorities and revocations in place of the environment's. */
  public static CertificateFile open(Path path, @Nullable Path trust, Demand demand)
      throws IOException {
    return new CertificateFile(path, trust, demand);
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
   * Takes up the files' contents, and says whether they had changed.
   *
   * @throws IOException if one is unfit or for another role. Its last good contents stay in use,
   *     and a change of the other is still taken up
   */
  public synchronized boolean reload() throws IOException {
    try {
      return takeUp(read());
    } catch (IOException unfit) {
      if (trust != null) {
        takeUpOneAlone(trust, unfit);
      }
      throw unfit;
    }
  }

  private void takeUpOneAlone(Path trusted, IOException ofBoth) {
    try {
      takeUp(new Reading(loaded.own(), Pem.read(trusted)));
    } catch (IOException ofTrust) {
      ofBoth.addSuppressed(ofTrust);
    }
    try {
      takeUp(new Reading(Pem.read(path), loaded.trusted()));
    } catch (IOException ofOwn) {
      ofBoth.addSuppressed(ofOwn);
    }
  }

  private boolean takeUp(Reading found) throws IOException {
    if (found.equals(loaded)) {
      return false;
    }
    current = parse(found, this::requireFitToFollow);
    loaded = found;
    return true;
  }

  /** Whether a revocation is in force that no file has any more, and so would end at a restart. */
  public synchronized boolean keepsDroppedRevocations() {
    return keepsDroppedRevocations;
  }

  private void requireFitToFollow(Credentials next) throws IOException {
    demand.check(next);
    if (next.identity().kind() != current.identity().kind()) {
      throw new IOException(
          path + " was for " + current.identity() + ", and is now for " + next.identity());
    }
  }

  private Reading read() throws IOException {
    return new Reading(Pem.read(path), trust == null ? new Pem("") : Pem.read(trust));
  }

  private Credentials parse(Reading found, Demand required) throws IOException {
    try {
      Pem all = found.own().plus(found.trusted().forAppending());
      var dropped = new LinkedHashSet<>(everInFolder);
      all.revocations().forEach(dropped::remove);
      for (X509CRL list : dropped) {
        all = all.plus(Pem.of(list).forAppending());
      }
      Credentials reading = Credentials.of(all);
      required.check(reading);
      if (Files.isDirectory(path)) {
        everInFolder.addAll(found.own().revocations());
      }
      keepsDroppedRevocations = !dropped.isEmpty();
      return reading;
    } catch (GeneralSecurityException | IllegalArgumentException unfit) {
      String files = path + (trust == null ? "" : ", with " + trust);
      throw new IOException(files + ": " + unfit.getMessage(), unfit);
    }
  }
}
