package io.tenure.check;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Records a history in a file, from any number of threads. */
public final class HistoryWriter implements Closeable {
  private final Writer out;
  private final long originUs =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

  public HistoryWriter(Path file) throws IOException {
    out = Files.newBufferedWriter(file);
    out.write(HistoryFormat.HEADER + "\n");
  }

  /** A reading of {@link System#nanoTime} as a call's time: the wall clock, without its steps. */
  public long micros(long nanoTime) {
    return originUs + nanoTime / 1000;
  }

  /** A pending call reaches the system at once, as its point is to outlast this process. */
  public void record(Call call) {
    String line = HistoryFormat.line(call) + "\n";
    synchronized (this) {
      try {
        out.write(line);
        if (call.outcome().equals(Call.PENDING)) {
          out.flush();
        }
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    out.close();
  }
}
