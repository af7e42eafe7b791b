package io.tenure.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIf;

/**
 * The native library through its C++ layer, under the address and undefined-behaviour sanitizers.
 * Where the compilers are missing, {@code native/check} reports the skip.
 */
@EnabledIf("hasTools")
class CppConformanceTest extends Conformance {
  static boolean hasTools() throws IOException, InterruptedException {
    return new ProcessBuilder("../native/has-tools").start().waitFor() == 0;
  }

  @Override
  List<String> command(Path folder) throws IOException, InterruptedException {
    Process build =
        new ProcessBuilder("../native/check", "--adapter").redirectErrorStream(true).start();
    String said = new String(build.getInputStream().readAllBytes(), UTF_8);
    assertThat(build.waitFor()).as(said).isZero();
    return List.of("../native/target/address/test/adapter");
  }
}
