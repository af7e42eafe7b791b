package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PrecedenceTest {
  @Test
  void onlyTheThreadThatClaimsItGoesAheadAndOnlyIfItMay() throws Exception {
    int usual = niceness();

    int ofItsChild =
        onANewThread(
            () -> {
              boolean given = Precedence.claimForThisThread();
              assertThat(niceness()).isEqualTo(given ? Math.max(-20, usual - 10) : usual);
              return onANewThread(PrecedenceTest::niceness);
            });

    assertThat(ofItsChild).isNotNegative();
    assertThat(niceness()).isEqualTo(usual);
  }

  private static <T> T onANewThread(Callable<T> work) throws Exception {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().start(task);
    return task.get();
  }

  private static int niceness() throws Exception {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
