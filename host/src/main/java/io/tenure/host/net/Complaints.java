package io.tenure.host.net;

import io.tenure.core.port.Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warnings about other ends. One that keeps dialling must not be able to fill the log. */
public final class Complaints {
  private static final Logger log = LoggerFactory.getLogger(Complaints.class);
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int PER_PERIOD = 20;
  private static final int MAX_CHARACTERS = 400;

  private static final Set<String> made = new HashSet<>();
  private static long periodStart = System.nanoTime();

  private Complaints() {}

  public static void about(@Nullable SocketAddress other, @Nullable String reason) {
    String machine = other instanceof InetSocketAddress at ? at.getHostString() : "a peer";
    warn("Closed a connection with " + machine + ": " + reason);
  }

  static void passedOver(Address sender, @Nullable String reason) {
    warn("Dropped a packet from " + sender + ": " + reason);
  }

  private static synchronized void warn(String text) {
    if (System.nanoTime() - periodStart > PERIOD_NANOS) {
      periodStart = System.nanoTime();
      made.clear();
    }
    String line =
        text.substring(0, Math.min(text.length(), MAX_CHARACTERS)).replaceAll("\\p{Cc}", "?");
    if (made.size() < PER_PERIOD && made.add(line)) {
      log.warn("{}", line);
    }
  }
}
