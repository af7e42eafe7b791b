package io.tenure.cli.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** {@code bin/test} sets the variable to a Python that has protobuf, or reports that none does. */
@EnabledIfEnvironmentVariable(named = "TENURE_PYTHON", matches = ".+")
class PythonConformanceTest extends Conformance {
  @Test
  void passesItsOwnTests(@TempDir Path folder) throws IOException, InterruptedException {
    succeeds(python(folder, "test_client.py").toArray(String[]::new));
  }

  @Override
  List<String> command(Path folder) throws IOException, InterruptedException {
    return python(folder, "conformance.py");
  }

  private static List<String> python(Path folder, String script)
      throws IOException, InterruptedException {
    String schemas = "-I../protocol/src/main/protobuf/tenure";
    var protoc = new ProcessBuilder("protoc", schemas, "--python_out=" + folder, "client.proto");
    assertThat(protoc.start().waitFor()).isZero();
    String python = System.getenv("TENURE_PYTHON");
    return List.of("env", "PYTHONPATH=" + folder, python, "../examples/python/" + script);
  }
}
