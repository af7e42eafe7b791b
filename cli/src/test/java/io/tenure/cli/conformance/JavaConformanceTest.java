package io.tenure.cli.conformance;

import java.nio.file.Path;
import java.util.List;

class JavaConformanceTest extends TransferConformance {
  @Override
  List<String> command(Path folder) {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-XX:TieredStopAtLevel=1",
        "--sun-misc-unsafe-memory-access=allow",
        "-cp",
        System.getProperty("java.class.path"),
        JavaAdapter.class.getName());
  }
}
