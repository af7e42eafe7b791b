package io.tenure.host.tls;

import io.tenure.core.port.Address;
import io.tenure.host.net.Endpoints;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a host's certificate current, off the core's thread, and warns before it runs out. */
public final class CertificateWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
  private static final int PERIOD_SECONDS = 2;
  private static final Duration NOTICE = Duration.ofDays(30);

  private final CertificateFile file;
  private final TlsGuard guard;
  private String lastWarning = "";
  private boolean warnedOfDropped;

  public CertificateWatch(CertificateFile file, TlsGuard guard) {
    this.file = file;
    this.guard = guard;
  }

  /**
   * Opens a host's file.
   *
   * @param host as {@code cluster/name}
   * @throws IOException unless other hosts, and clients that are sent to {@code advertised}, would
   *     accept it
   */
  public static CertificateFile open(Path path, String host, Address advertised)
      throws IOException {
    var wasBound = new AtomicBoolean();
    return CertificateFile.open(
        path,
        reading -> {
          requireFit(path, reading, host, advertised);
          if (HostNames.of(reading.certificate()).host().isPresent()) {
            wasBound.set(true);
          } else if (wasBound.get()) {
            throw new IOException(path + " " + HostNames.UNBOUND);
          }
        });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It runs for as long as the thread.
  public void start(ScheduledExecutorService thread) {
    thread.scheduleWithFixedDelay(this::look, 0, PERIOD_SECONDS, TimeUnit.SECONDS);
  }

  private void look() {
    try {
      if (file.reload()) {
        LOG.info("Reloaded {}; it expires at {}", file.path(), expiry());
      }
      Duration left = Duration.between(Instant.now(), expiry());
      if (left.isNegative()) {
        warn(file.path() + " expired at " + expiry() + "; nobody can connect until it is replaced");
      } else if (guard.isUnbound() && guard.refusesUnbound()) {
        warn("Other hosts refuse this one, since " + file.path() + " " + HostNames.UNBOUND);
      } else if (left.compareTo(NOTICE) < 0) {
        warn(file.path() + " expires in under " + (left.toDays() + 1) + " days; replace it");
      } else {
        lastWarning = "";
      }
    } catch (IOException | RuntimeException unfit) {
      warn(unfit.getMessage() + "; the certificate in use expires at " + expiry());
    }
    boolean dropped = file.keepsDroppedRevocations();
    if (dropped && !warnedOfDropped) {
      LOG.warn(
          "{} has lost a revocation, which holds only until this host restarts; put it in a file that TENURE_TRUST names",
          file.path());
    }
    warnedOfDropped = dropped;
    guard.closeUnvouched();
  }

  private Instant expiry() {
    return file.current().expiry();
  }

  private void warn(String warning) {
    if (!warning.equals(lastWarning)) {
      LOG.warn(warning);
    }
    lastWarning = warning;
  }

  private static void requireFit(Path path, Credentials reading, String host, Address advertised)
      throws IOException {
    if (reading.identity().kind() != Identity.Kind.HOST) {
      throw new IOException(
          path + " is for " + reading.identity() + "; a host needs one from `tenure certs host`");
    }
    HostNames names = HostNames.of(reading.certificate());
    String bound = names.host().orElse(host);
    if (!bound.equals(host)) {
      throw new IOException(
          "%s is for the host %s alone; make one with `tenure certs host %s`"
              .formatted(path, bound, host));
    }
    if (!names.covers(advertised)) {
      String wanted = Endpoints.parse(advertised).getHostString();
      throw new IOException(
          "%s is for %s, but clients are sent to %s; make one with `tenure certs host --address %s`"
              .formatted(path, names.addresses(), wanted, wanted));
    }
  }
}
