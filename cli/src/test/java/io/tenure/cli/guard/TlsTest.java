package io.tenure.cli.guard;

import static io.tenure.cli.guard.LocalGroup.tenure;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.HostClient;
import io.tenure.cli.certs.Authority;
import io.tenure.client.Claim;
import io.tenure.client.Options;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.core.wire.LinkHello;
import io.tenure.host.Host;
import io.tenure.host.net.Endpoints;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import io.tenure.protocol.wire.Response;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group with TLS, set up and used through the commands and the client. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsTest {
  @TempDir static Path folder;
  private static LocalGroup group;

  @BeforeAll
  static void start() throws IOException {
    for (String order :
        List.of(
            "authority",
            "host use/h1",
            "host use/h2",
            "host use/h3",
            "host deu/h4",
            "host x/x",
            "operator ann",
            "game-server one",
            "game-server two",
            "reader help",
            "metrics prometheus",
            "limited shop --may post,look --class inventory",
            "limited guilds --may own --class guild")) {
      assertThat(tenure((Object[]) ("certs " + order + " --dir " + folder).split(" ", -1)).status())
          .isZero();
    }
    group = new LocalGroup(folder, folder, file("operator-ann"));
  }

  @AfterAll
  static void stop() throws IOException {
    group.close();
    assertThat(group.bugs).isEmpty();
  }

  @Test
  void aGameServerOwnsAnObjectAndTheHistoryNamesTheOperator() throws IOException {
    try (var tenure = Tenure.connect(options(), context("game-server-one"));
        Owned owned = tenure.activate("inventory", "p1", Claim.FAIL.orCreate())) {
      owned.write(new byte[1 << 20]);
      assertThat(owned.read()).hasSize(1 << 20);
    }
    var history = tenure("config", "history", "--host", url(), "--tls", file("operator-ann"));
    assertThat(history.output()).contains(" ann ");
  }

  @ParameterizedTest
  @CsvSource({
    "operator-ann, GET /v1/classes, 200",
    "game-server-one, GET /v1/classes, 403",
    "game-server-one, POST /v1/config, 403",
    "game-server-one, POST /v1/repair/pause, 403",
    "game-server-one, GET /v1/objects/inventory/p1, 403",
    "game-server-one, POST /v1/sessions, 200",
    "reader-help, GET /v1/catalog/inventory, 200",
    "reader-help, GET /v1/objects/inventory/nobody, 404",
    "reader-help, POST /v1/catalog/inventory, 403",
    "reader-help, POST /v1/sessions, 403",
    "reader-help, GET /, 200",
    "reader-help, GET /console/main.js, 200",
    "reader-help, GET /v1/status, 200",
    "reader-help, GET /v1/config/history, 200",
    "reader-help, GET /v1/classes, 200",
    "reader-help, GET /v1/load, 200",
    "reader-help, POST /v1/classes, 403",
    "reader-help, GET /v1/top, 403",
    "reader-help, GET /v1/history/inventory/p1, 404",
    "metrics-prometheus, GET /metrics, 200",
    "metrics-prometheus, GET /v1/status, 403",
    "metrics-prometheus, GET /v1/objects/inventory/p1, 403",
    "metrics-prometheus, POST /v1/sessions, 403",
    "game-server-one, GET /metrics, 200",
    "operator-ann, GET /v1/top, 200",
    "game-server-one, GET /v1/sessions, 403",
    "limited-shop, GET /v1/objects/inventory/nobody/look, 404",
    "limited-shop, GET /v1/objects/guild/nobody/look, 403",
    "limited-shop, GET /v1/objects/inventory/nobody, 403",
    "limited-shop, GET /v1/catalog/inventory, 403",
    "limited-shop, GET /v1/status, 403",
    "limited-guilds, GET /v1/objects/inventory/nobody/look, 403",
    "host-use-h1, POST /v1/sessions, 403",
    "host-use-h1, POST /v1/config, 403",
    "anonymous, GET /v1/status, 403",
    "anonymous, POST /v1/sessions, 403",
    "anonymous, GET /health, 200",
    "plain, POST /v1/sessions, 403"
  })
  void eachRoleHasItsOwnRoutes(String holder, String call, int status) throws Exception {
    assertThat(http(holder, call, "")).startsWith("HTTP/1.1 " + status);
  }

  @ParameterizedTest
  @CsvSource({
    "POST /v1/repair/resume, Origin: https://localhost, 200",
    "POST /v1/repair/resume, Origin: https://page.example, 403",
    "POST /v1/repair/resume, Origin: null, 403",
    "POST /v1/repair/resume, User-Agent: Mozilla/5.0, 403",
    "GET /v1/classes, Sec-Fetch-Site: cross-site, 403",
    "GET /v1/classes, Sec-Fetch-Site: same-origin, 200"
  })
  void aPageCannotBorrowTheOperatorsCertificate(String call, String header, int status)
      throws Exception {
    assertThat(http("operator-ann", call, header + "\r\n")).startsWith("HTTP/1.1 " + status);
  }

  @Test
  void aLimitedCertificateMakesOnlyItsOwnCallsInItsOwnClasses() throws IOException {
    try (var game = Tenure.connect(options(), context("game-server-one"));
        var shop = Tenure.connect(options(), context("limited-shop"));
        var guilds = Tenure.connect(options(), context("limited-guilds"));
        Owned buyer = game.activate("inventory", "buyer", Claim.FAIL.orCreate())) {
      assertThat(shop.post("inventory", "buyer", "order", Instant.now(), new byte[1])).isTrue();
      assertThat(shop.look("inventory", "buyer").getVersion()).isZero();
      for (Tenure limited : List.of(shop, guilds)) {
        assertThatThrownBy(() -> limited.activate("inventory", "buyer", Claim.TAKE))
            .hasMessageContaining("FORBIDDEN: this certificate may only");
        assertThatThrownBy(() -> limited.mint("inventory")).hasMessageContaining("FORBIDDEN");
      }
      assertThatThrownBy(() -> guilds.post("inventory", "buyer", "k", Instant.now(), new byte[1]))
          .hasMessageContaining("may only own in guild");
      assertThat(buyer.inbox()).hasSize(1);
    }
  }

  @Test
  void aLimitedCertificateOpensNoMoreSessionsThanItsCap() throws Exception {
    tenure(
        "certs",
        "limited",
        "few",
        "--may",
        "own",
        "--class",
        "guild",
        "--sessions",
        "1",
        "--dir",
        folder);

    assertThat(http("limited-few", "POST /v1/sessions", "")).startsWith("HTTP/1.1 200");
    assertThat(http("limited-few", "POST /v1/sessions", "")).doesNotStartWith("HTTP/1.1 200");
    assertThat(http("limited-guilds", "POST /v1/sessions", "")).startsWith("HTTP/1.1 200");
  }

  @Test
  void aRevokedCertificateLosesItsConnectionsAndNoOtherDoes() throws Exception {
    for (String name : List.of("leaked", "fresh")) {
      tenure("certs", "game-server", "same", "--dir", folder, "--out", file(name));
    }
    try (Socket open = connect("leaked", httpPort(group.hosts.getFirst()))) {
      assertThat(http("leaked", "POST /v1/sessions", "")).startsWith("HTTP/1.1 200");
      ((SSLSocket) open).startHandshake();
      assertThat(tenure("certs", "revoke", file("leaked"), "--dir", folder).output())
          .contains("BEGIN X509 CRL");
      Files.writeString(
          file("host-use-h1"),
          Files.readString(folder.resolve("revoked.pem")),
          StandardOpenOption.APPEND);
      open.setSoTimeout(20_000);
      assertThat(open.getInputStream().read()).isEqualTo(-1);
    }
    assertThatThrownBy(() -> http("leaked", "POST /v1/sessions", ""))
        .isInstanceOf(IOException.class);
    assertThat(http("fresh", "POST /v1/sessions", "")).startsWith("HTTP/1.1 200");
    assertThat(tenure("certs", "host", "use/later", "--dir", folder).output())
        .contains("less 1 revoked");
    assertThat(tenure("certs", "revoke", file("authority"), "--dir", folder).status()).isEqualTo(2);
  }

  @Test
  void aClientStopsUsingAHostOnceItHasReadItsRevocation() throws IOException {
    // A copy of the authority keeps this revocation from the other tests.
    Path apart = Files.createDirectory(folder.resolve("apart"));
    for (String name : List.of("authority.pem", "authority.key")) {
      Files.copy(folder.resolve(name), apart.resolve(name));
    }
    for (String host : List.of("h1", "h2", "h3")) {
      tenure("certs", "revoke", file("host-use-" + host), "--dir", apart);
    }
    String revocation = Files.readString(apart.resolve("revoked.pem"));

    // One client alone could be refused because it happened to reconnect.
    for (String name : List.of("wary-1", "wary-2", "wary-3")) {
      CertificateFile own = CertificateFile.open(Files.copy(file("game-server-one"), file(name)));
      try (var game = Tenure.connect(options(), own.context())) {
        Owned owned = game.activate("inventory", name, Claim.FAIL.orCreate());
        owned.write(new byte[1]);
        Files.writeString(own.path(), revocation, StandardOpenOption.APPEND);
        own.reload();

        assertThatThrownBy(() -> owned.write(new byte[2]), "a write to a revoked host")
            .hasMessageContaining("revoked");
      }
    }
    Files.copy(file("operator-ann"), file("archiver"));
    HostClient command = client("archiver", 0);
    command.get("/v1/config", Map.class);
    Files.writeString(file("archiver"), revocation, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> command.get("/v1/config", Map.class)).hasMessageContaining("revoked");

    Files.writeString(file("archiver"), revocation.substring(0, 200), StandardOpenOption.APPEND);
    assertThat(tenure("certs", "show", file("archiver")).output()).contains("cut short");
  }

  @Test
  void anOperatorEndsASessionAndTheLogNamesThem() throws Exception {
    HostClient game = client("game-server-two", 0);
    Object session = game.post("/v1/sessions", Map.of("label", "hung"), Map.class).get("session");
    Path ann = file("operator-ann");
    LocalGroup.until(
        () ->
            assertThat(tenure("session", "list", "--host", url(), "--tls", ann).output())
                .containsPattern(session + " +game-server:two +hung"));

    String log =
        logOf(
            () ->
                assertThat(
                        tenure("session", "end", session, "--host", url(), "--tls", ann).status())
                    .isZero());
    assertThat(log).containsPattern("operator ann at .* POST /v1/sessions/");
    assertThatThrownBy(() -> game.post("/v1/sessions/" + session + "/renew", Map.of(), Map.class))
        .hasMessageContaining("SESSION_EXPIRED");
  }

  @Test
  void anOperatorsEditsAreLoggedOnBothPortsAndAGameServersAreNot() throws Exception {
    Path ann = file("operator-ann");
    String log;
    try (var operator = Tenure.connect(options(), context("operator-ann"));
        var game = Tenure.connect(options(), context("game-server-one"))) {
      log =
          logOf(
              () -> {
                operator
                    .activate("inventory", "edited", Claim.FAIL.orCreate())
                    .writeAndRelease(new byte[1]);
                game.activate("inventory", "played", Claim.FAIL.orCreate())
                    .writeAndRelease(new byte[1]);
                tenure("object", "delete", "inventory/edited", "--host", url(), "--tls", ann);
                assertThatThrownBy(() -> operator.activate("inventory", "a\u2028b", Claim.FAIL));
              });
    }
    assertThat(log)
        .contains(
            "operator ann asks to write inventory/edited",
            "operator ann asks to delete inventory/edited",
            "operator ann asks to activate inventory/a?b")
        .doesNotContain("played");
  }

  @ParameterizedTest
  @ValueSource(strings = {"odd\r", "odd\uFFFD"})
  void anOperatorReachesAnIdThatLooksSpoilt(String id) throws IOException {
    try (var game = Tenure.connect(options(), context("game-server-one"))) {
      game.activate("inventory", id, Claim.FAIL.orCreate()).writeAndRelease(new byte[1]);
    }
    Path ann = file("operator-ann");
    String name = "inventory/" + id;

    assertThat(tenure("object", "show", name, "--host", url(), "--tls", ann).output())
        .contains("add --verbatim");
    for (String verb : List.of("show", "delete")) {
      assertThat(tenure("object", verb, name, "--verbatim", "--host", url(), "--tls", ann).status())
          .isZero();
    }
  }

  @Test
  void anUpdateNeedsItsOwnRightAndNamesItsCaller() throws IOException {
    tenure("certs", "limited", "tool", "--may", "look,update", "--dir", folder);
    try (var game = Tenure.connect(options(), context("game-server-one"));
        var shop = Tenure.connect(options(), context("limited-shop"));
        var tool = Tenure.connect(options(), context("limited-tool"))) {
      game.activate("inventory", "updated", Claim.FAIL.orCreate()).writeAndRelease(new byte[1]);
      assertThatThrownBy(() -> shop.update("inventory", "updated", _ -> new byte[2]))
          .hasMessageStartingWith("FORBIDDEN");
      assertThat(tool.update("inventory", "updated", _ -> new byte[3]).getVersion()).isEqualTo(2);
      assertThatThrownBy(() -> tool.claimDue("inventory", Duration.ZERO))
          .hasMessageStartingWith("FORBIDDEN");
    }
    Path ann = file("operator-ann");
    assertThat(
            tenure("object", "show", "inventory/updated", "--host", url(), "--tls", ann).output())
        .contains("limited:tool");

    Path state = Files.writeString(folder.resolve("state"), "x");
    assertThat(
            logOf(
                () ->
                    tenure(
                        "object",
                        "write",
                        "inventory/updated",
                        state,
                        "--host",
                        url(),
                        "--tls",
                        ann)))
        .contains("operator ann asks to update inventory/updated")
        .doesNotContain("asks to activate");
  }

  @Test
  void aLimitedOwnerMayDeleteButNotErase() {
    tenure("certs", "limited", "owner", "--may", "own", "--dir", folder);
    HostClient owner = client("limited-owner", 0);
    Object session = owner.post("/v1/sessions", Map.of(), Map.class).get("session");
    String object = "/v1/objects/inventory/limited/";
    var claim = Map.of("session", session, "request", 1, "create", true);
    LocalGroup.until(() -> owner.post(object + "activate", claim, Map.class));
    Object epoch = owner.post(object + "activate", claim, Map.class).get("epoch");

    var erasure = Map.of("session", session, "epoch", epoch, "erase", true);
    assertThatThrownBy(() -> owner.post(object + "delete", erasure, Map.class))
        .hasMessageContaining("may not erase");
    assertThatThrownBy(
            () -> owner.post(object + "erase", Map.of("session", session, "request", 9), Map.class))
        .hasMessageContaining("may not erase");
    owner.post(object + "delete", Map.of("session", session, "epoch", epoch), Map.class);
  }

  @Test
  void aCallerThatShutsDownItsSendingSideRightAfterTheHandshakeIsAnswered() throws Exception {
    InetSocketAddress port = httpPort(group.hosts.getFirst());
    for (int tries = 0; tries < 10; tries++) {
      try (var plain = new Socket(port.getAddress(), port.getPort());
          var secure =
              context("operator-ann")
                  .getSocketFactory()
                  .createSocket(plain, "localhost", plain.getLocalPort(), false)) {
        plain.setTcpNoDelay(true);
        secure.getOutputStream().write("GET /live HTTP/1.1\r\n\r\n".repeat(2).getBytes(US_ASCII));
        plain.shutdownOutput();

        String answers = new String(secure.getInputStream().readAllBytes(), UTF_8);
        assertThat(answers.split("HTTP/1.1 200", -1)).hasSize(3);
      }
    }
  }

  private static String logOf(Runnable calls) {
    var log = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      calls.run();
    } finally {
      System.setErr(usual);
    }
    return log.toString(UTF_8);
  }

  @Test
  void aSessionAnswersOnlyToTheCertificateThatOpenedIt() {
    Object session =
        client("game-server-one", 0).post("/v1/sessions", Map.of(), Map.class).get("session");
    var claim = Map.of("session", session, "request", 1, "create", true);
    // At every host, so that the call is both served at once and passed on.
    for (int host = 0; host < 3; host++) {
      HostClient other = client("game-server-two", host);
      for (Runnable call :
          List.<Runnable>of(
              () -> other.post("/v1/objects/inventory/p2/activate", claim, Map.class),
              () -> other.post("/v1/sessions/" + session + "/renew", Map.of(), Map.class),
              () -> other.delete("/v1/sessions/" + session, Map.class))) {
        LocalGroup.until(() -> assertThatThrownBy(call::run).hasMessageContaining("FORBIDDEN"));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "game-server-one, needs the role host",
    "operator-ann, needs the role host",
    "anonymous, none was shown",
    "plain, only TLS"
  })
  void onlyAHostMaySpeakToAHostAsOne(String holder, String refusal) throws Exception {
    try (Socket socket = connect(holder, Endpoints.resolve(group.hosts.getFirst().address()))) {
      socket.getOutputStream().write("TNH1".getBytes(US_ASCII));
      var in = new DataInputStream(socket.getInputStream());
      assertThat(LinkHello.parseFrom(in.readNBytes(in.readInt())).getRefusal()).contains(refusal);
      assertThat(in.read()).isEqualTo(-1);
    }
  }

  @Test
  void aClientIsToldWhatIsWrong() throws Exception {
    Options brief = options().withTimeout(Duration.ofSeconds(3));
    assertThatThrownBy(() -> Tenure.connect(brief)).hasMessageContaining("only TLS");

    Path other = folder.resolve("other");
    tenure("certs", "authority", "--dir", other);
    tenure("certs", "game-server", "eve", "--dir", other);
    assertThatThrownBy(() -> Tenure.connect(brief, context("other/game-server-eve")))
        .hasMessageContaining("from an authority that the file here does not hold");

    // It trusts the hosts, but they have no reason to trust it.
    Files.writeString(
        file("stranger"),
        Files.readString(file("other/game-server-eve")) + Files.readString(file("authority")));
    assertThatThrownBy(() -> client("stranger", 0).get("/v1/config", Map.class))
        .hasMessageContaining("the group's own authority");

    Pem old =
        Authority.open(folder)
            .issue(
                new Identity(Identity.Kind.OPERATOR, "old"),
                List.of(),
                Instant.now().minusSeconds(60));
    Files.writeString(file("old"), old.text());
    assertThat(tenure("status", "--host", url(), "--tls", file("old")).output())
        .contains("old.pem: the certificate expired at");
  }

  @Test
  void aHostTakesUpAReplacedFileAndOutlivesABadOne() throws Exception {
    tenure("certs", "host", "use/h1", "--dir", folder, "--out", file("renewed"));
    X509Certificate renewed = CertificateFile.open(file("renewed")).current().certificate();
    assertThat(served(group.hosts.getFirst())).isNotEqualTo(renewed);
    Files.move(file("renewed"), file("host-use-h1"), StandardCopyOption.ATOMIC_MOVE);
    LocalGroup.until(() -> assertThat(served(group.hosts.getFirst())).isEqualTo(renewed));

    Path copy = Files.copy(file("host-use-h1"), file("copy"));
    CertificateFile held = CertificateFile.open(copy);
    for (String unfit : List.of("", Files.readString(file("operator-ann")))) {
      Files.writeString(copy, unfit);
      assertThatThrownBy(held::reload).hasMessageContaining("copy.pem");
      assertThat(held.current().certificate()).isEqualTo(renewed);
    }
  }

  @Test
  void aRenewalBindsARunningHostsCertificateAndThatIsRenewedInTurn() throws Exception {
    Path own = unbound("own");
    try (Host host = group.start(folder, "jpn", "h9", List.of(), own)) {
      var operator = new HostClient(host.httpUrl(), file("operator-ann"), Duration.ofSeconds(30));
      assertThatThrownBy(() -> operator.post("/v1/cluster/init", Map.of(), Map.class))
          .hasMessageContaining("bound to no host");
      for (int renewal = 0; renewal < 2; renewal++) {
        tenure("certs", "host", "jpn/h9", "--dir", folder, "--out", file("bound"));
        X509Certificate bound = CertificateFile.open(file("bound")).current().certificate();
        assertThat(served(host)).isNotEqualTo(bound);
        Files.move(file("bound"), own, StandardCopyOption.ATOMIC_MOVE);
        LocalGroup.until(() -> assertThat(served(host)).isEqualTo(bound));
      }
    }
  }

  @Test
  void aNewGroupRefusesAnUnboundCertificateFromTheStart() throws Exception {
    unbound("any");
    try (Socket socket = connect("any", Endpoints.resolve(group.hosts.getFirst().address()))) {
      socket.getOutputStream().write("TNH1".getBytes(US_ASCII));
      var in = new DataInputStream(socket.getInputStream());
      assertThat(LinkHello.parseFrom(in.readNBytes(in.readInt())).getRefusal())
          .contains("bound to no host", "tenure certs host CLUSTER/HOST");
    }
    assertThat(tenure("certs", "host", "all", "--dir", folder).output()).contains("CLUSTER/HOST");
    assertThat(file("host-all")).doesNotExist();
  }

  private static Path unbound(String name) throws IOException {
    var holder = new Identity(Identity.Kind.HOST, name);
    Pem pem =
        Authority.open(folder).issue(holder, List.of("127.0.0.1"), Instant.now().plusSeconds(3600));
    return Files.writeString(file(name), pem.text());
  }

  @Test
  void aConnectionEndsWithItsCertificate() throws Exception {
    var holder = new Identity(Identity.Kind.GAME_SERVER, "brief");
    Files.writeString(
        file("brief"),
        Authority.open(folder).issue(holder, List.of(), Instant.now().plusSeconds(5)).text());
    try (Socket socket = connect("brief", Endpoints.resolve(group.hosts.getFirst().address()))) {
      socket.getOutputStream().write("TNC1\0\0\0\2\10\1".getBytes(US_ASCII));
      var in = new DataInputStream(socket.getInputStream());
      assertThat(Response.parseFrom(in.readNBytes(in.readInt())).hasDone()).as("the ping").isTrue();
      assertThat(in.read()).isEqualTo(-1);
    }
  }

  @Test
  void keysAreTheOwnersAloneAndAreNeverOverwritten() throws Exception {
    String made = tenure("certs", "operator", "bob", "--dir", folder).output().strip();
    char[] password = made.substring(made.lastIndexOf(' ') + 1).toCharArray();
    Path browser = folder.resolve("operator-bob.p12");
    assertThat(KeyStore.getInstance(browser.toFile(), password).isKeyEntry("tenure bob")).isTrue();
    for (Path secret : List.of(browser, file("operator-bob"), folder.resolve("authority.key"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
    String before = Files.readString(file("operator-bob"));
    assertThat(tenure("certs", "operator", "bob", "--dir", folder).status()).isOne();
    assertThat(tenure("certs", "authority", "--dir", folder).output())
        .contains("never overwritten");
    assertThat(file("operator-bob")).hasContent(before);
  }

  @ParameterizedTest
  @CsvSource({
    "operator-ann, 127.0.0.1:1, a host needs one from",
    "host-x-x, h1.invalid:1, tenure certs host --address h1.invalid",
    "authority, 127.0.0.1:1, it must hold a key"
  })
  void aHostDoesNotStartWithAnUnfitFile(String holder, String advertise, String message) {
    Path data = folder.resolve("unused");
    var ran =
        tenure(
            "host",
            "--cluster=x",
            "--name=x",
            "--listen=127.0.0.1:0",
            "--http=127.0.0.1:0",
            "--data",
            data,
            "--advertise",
            advertise,
            "--tls",
            file(holder));
    assertThat(ran.output()).contains(message);
    assertThat(data).doesNotExist();
  }

  private static X509Certificate served(Host host) {
    try (var socket = (SSLSocket) connect("operator-ann", httpPort(host))) {
      return (X509Certificate) socket.getSession().getPeerCertificates()[0];
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    } catch (Exception failed) {
      throw new IllegalStateException(failed);
    }
  }

  private static String http(String holder, String call, String headers) throws Exception {
    try (Socket socket = connect(holder, httpPort(group.hosts.getFirst()))) {
      String request =
          call + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n" + headers + "\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Socket connect(String holder, InetSocketAddress to) throws Exception {
    SocketFactory sockets =
        switch (holder) {
          case "plain" -> SocketFactory.getDefault();
          case "anonymous" -> {
            TrustManager[] trust = {CertificateFile.open(file("operator-ann")).current().trust()};
            var keyless = SSLContext.getInstance("TLS");
            keyless.init(null, trust, null);
            yield keyless.getSocketFactory();
          }
          default -> context(holder).getSocketFactory();
        };
    return sockets.createSocket(to.getAddress(), to.getPort());
  }

  private static InetSocketAddress httpPort(Host host) {
    return new InetSocketAddress(
        URI.create(host.httpUrl()).getHost(), URI.create(host.httpUrl()).getPort());
  }

  private static HostClient client(String holder, int host) {
    return new HostClient(group.hosts.get(host).httpUrl(), file(holder), Duration.ofSeconds(30));
  }

  private static SSLContext context(String holder) throws IOException {
    return CertificateFile.open(file(holder)).context();
  }

  private static Options options() {
    return Options.of(List.of(group.address(0)));
  }

  private static String url() {
    return group.hosts.getFirst().httpUrl();
  }

  private static Path file(String holder) {
    return folder.resolve(holder + ".pem");
  }
}
