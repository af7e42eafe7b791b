package io.tenure.host.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogQueueTest {
  private final CompletableFuture<Boolean> reading = new CompletableFuture<>();
  private final ByteArrayOutputStream read =
      new ByteArrayOutputStream() {
        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized")
        public void write(byte[] bytes, int offset, int length) {
          reading.join();
          super.write(bytes, offset, length);
        }
      };
  private final LogQueue queue = new LogQueue(new PrintStream(read, false, UTF_8), 1_000);
  private final PrintStream log = new PrintStream(queue, false, UTF_8);

  @Test
  void aStalledReaderHoldsUpNobodyAndLaterHearsHowManyLinesItMissed() throws InterruptedException {
    var counted = new AtomicInteger();
    queue.countDropsWith(_ -> counted.incrementAndGet());
    List<String> lines = IntStream.range(0, 300).mapToObj("line %04d"::formatted).toList();

    lines.forEach(log::println);
    reading.complete(true);
    queue.drain(Duration.ofMinutes(1));
    log.println("afterwards");
    queue.drain(Duration.ofMinutes(1));

    assertThat(read.toString(UTF_8).lines())
        .hasSize(102)
        .startsWith(lines.subList(0, 100).toArray(String[]::new))
        .endsWith("WARN 200 lines were dropped here, as the log was not being read", "afterwards");
    assertThat(counted).hasValue(200);
  }

  @Test
  void itIsHalfFullBeforeAnyLineIsDroppedAndUntilTheReaderHasCaughtUp()
      throws InterruptedException {
    log.println("x".repeat(499));
    assertThat(queue.isHalfFull()).isFalse();
    log.println();
    assertThat(queue.isHalfFull()).isTrue();

    reading.complete(true);
    queue.drain(Duration.ofMinutes(1));

    assertThat(queue.isHalfFull()).isFalse();
  }

  @Test
  void aProcessThatEndsDoesNotWaitForAStalledReader() throws InterruptedException {
    log.println("last words");

    queue.drain(Duration.ofMillis(10));

    assertThat(read.size()).isZero();
  }

  @Test
  void aLineLongerThanTheQueueIsKeptIfNothingElseWaits() throws InterruptedException {
    reading.complete(true);
    log.println("x".repeat(20_000));
    queue.drain(Duration.ofMinutes(1));

    assertThat(read.size()).isEqualTo(20_001);
  }
}
