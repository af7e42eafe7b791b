package io.tenure.host.log;

import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.io.PrintStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The process's standard error, behind a {@link LogQueue}. Hosts often share the program that reads
 * it, so a thread that waited for that would stop all voters at once.
 */
public final class HostLog {
  private static final int QUEUE_BYTES = 2 << 20;
  private static final Duration LAST_WORDS = Duration.ofSeconds(1);

  /** Null in a process that is more than a host, such as a test. */
  private static volatile @Nullable LogQueue queue;

  private HostLog() {}

  /** Takes over standard error, for the rest of the process's life. */
  public static synchronized void install() {
    if (queue != null) {
      return;
    }
    Runtime.getRuntime().addShutdownHook(new Thread(HostLog::drain, "last-words"));
    var installed = new LogQueue(System.err, QUEUE_BYTES);
    System.setErr(new PrintStream(installed, false, System.err.charset()));
    queue = installed;
  }

  public static void countDropsWith(Probe probe) {
    LogQueue installed = queue;
    if (installed != null) {
      installed.countDropsWith(probe);
    }
  }

  /** Why an operator may not act now, or null. The line that records it must not be dropped. */
  public static @Nullable Refusal barToOperators() {
    LogQueue installed = queue;
    return installed == null || !installed.isHalfFull()
        ? null
        : new Refusal(
            ErrorCode.OVERLOADED,
            "this host's log is not being read, so it cannot record an operator's action; restart"
                + " the program that reads its standard error, or ask another host",
            1_000);
  }

  /** Before the process ends. */
  public static void drain() {
    LogQueue installed = queue;
    try {
      if (installed != null) {
        installed.drain(LAST_WORDS);
      }
    } catch (InterruptedException hurried) {
      Thread.currentThread().interrupt();
    }
  }
}
