package io.tenure.cli.certs;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.Main;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which revocations a new certificate file has. */
class RevokedTest {
  private static final Path RELEASED = Path.of("src/test/resources/authority-0.4.0");

  @TempDir Path old;
  @TempDir Path next;
  private int files;

  @BeforeEach
  void makeAuthorities() {
    assertThat(certs(old, "authority")).isZero();
    assertThat(certs(next, "authority")).isZero();
  }

  @Test
  void thoseOfTheAuthorityThatIsBeingReplacedForAsLongAsItIsTrusted() throws IOException {
    Path dismissed = revoked("operator");
    Path authorities = next.resolve(Authority.CERTIFICATE);
    String alone = Files.readString(authorities);
    trustToo(old);
    assertRefuses(made(next, "host"), dismissed);

    Files.writeString(authorities, alone + Files.readString(old.resolve("revoked.pem")));
    assertThat(read(made(next, "host")).revocations()).isEmpty();
  }

  @Test
  void anOlderReleasesAuthorityIsNotTrustedWithoutItsRevocations() throws IOException {
    trustToo(RELEASED);
    assertThat(certs(next, "host", "eu/h1")).isNotZero();
    Files.copy(RELEASED.resolve("revoked.pem"), next.resolve("revoked-before.pem"));
    assertThat(read(made(next, "host")).revocations()).hasSize(1);
    assertThat(read(made(next, "game-server")).revocations()).as("it may be a host's").hasSize(1);
  }

  @Test
  void aGameServersFileHasThoseOfHosts() throws IOException {
    Path stolen = revoked("host");
    revoked("reader");
    Path renewed = made(old, "game-server");
    assertRefuses(renewed, stolen);
    assertThat(read(renewed).revocations()).hasSize(1);
  }

  @Test
  void thoseOfCertificatesThatHaveLongExpiredAreLeftOut() throws IOException {
    Instant past = Instant.now().minus(Duration.ofDays(2));
    var holder = new Identity(Identity.Kind.READER, "gone");
    Pem expired = Authority.open(old).issue(holder, List.of(), past);
    Path file = Files.writeString(old.resolve("expired.pem"), expired.text());
    assertThat(certs(old, "revoke", file.toString())).isZero();
    assertThat(read(made(old, "host")).revocations()).isEmpty();
  }

  @Test
  void aFileHasRoomForThousands() throws IOException {
    Path host = made(old, "host");
    Path leaked = revoked("reader");
    Files.writeString(host, Files.readString(old.resolve("revoked.pem")).repeat(2_500), APPEND);
    assertRefuses(host, leaked);
  }

  @Test
  void anAuthorityMayBeAppendedToAFileWithNoLastNewline() throws IOException {
    String own = Files.readString(made(old, "game-server")).strip();
    assertThat((own + Files.readString(next.resolve(Authority.CERTIFICATE))).lines())
        .filteredOn("-----BEGIN CERTIFICATE-----"::equals)
        .hasSize(3);
  }

  private void trustToo(Path folder) throws IOException {
    byte[] other = Files.readAllBytes(folder.resolve(Authority.CERTIFICATE));
    Files.write(next.resolve(Authority.CERTIFICATE), other, APPEND);
  }

  private static void assertRefuses(Path holder, Path other) throws IOException {
    Credentials trust = read(holder);
    var certificate = read(other).certificate();
    assertThatThrownBy(() -> trust.vouchFor(certificate)).hasMessageContaining("revoked");
  }

  private Path revoked(String role) {
    Path file = made(old, role);
    assertThat(certs(old, "revoke", file.toString())).isZero();
    return file;
  }

  private Path made(Path folder, String role) {
    String name = "n" + files++;
    assertThat(certs(folder, role, "eu/" + name)).isZero();
    return folder.resolve(role + "-eu-" + name + ".pem");
  }

  private static Credentials read(Path file) throws IOException {
    return CertificateFile.open(file).current();
  }

  private static int certs(Path folder, String... words) {
    String[] args =
        Stream.of(new String[] {"certs"}, words, new String[] {"--dir", folder.toString()})
            .flatMap(Stream::of)
            .toArray(String[]::new);
    return Main.commandLine(args).execute(args);
  }
}
