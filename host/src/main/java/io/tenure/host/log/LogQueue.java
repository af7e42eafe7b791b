package io.tenure.host.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.core.port.Probe;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * A stream of lines that never blocks its writers. A thread of its own passes them on in order.
 * Those that find the queue full are dropped whole, and a line in their place says how many.
 */
final class LogQueue extends OutputStream {
  private final PrintStream reader;
  private final int capacityBytes;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  /** The first stays until the reader has taken all of it. */
  private final ArrayDeque<byte[]> lines = new ArrayDeque<>();

  private Probe probe = _ -> {};
  private int queuedBytes;
  private long dropped;

  LogQueue(PrintStream reader, int capacityBytes) {
    this.reader = reader;
    this.capacityBytes = capacityBytes;
    Thread.ofPlatform().name("log").daemon().start(this::passOn);
  }

  synchronized void countDropsWith(Probe counter) {
    probe = counter;
  }

  synchronized boolean isHalfFull() {
    return dropped > 0 || queuedBytes > capacityBytes / 2;
  }

  @Override
  public void write(int next) {
    write(new byte[] {(byte) next}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    line.write(bytes, offset, length);
    if (length == 0 || bytes[offset + length - 1] != '\n') {
      return;
    }
    if (dropped > 0 || (!lines.isEmpty() && queuedBytes + line.size() > capacityBytes)) {
      dropped++;
      probe.count("log_line_dropped");
    } else {
      add(line.toByteArray());
    }
    line.reset();
  }

  /** Returns once the reader has every line, or after that long. */
  synchronized void drain(Duration limit) throws InterruptedException {
    long end = System.nanoTime() + limit.toNanos();
    while (!lines.isEmpty() && end - System.nanoTime() > 0) {
      wait(Duration.ofNanos(end - System.nanoTime()).toMillis() + 1);
    }
  }

  private void add(byte[] bytes) {
    lines.add(bytes);
    queuedBytes += bytes.length;
    notifyAll();
  }

  private void passOn() {
    try {
      while (true) {
        reader.writeBytes(awaitFirst());
        reader.flush();
        removeFirst();
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] awaitFirst() throws InterruptedException {
    while (lines.isEmpty()) {
      wait();
    }
    return lines.getFirst();
  }

  private synchronized void removeFirst() {
    queuedBytes -= lines.removeFirst().length;
    if (dropped > 0 && queuedBytes <= capacityBytes / 2) {
      add(
          "WARN %d lines were dropped here, as the log was not being read%n"
              .formatted(dropped)
              .getBytes(UTF_8));
      dropped = 0;
    }
    notifyAll();
  }
}
