package io.tenure.cli.conformance;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIf;

/**
 * The native library through its C++ layer, under the address and undefined-behaviour sanitizers.
 * Where the compilers are missing, {@code native/check} reports the skip.
 */
@EnabledIf("hasTools")
class CppConformanceTest extends TransferConformance {
  static boolean hasTools() throws IOException, InterruptedException {
    return new ProcessBuilder("../native/has-tools").start().waitFor() == 0;
  }

  @Override
  List<String> command(Path folder) throws IOException, InterruptedException {
    succeeds("../native/check", "--adapter");
    return List.of("../native/target/address/test/adapter");
  }
}
