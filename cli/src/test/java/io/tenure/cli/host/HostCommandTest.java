package io.tenure.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host that did start would never return. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostCommandTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          listen: 127.0.0.1:0        | --tag=freedisk=1  | freedisk is built in
          listen: 127.0.0.1:0        | --tag=a=z\uFFFD    | is not text in this locale
          listen: 127.0.0.1:0        | --name=a/b        | cannot name a host
          listen: 127.0.0.1:0        | --join=127.0.0.1  | is not an address such as
          listen: 127.0.0.1:0        | --quota=5         | is not a size
          listen: 0.0.0.0:0          | --tag=rack=r1     | say --insecure
          listen: 0.0.0.0:0          | --insecure        | --advertise
          advertise: 0.0.0.0:7400    | --tag=rack=r1     | cannot dial 0.0.0.0:7400
          advertise: "[::]:7400"     | --tag=rack=r1     | cannot dial [::]:7400
          advertise: 127.0.0.1:0     | --tag=rack=r1     | cannot dial 127.0.0.1:0
          tags: {Rack: r2}           | --tag=rack=r1     | is given twice
          listen: 127.0.0.1:0        | --tag=a=b,ip=c    | ip is built in
          settings: {standing: 0s}   | --tag=rack=r1     | host.yaml:5: settings: standing must be
          settings: {standings: 20s} | --tag=rack=r1     | host.yaml:5: settings.standings: unknown key
          """)
  void badInputIsRefusedBeforeAnythingIsMade(String line, String option, String message)
      throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("host.yaml"),
            "cluster: use\nname: h1\ndata: data\nhttp: 127.0.0.1:0\n" + line);
    String[] args = {"host", file.toString(), option};
    var errors = new StringWriter();
    int status = Main.commandLine(args).setErr(new PrintWriter(errors)).execute(args);
    assertThat(errors.toString()).contains(message);
    assertThat(status).isEqualTo(CommandFailure.BAD_INPUT);
    assertThat(folder.resolve("data")).doesNotExist();
  }

  /** The systemd unit does not start a host again after the status for bad input. */
  @Test
  void aNameWithNoAddressYetIsNotBadInput() throws IOException {
    String data = "--data=" + folder.resolve("data");
    String[] args = {"host", "--cluster=use", "--name=h1", data, "--listen=late.invalid:0"};
    var errors = new StringWriter();
    System.setProperty("jdk.net.hosts.file", Files.createFile(folder.resolve("hosts")).toString());
    try {
      assertThat(Main.commandLine(args).setErr(new PrintWriter(errors)).execute(args)).isOne();
    } finally {
      System.clearProperty("jdk.net.hosts.file");
    }
    assertThat(errors.toString()).contains("late.invalid:0 has no IP address");
  }
}
