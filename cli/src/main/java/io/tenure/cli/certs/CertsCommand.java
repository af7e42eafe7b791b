package io.tenure.cli.certs;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.HostSpec;
import io.tenure.host.tls.HostNames;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Identity.Kind;
import io.tenure.protocol.tls.Pem;
import io.tenure.protocol.tls.Rights;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure certs}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
    name = "certs",
    description = "Make the authority and certificates for TLS.",
    subcommands = ReissueCommand.class)
public final class CertsCommand implements Subcommand {
  static final Duration USUAL_LIFE = Duration.ofDays(365);
  private static final Duration LONGEST = Duration.ofDays(7300);

  static final class Folder {
    @Option(names = "--dir", paramLabel = "D", description = "The authority's folder: certs.")
    Path path = Path.of("certs");

    Pem issue(Identity holder, List<String> addresses, Duration life) {
      Authority authority = Authority.open(path);
      return authority
          .issue(holder, addresses, Instant.now().plus(checked(life)))
          .plus(new Revoked(path).neededBy(holder.kind(), authority.trusted()));
    }
  }

  static final class Order {
    @Parameters(paramLabel = "NAME", description = "The holder's name, such as alice or eu/h1.")
    String name;

    @Mixin Folder folder;

    @Option(names = "--out", paramLabel = "FILE", description = "Default: D/ROLE-NAME.pem.")
    @Nullable Path out;

    @Option(names = "--valid", paramLabel = "TIME", description = "How long. Default: 365d.")
    Duration life = USUAL_LIFE;

    Path file(Kind kind) {
      return out != null ? out : folder.path.resolve(Authority.fileName(holder(kind)));
    }

    Pem issue(Kind kind, List<String> addresses) {
      return issue(holder(kind), addresses);
    }

    Pem issue(Identity holder, List<String> addresses) {
      return folder.issue(holder, addresses, life);
    }

    private Identity holder(Kind kind) {
      return CertsCommand.holder(kind, name);
    }
  }

  static Identity holder(Kind kind, String name) {
    try {
      Stream.of(name.split("/", 2)).forEach(part -> HostSpec.checkName("certificate", part));
      if (name.length() > 64) {
        throw new IllegalArgumentException("a certificate's name has at most 64 characters");
      }
    } catch (IllegalArgumentException bad) {
      throw CommandFailure.badInput(String.valueOf(bad.getMessage()));
    }
    return new Identity(kind, name);
  }

  record Made(String certificate, String key) {}

  record Browser(String file, String password) {}

  record Shown(
      String file,
      String role,
      String name,
      String expires,
      List<String> addresses,
      List<String> authorities,
      @Nullable String may,
      int revocations,
      @Nullable Browser browser) {
    String text() {
      return "%s: %s %s%s, until %s, trusting %s%s"
          .formatted(
              file,
              role,
              name,
              (addresses.isEmpty() ? "" : " at " + String.join(", ", addresses))
                  + (may == null ? "" : ", may " + may),
              expires,
              String.join(" and ", authorities)
                  + (revocations == 0 ? "" : ", less " + revocations + " revoked"),
              browser == null
                  ? ""
                  : "\n%s: the same for a browser. Its password, shown only now: %s"
                      .formatted(browser.file(), browser.password()));
    }
  }

  @Command(description = "Make the group's authority, once.")
  void authority(
      @Mixin Folder folder,
      @Option(
              names = "--valid",
              paramLabel = "TIME",
              defaultValue = "3650d",
              description = "How long. Default: 3650d.")
          Duration life,
      @Mixin Output output) {
    Authority.create(folder.path, checked(life));
    var made =
        new Made(
            folder.path.resolve(Authority.CERTIFICATE).toString(),
            folder.path.resolve(Authority.KEY).toString());
    output.print(
        made,
        () ->
            "Made %s and %s. Keep the key off the hosts: whoever has it can take any role."
                .formatted(made.certificate(), made.key()));
  }

  @Command(description = "Make a certificate for a host, which is named as CLUSTER/HOST.")
  void host(
      @Mixin Order order,
      @Option(
              names = "--address",
              split = ",",
              paramLabel = "A",
              description = "The names and IP addresses that it is reached at, besides loopback.")
          @Nullable List<String> addresses,
      @Mixin Output output) {
    Stream<String> given = addresses == null ? Stream.empty() : addresses.stream();
    var all = Stream.concat(given, Stream.of("localhost", "127.0.0.1")).distinct().toList();
    if (!order.name.contains("/")) {
      throw CommandFailure.badInput(
          "name it CLUSTER/HOST, such as eu/h1: each host needs a certificate of its own");
    }
    make(Kind.HOST, all, order, output);
  }

  @Command(description = "Make a certificate for an operator, and a copy for their browser.")
  void operator(@Mixin Order order, @Mixin Output output)
      throws GeneralSecurityException, IOException {
    makeForAPerson(Kind.OPERATOR, order, output);
  }

  @Command(name = "game-server", description = "Make a certificate for a game server.")
  void gameServer(@Mixin Order order, @Mixin Output output) {
    make(Kind.GAME_SERVER, List.of(), order, output);
  }

