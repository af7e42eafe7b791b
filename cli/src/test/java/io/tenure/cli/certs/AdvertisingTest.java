package io.tenure.cli.certs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.host.Host;
import io.tenure.host.HostSpec;
import io.tenure.protocol.tls.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host listens on a name, and is not told what to advertise. */
class AdvertisingTest {
  private static final Duration LIFE = Duration.ofDays(90);

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({", 127.0.0.1", "localhost 127.0.0.1, 127.0.0.1", "localhost, localhost"})
  void itGivesItsIpAddressUnlessItsCertificateIsOnlyForTheName(String certified, String advertised)
      throws IOException {
    var named = new Address("localhost:0");
    var spec =
        new HostSpec(
            null,
            "eu",
            "h1",
            folder.resolve("data"),
            named,
            null,
            named,
            List.of(),
            Map.of(),
            OptionalLong.empty(),
            Settings.DEFAULTS,
            certified == null ? null : certificate(certified.split(" ")),
            false,
            null);
    try (Host host = Host.start(spec, _ -> {})) {
      assertThat(host.address().text()).matches(advertised + ":[1-9][0-9]*");
      assertThat(host.httpUrl()).contains("//" + advertised + ":");
    }
  }

  private Path certificate(String... names) throws IOException {
    var identity = new Identity(Identity.Kind.HOST, "h1");
    var pem =
        Authority.create(folder, LIFE).issue(identity, List.of(names), Instant.now().plus(LIFE));
    return Files.writeString(folder.resolve("host.pem"), pem.text());
  }
}
