package io.tenure.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.host.json.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

class OutputTest {
  @ParameterizedTest
  @ValueSource(ints = {0x1b, 0x7f, 0x85, 0x9b, 0x2028, 0x2029})
  void jsonKeepsAControlCharacterAndDoesNotPrintIt(int control) {
    var printed = new StringWriter();
    var output = new Output();
    output.json = true;
    output.command =
        new CommandLine(CommandSpec.create()).setOut(new PrintWriter(printed)).getCommandSpec();
    String label = "José😀" + Character.toString(control);

    output.print(label, () -> label);

    assertThat(printed.toString()).contains("José😀").doesNotContain(Character.toString(control));
    assertThat(Json.STRICT.readValue(printed.toString(), String.class)).isEqualTo(label);
  }
}