  @Command(description = "Make a certificate that can read objects and use the console.")
  void reader(@Mixin Order order, @Mixin Output output)
      throws GeneralSecurityException, IOException {
    makeForAPerson(Kind.READER, order, output);
  }

  @Command(description = "Make a certificate that can read /metrics and nothing else.")
  void metrics(@Mixin Order order, @Mixin Output output) {
    make(Kind.METRICS, List.of(), order, output);
  }

  @Command(
      description = "Make a certificate for a game server or shop that may do only some things.")
  void limited(
      @Mixin Order order,
      @Option(
              names = "--may",
              required = true,
              split = ",",
              paramLabel = "USE",
              description = "Any of own, look, post and update.")
          List<Rights.Use> uses,
      @Option(
              names = "--class",
              split = ",",
              paramLabel = "CLASS",
              description = "Only in these classes. Default: all.")
          @Nullable List<String> classes,
      @Option(
              names = "--sessions",
              paramLabel = "N",
              description = "The most sessions that its name may have in a cluster.")
          @Nullable Integer sessions,
      @Mixin Output output) {
    if (sessions != null && (sessions < 1 || sessions > 999_999_999)) {
      throw CommandFailure.badInput("--sessions takes a number from 1, of at most nine digits");
    }
    Rights rights;
    try {
      rights =
          new Rights(
              Set.copyOf(uses),
              classes == null ? Set.of() : Set.copyOf(classes),
              sessions == null ? 0 : sessions);
    } catch (IllegalArgumentException bad) {
      throw CommandFailure.badInput("--class takes the names of classes, such as inventory,guild");
    }
    var holder = new Identity(Kind.LIMITED, order.holder(Kind.LIMITED).name(), rights);
    SecretFiles.create(order.file(Kind.LIMITED), order.issue(holder, List.of()));
    print(order.file(Kind.LIMITED), null, output);
  }

  @Command(description = "Revoke one certificate. Append what this prints to every host's file.")
  void revoke(
      @Parameters(paramLabel = "FILE") Path file, @Mixin Folder folder, @Mixin Output output) {
    Pem added = Authority.open(folder.path).revoke(file, folder.path);
    output.progress(
        "Hosts refuse "
            + file
            + " once this is appended to their own files. Those made from now on have it");
    output.print(added, () -> added.text().stripTrailing());
  }

  @Command(
      description =
          "Check a certificate's file or folder, and say whose it is and when it expires.")
  void show(@Parameters(paramLabel = "FILE") Path file, @Mixin Output output) {
    print(file, null, output);
  }

  private static void make(Kind kind, List<String> addresses, Order order, Output output) {
    SecretFiles.create(order.file(kind), order.issue(kind, addresses));
    print(order.file(kind), null, output);
  }

  /** With a copy for their browser. */
  private static void makeForAPerson(Kind kind, Order order, Output output)
      throws GeneralSecurityException, IOException {
    Path file = order.file(kind);
    Path copy = Path.of(file.toString().replaceFirst("\\.pem$", "") + ".p12");
    SecretFiles.requireAbsent(file, copy);
    Pem pem = order.issue(kind, List.of());
    String password = HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    SecretFiles.create(file, pem);
    SecretFiles.create(copy, pkcs12(pem, order.name, password.toCharArray()));
    print(file, new Browser(copy.toString(), password), output);
  }

  private static void print(Path file, @Nullable Browser browser, Output output) {
    try {
      Credentials read = CertificateFile.open(file).current();
      HostNames names = HostNames.of(read.certificate());
      var shown =
          new Shown(
              file.toString(),
              read.identity().kind().toString(),
              read.identity().name(),
              read.expiry().toString(),
              names.addresses(),
              read.authorities().stream().map(a -> a.getSubjectX500Principal().getName()).toList(),
              switch (read.identity().kind()) {
                case LIMITED -> read.identity().rights().toString();
                case HOST ->
                    "speak as " + names.host().map(host -> host + " alone").orElse("any host");
                case OPERATOR, GAME_SERVER, READER, METRICS -> null;
              },
              read.revocations().size(),
              browser);
      output.print(shown, shown::text);
    } catch (IOException unfit) {
      throw CommandFailure.refused(String.valueOf(unfit.getMessage()));
    }
  }

  private static byte[] pkcs12(Pem pem, String name, char[] password)
      throws GeneralSecurityException, IOException {
    List<X509Certificate> chain = pem.certificates().subList(0, 2);
    var store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "tenure " + name, pem.keyOf(chain.getFirst()), password, chain.toArray(Certificate[]::new));
    var bytes = new ByteArrayOutputStream();
    store.store(bytes, password);
    return bytes.toByteArray();
  }

  private static Duration checked(Duration life) {
    if (life.compareTo(Duration.ofSeconds(10)) < 0 || life.compareTo(LONGEST) > 0) {
      throw CommandFailure.badInput("--valid must be from 10s to 7300d");
    }
    return life;
  }
}
