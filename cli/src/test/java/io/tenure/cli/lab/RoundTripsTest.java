package io.tenure.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoundTripsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF# from; a sheet\r\nregion,use,deu\r\nuse,0,91.5\r\ndeu,90,0\r\n",
        "region;use;deu\nuse;0;91.5\n;;\ndeu;90;0",
        "\tuse\tdeu\nuse\t0\t91.5\ndeu\t90\t0",
        "\"region\",\"use\",\"deu\",\n\"use\",\"0\",\"9.15E+01\",\n\"deu\",\"90\",\"0\",\n"
      })
  void readsWhatSpreadsheetsSave(String text) throws IOException {
    RoundTrips table = RoundTrips.read(Files.writeString(folder.resolve("rtt.csv"), text));
    assertThat(table.names()).containsExactly("use", "deu");
    assertThat(table.millis("use", "deu")).isEqualTo(91.5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                    | rtt.csv: expected a heading
          region;use/use;91,5   | rtt.csv:2: '91,5' is not
          region,USE/use,0      | rtt.csv:2: 'use' is not among the headings [USE]
          """)
  void namesTheFault(String lines, String message) throws IOException {
    Path file = Files.writeString(folder.resolve("rtt.csv"), lines.replace('/', '\n'));
    assertThatThrownBy(() -> RoundTrips.read(file)).hasMessageContaining(message);
  }
}
