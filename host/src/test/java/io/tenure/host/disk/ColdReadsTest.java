package io.tenure.host.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ColdReadsTest {
  private static final long SLOW_NANOS = 200_000;
  private static final long QUICK_NANOS = 5_000;

  private final BlockingQueue<Runnable> core = new LinkedBlockingQueue<>();
  @AutoClose private final ColdReads reads = new ColdReads(core::add);

  @Test
  void neitherAFewSlowReadsNorLargeOnesCount() {
    for (int read = 0; read < 1000; read++) {
      reads.took(read % 20 == 0 ? SLOW_NANOS : QUICK_NANOS, 1000);
      reads.took(SLOW_NANOS, 1 << 20);
      assertThat(reads.areCommon()).isFalse();
    }
  }

  @Test
  void onlyQuickFetchesEndAColdSpell() throws InterruptedException {
    for (int read = 0; read < 1000; read++) {
      reads.took(read < 10 ? SLOW_NANOS : QUICK_NANOS, 1000);
    }
    assertThat(reads.areCommon()).isTrue();
    while (reads.areCommon()) {
      reads.elsewhere(() -> {}, 1000, () -> {});
      core.take().run();
    }
  }

  @Test
  void rareMissesAreWorthFetchingWhereTheCacheCanBeAsked(@TempDir Path folder) throws IOException {
    assumeTrue(Files.getFileStore(folder).type().equals("ext4") && PageCache.canBeAsked());
    try (var file = new Descriptor(Files.write(folder.resolve("log"), new byte[1000]))) {
      for (int read = 0; read < 1000; read++) {
        reads.took(read % 50 == 0 ? SLOW_NANOS : QUICK_NANOS, 1000);
      }
      assertThat(reads.isCached(file::number, 500, 1000)).isFalse();
      assertThat(reads.areWorthFetching()).isFalse();

      assertThat(reads.isCached(file::number, 0, 1000)).isTrue();
      assertThat(reads.areWorthFetching()).isTrue();

      for (int read = 0; read < 2000; read++) {
        assertThat(reads.isCached(file::number, 0, 1000)).isTrue();
      }
      assertThat(reads.areWorthFetching()).isFalse();
    }
  }

  @Test
  void aReadThatWaitsHoldsUpNoOther() throws InterruptedException {
    var device = new CompletableFuture<Void>();
    reads.elsewhere(device::join, 1000, () -> {});
    reads.elsewhere(() -> {}, 1000, () -> device.complete(null));
    core.take().run();
    assertThat(device).isDone();
  }
}
