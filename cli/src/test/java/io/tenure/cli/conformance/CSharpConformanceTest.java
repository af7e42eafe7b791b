package io.tenure.cli.conformance;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** The native library through its C# layer. Without the tools, its check reports the skip. */
@EnabledIf("hasTools")
class CSharpConformanceTest extends TransferConformance {
  private static final String DOTNET = "../native/csharp/dotnet";
  private static final String TOOLS =
      "../native/csharp/Tenure.Tools/target/bin/Release/net8.0/Tenure.Tools.dll";

  static boolean hasTools() throws IOException, InterruptedException {
    return new ProcessBuilder("../native/csharp/has-tools").start().waitFor() == 0;
  }

  @Override
  List<String> command(Path folder) throws IOException, InterruptedException {
    succeeds("../native/csharp/check");
    return List.of(DOTNET, TOOLS, "adapter");
  }

  @Test
  void passesItsOwnTests() throws IOException, InterruptedException {
    succeeds(DOTNET, TOOLS, "test", String.join(",", hosts()));
  }
}
