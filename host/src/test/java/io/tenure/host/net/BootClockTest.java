package io.tenure.host.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class BootClockTest {
  private static final Path COMPILER = Path.of("/usr/bin/cc");

  @Test
  void aWallClockThatIsSetAheadPassesNoTimeEvenIfTheUptimeFollowsIt(@TempDir Path folder)
      throws Exception {
    assumeTrue(Files.isExecutable(COMPILER), "needs a C compiler");
    String source = Path.of(BootClockTest.class.getResource("set-ahead.c").toURI()).toString();
    String library = folder.resolve("set-ahead.so").toString();
    outputOf(new ProcessBuilder(COMPILER.toString(), "-shared", "-fPIC", source, "-o", library));

    var java =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            SetAhead.class.getName());
    java.environment().put("LD_PRELOAD", library);
    java.environment().put("SET_AHEAD", folder.resolve("now").toString());

    assertThat(outputOf(java)).contains("half hours by the wall: 2, by the host: 0");
  }

  private static String outputOf(ProcessBuilder command) throws Exception {
    Process process = command.redirectErrorStream(true).start();
    var output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  static final class SetAhead {
    static void main() throws IOException {
      try (var loop = new Loop(_ -> System.exit(1))) {
        long wall = loop.wallMillis();
        long host = loop.nowNanos();
        Files.createFile(Path.of(System.getenv("SET_AHEAD")));
        System.out.printf(
            "half hours by the wall: %d, by the host: %d%n",
            Duration.ofMillis(loop.wallMillis() - wall).toMinutes() / 30,
            Duration.ofNanos(loop.nowNanos() - host).toMinutes() / 30);
      }
    }
  }
}
