package io.tenure.cli.conformance;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.Main;
import io.tenure.cli.certs.SecretFolder;
import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.protocol.Ids;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Pem;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import io.tenure.protocol.wire.Tenancy;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.cert.jcajce.JcaX509CRLConverter;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The duties of docs/wire.md, which a client in any language must meet against real hosts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class Conformance {
  static final Duration TTL = Duration.ofSeconds(4);
  private static final String TOPOLOGY =
      """
      clusters: {eu: {hosts: 4}}
      joined: [eu]
      shards: 8
      settings: {session-ttl: 4s}
      java-options: [-XX:TieredStopAtLevel=1]
      classes:
        inventory: {survive: rack}
      """;

  List<String> command;
  private Lab lab;
  private AutoCloseable cluster;
  Tenure rival;
  Tap tap;
  Candidate client;
  String id;

  /** What starts the client's adapter. It may use the folder. {@code -Dadapter} overrides it. */
  abstract List<String> command(Path folder) throws Exception;

  @BeforeAll
  void up(@TempDir Path folder) throws Exception {
    String own = System.getProperty("adapter");
    command = own == null ? command(folder) : List.of(own);
    cluster = start(folder);
    rival = Tenure.connect(hosts().toArray(String[]::new));
  }

  @AfterAll
  void down() throws Exception {
    if (cluster != null) {
      rival.close();
      cluster.close();
    }
  }

  AutoCloseable start(Path folder) throws IOException {
    lab = Lab.temporary(Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY), folder, _ -> {});
    return lab;
  }

  /** The save takes effect, and the client is left unsure of that. */
  void saveUnknown(String line) {
    leaveSavesUnknown();
    assertThat(client.ask(line)).isEqualTo("error UNKNOWN");
    tap.filter(Tap.Exchange::response);
  }

  private void leaveSavesUnknown() {
    var attempts = new AtomicInteger();
    tap.filter(
        call -> {
          if (!call.request().hasWrite() && !call.request().hasTransact()) {
            return call.response();
          }
          return attempts.incrementAndGet() == 1
              ? refuse(call, ErrorCode.UNKNOWN)
              : refuseForAMinute(call, ErrorCode.RULES_UNMET);
        });
  }

  static Response refuseForAMinute(Tap.Exchange call, ErrorCode code) {
    var failure = Failure.newBuilder().setCode(code).setRetryAfterMs(60_000);
    return call.response().toBuilder().setFailure(failure).build();
  }

  @BeforeEach
  void connect(TestInfo test) throws IOException {
    id = "Zoë/" + test.getDisplayName();
    tap = new Tap(hosts());
    client = new Candidate(command, tap.addresses());
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
    tap.close();
  }

  @Test
  void savesReleasesAndDeletes() {
    assertThat(activate("fail")).isEqualTo("error NOT_FOUND");
    create();
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 1");
    assertThat(client.ask("write", id, "shield")).isEqualTo("ok 2");
    assertThat(client.ask("read", id)).isEqualTo("ok shield");
    assertThat(client.ask("release", id)).isEqualTo("ok");
    assertThat(status()).isEqualTo("ok gone");
    try (Owned other = rival.activate("inventory", id)) {
      assertThat(other.state()).asString(UTF_8).isEqualTo("shield");
      assertThat(activate("fail")).isEqualTo("error OWNED");
    }
    assertThat(activate("fail")).isEqualTo("ok 2 shield");
    assertThat(client.ask("delete", id)).isEqualTo("ok");
    assertThat(activate("fail")).isEqualTo("error NOT_FOUND");
  }

  @Test
  void savesAndReleasesInOneCallEvenIfItsAnswerIsLost() {
    create();
    assertRepeatedUnchanged(Response::hasWritten, "write-and-release " + id + " sword");
    assertThat(status()).isEqualTo("ok gone");
    assertThat(rival.activate("inventory", id).state()).asString(UTF_8).isEqualTo("sword");
  }

  @Test
  void datesEachClaimWithTheHighestPositionThatItHasHad() {
    long later = 1L << 50;
    var dates = new CopyOnWriteArrayList<Long>();
    tap.filter(
        call -> {
          if (call.response().hasGrant()) {
            dates.add(call.request().getPosition());
            if (dates.size() == 1) {
              var tooOld = Failure.newBuilder().setCode(ErrorCode.UNAVAILABLE).setPosition(later);
              return call.response().toBuilder().setFailure(tooOld).build();
            }
          }
          return call.response();
        });
    create();
    assertThat(client.ask("mint inventory")).startsWith("ok");
    assertThat(dates.getFirst()).isStrictlyBetween(0L, later);
    assertThat(dates.subList(1, dates.size())).containsOnly(later);
  }

  @Test
  void believesASeedThatAnswersAloneOnlyIfItIsOfTheGroupNamed() throws IOException {
    String group = Ids.groupTagOf(client.ask("mint inventory").substring("ok ".length()));
    try (var dead = new Tap(hosts().subList(1, 3))) {
      dead.filter(
          _ -> {
            throw new IOException("down");
          });
      var seeds = new ArrayList<>(dead.addresses());
      seeds.add(tap.addresses().getFirst());
      assertThat(Candidate.complaint(command, seeds, Map.of())).contains("UNAVAILABLE: ", "seeds");
      assertThat(Candidate.complaint(command, seeds, Map.of("ADAPTER_GROUP", "other")))
          .contains("UNAVAILABLE: ", "group other");
      assertThat(new Candidate(command, seeds, Map.of("ADAPTER_GROUP", group)).quit()).isZero();
    }
  }

  @Test
  void needsItsGroupBeyondLoopbackWithoutTls() throws IOException {
    String group = Ids.groupTagOf(client.ask("mint inventory").substring("ok ".length()));
    var seeds =
        List.of(hosts().getFirst(), hosts().getLast().replace("127.0.0.1", "[::ffff:127.0.0.1]"));
    assertThat(Candidate.complaint(command, seeds, Map.of()))
        .contains("`tenure status`", "TENURE_GROUP");
    assertThat(new Candidate(command, seeds, Map.of("TENURE_GROUP", group)).quit()).isZero();
  }

  @Test
  void saysSoIfEveryHostForbidsItsConnection() throws IOException {
    tap.filter(call -> refuse(call, ErrorCode.FORBIDDEN).toBuilder().clearId().build());
    assertThat(Candidate.complaint(command, tap.addresses(), Map.of())).contains("FORBIDDEN: ");
  }

  @Test
  void prefetchesWithoutCreatingAndMintsWithAState() {
    assertThat(client.ask("prefetch inventory", id)).isEqualTo("ok true");
    assertThat(activate("fail")).isEqualTo("error NOT_FOUND");
    assertThat(client.ask("prefetch nonesuch", id)).isEqualTo("error INVALID");
    String minted = client.ask("mint inventory coins").substring("ok ".length());
    assertThat(client.ask("read", minted)).isEqualTo("ok coins");
    assertThat(client.ask("write", minted, "more")).isEqualTo("ok 2");
  }

  @Test
  void deletesWhatAnUnknownMintHasMade() {
    var minted = new AtomicReference<String>();
    tap.filter(
        call -> {
          if (!call.request().hasMint() || !call.response().hasGrant()) {
            return call.response();
          }
          minted.set(call.response().getGrant().getId());
          return refuse(call, ErrorCode.UNKNOWN);
        });
    assertThat(client.ask("mint inventory coins")).isEqualTo("error UNKNOWN");
    until(
        () ->
            assertThat(client.ask("activate inventory", minted.get(), "fail"))
                .isEqualTo("error NOT_FOUND"));
  }

  @Test
  void deletesItInItsNextSessionOnceTheClassCanBeSaved() {
    String minted = mintAsTheSessionEndsAndTheRulesAreUnmet();
    until(() -> assertAbsent(minted));
  }

  @Test
  void doesThatBeforeItQuits() {
    String minted = mintAsTheSessionEndsAndTheRulesAreUnmet();
    assertThat(client.quit()).isZero();
    assertAbsent(minted);
  }

  @Test
  void deletesItInTheSameSessionThoughItsDeletionIsRefused() {
    String minted = mintAndRefuseTheFirst(Request::hasDelete);
    until(() -> assertAbsent(minted));
  }

  @Test
  void deletesItBeforeItQuitsThoughItsWithdrawalIsRefused() {
    String minted = mintAndRefuseTheFirst(request -> request.getActivate().getWithdraw());
    assertThat(client.quit()).isZero();
    assertAbsent(minted);
  }

  @Test
  void claimsAnUnknownMintAgainIfItsHoldEndsBeforeTheDelete() {
    String minted = mintAndLoseEveryHoldUntil(_ -> {});
    assertThat(client.quit()).isZero();
    assertAbsent(minted);
  }

  @Test
  void keepsAnUnknownMintThatSomebodyElseHasSaved() {
    String minted =
        mintAndLoseEveryHoldUntil(
            found -> {
              try (Owned taken = rival.activate("inventory", found, Claim.TAKE)) {
                taken.write("theirs".getBytes(UTF_8));
              }
            });
    assertThat(client.quit()).isZero();
    assertThat(rival.look("inventory", minted).getState().toStringUtf8()).isEqualTo("theirs");
  }

  /** The mint's session ends. The next one's deletes are stale, until one was and this has run. */
  private String mintAndLoseEveryHoldUntil(Consumer<String> meanwhile) {
    var minted = new AtomicReference<String>();
    var spoiling = new AtomicBoolean(true);
    var deletes = new AtomicInteger();
    tap.filter(
        call -> {
          if (call.request().hasMint() && call.response().hasGrant()) {
            minted.set(call.response().getGrant().getId());
            return refuseForAMinute(call, ErrorCode.UNKNOWN);
          }
          if (call.request().getActivate().getWithdraw()) {
            return refuse(call, ErrorCode.SESSION_EXPIRED);
          }
          if (call.request().hasDelete()) {
            deletes.incrementAndGet();
          }
          var answer = call.response().toBuilder();
          if (answer.hasGrant() && spoiling.get()) {
            answer.getGrantBuilder().setEpoch(answer.getGrant().getEpoch() - 1);
          }
          return answer.build();
        });
    assertThat(client.ask("mint inventory coins")).isEqualTo("error UNKNOWN");
    until(() -> assertThat(deletes).hasPositiveValue());
    meanwhile.accept(minted.get());
    spoiling.set(false);
    return minted.get();
  }

  /** Gives the id, which the game never learns. */
  private String mintAndRefuseTheFirst(Predicate<Request> step) {
    var minted = new AtomicReference<String>();
    var steps = new AtomicInteger();
    tap.filter(
        call -> {
          if (call.request().hasMint() && call.response().hasGrant()) {
            minted.set(call.response().getGrant().getId());
            return refuseForAMinute(call, ErrorCode.UNKNOWN);
          }
          if (step.test(call.request()) && steps.incrementAndGet() == 1) {
            return refuse(call, ErrorCode.RULES_UNMET);
          }
          var answer = call.response().toBuilder();
          if (call.request().getActivate().getWithdraw() && answer.hasGrant()) {
            // The tap passes every request on. Under a wrong epoch, the delete has no effect.
            answer.getGrantBuilder().setEpoch(answer.getGrant().getEpoch() + 100);
          }
          return answer.build();
        });
    assertThat(client.ask("mint inventory coins")).isEqualTo("error UNKNOWN");
    return minted.get();
  }

  private void assertAbsent(String minted) {
    assertThatThrownBy(() -> rival.look("inventory", minted)).hasMessageContaining("NOT_FOUND");
  }

  /** Gives the id, which the game never learns. Only the first claim of it is refused. */
  private String mintAsTheSessionEndsAndTheRulesAreUnmet() {
    var minted = new AtomicReference<String>();
    Set<Long> claims = ConcurrentHashMap.newKeySet();
    tap.filter(
        call -> {
          if (call.request().hasMint() && call.response().hasGrant()) {
            minted.set(call.response().getGrant().getId());
            return refuseForAMinute(call, ErrorCode.UNKNOWN);
          }
          if (!call.request().hasActivate()) {
            return call.response();
          }
          if (call.request().getActivate().getWithdraw()) {
            return refuse(call, ErrorCode.SESSION_EXPIRED);
          }
          claims.add(call.request().getActivate().getRequest());
          return claims.size() == 1 ? refuse(call, ErrorCode.RULES_UNMET) : call.response();
        });
    assertThat(client.ask("mint inventory coins")).isEqualTo("error UNKNOWN");
    return minted.get();
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void sendsNothingToAHostWhoseCertificateIsRevoked(@TempDir Path folder) throws IOException {
    certs(folder, "authority");
    Path own = folder.resolve("own.pem");
    certs(folder, "game-server", "own", "--out", own);
    List<String> names = List.of("kept", "first", "second", "third");
    for (String name : names) {
      certs(folder, "host", "eu/" + name, "--address", "127.0.0.1", "--out", folder.resolve(name));
    }
    for (String name : names.subList(1, names.size())) {
      certs(folder, "revoke", folder.resolve(name));
    }
    Files.writeString(own, Files.readString(own) + Files.readString(folder.resolve("revoked.pem")));
    for (String name : names) {
      assertThat(speaksTo(folder.resolve(name), own)).as(name).isEqualTo(name.equals("kept"));
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void leavesAHostThatIsRevokedWhileItIsConnected(@TempDir Path folder) throws IOException {
    Path own = folder.resolve("own.pem");
    Path host = folder.resolve("host.pem");
    certs(folder, "authority");
    certs(folder, "game-server", "own", "--out", own);
    certs(folder, "host", "eu/h1", "--out", host);
    // As a store of secrets leaves them, with no newline between the blocks.
    String glued =
        Files.readString(own).strip() + Files.readString(folder.resolve("authority.pem")).strip();
    certs(folder, "revoke", host);
    String revocation = Files.readString(folder.resolve("revoked.pem")).strip();
    var environment = Map.of("ADAPTER_TLS", own.toString());
    try (var front = new TlsFront(host, hosts().getFirst())) {
      Files.writeString(own, glued + revocation.substring(40));
      assertThat(Candidate.complaint(command, List.of(front.address()), environment))
          .contains("cut short");

      Files.writeString(own, glued);
      try (var game = new Candidate(command, List.of(front.address()), environment)) {
        assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
        assertThat(game.ask("write", id, "trusted")).isEqualTo("ok 1");
        Files.writeString(own, glued + revocation);
        assertHangsUp(game);
      }
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void leavesAHostWhoseAuthorityIsRemovedWhileItIsConnected(@TempDir Path old) throws IOException {
    Path next = old.resolve("next");
    Path own = next.resolve("own.pem");
    certs(old, "authority");
    certs(next, "authority");
    certs(next, "game-server", "own", "--out", own);
    String withoutTheOld = Files.readString(own);
    Files.writeString(own, withoutTheOld + Files.readString(old.resolve("authority.pem")));
    var environment = Map.of("ADAPTER_TLS", own.toString());
    try (var front = frontUnder(old);
        var game = new Candidate(command, List.of(front.address()), environment)) {
      assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
      assertThat(game.ask("write", id, "trusted")).isEqualTo("ok 1");
      Files.writeString(own, withoutTheOld);
      assertHangsUp(game);
    }
  }

  private void assertHangsUp(Candidate game) {
    long deadline = System.nanoTime() + Duration.ofSeconds(10).toNanos();
    while (game.ask("write", id, "at-" + System.nanoTime()).startsWith("ok")) {
      assertThat(deadline - System.nanoTime()).as("time left to hang up").isPositive();
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void takesUpANewAuthorityWhileItRuns(@TempDir Path old) throws IOException {
    Path next = old.resolve("next");
    certs(old, "authority");
    certs(next, "authority");
    Path own = old.resolve("own.pem");
    try (var after = frontUnder(next)) {
      var before = frontUnder(old);
      var seeds = List.of(before.address(), after.address());
      try (var game = new Candidate(command, seeds, Map.of("ADAPTER_TLS", own.toString()))) {
        try (before) {
          until(
              () ->
                  assertThat(game.ask("activate", "inventory", id, "fail", "create"))
                      .isEqualTo("ok 0"));
          Files.copy(next.resolve("own.pem"), own, StandardCopyOption.REPLACE_EXISTING);
        }
        until(
            () ->
                assertThat(game.ask("activate", "inventory", id + "-2", "fail", "create"))
                    .isEqualTo("ok 0"));
      }
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void trustsAnAuthorityThatIsNoRoot(@TempDir Path folder)
      throws IOException, InterruptedException {
    authorityUnderARoot(folder);
    var environment = Map.of("ADAPTER_TLS", folder.resolve("own.pem").toString());
    try (var front = frontUnder(folder);
        var game = new Candidate(command, List.of(front.address()), environment)) {
      assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void takesItsCertificateFromAFolder(@TempDir Path folder) throws Exception {
    certs(folder, "authority");
    try (var front = frontUnder(folder)) {
      Path secret = SecretFolder.mount(folder.resolve("tls"), Pem.read(folder.resolve("own.pem")));
      var environment = Map.of("ADAPTER_TLS", secret.toString());
      try (var game = new Candidate(command, List.of(front.address()), environment)) {
        assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
      }
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void keepsARevocationThatARenewalDropsFromItsFolder(@TempDir Path folder) throws Exception {
    certs(folder, "authority");
    try (var front = frontUnder(folder)) {
      Pem own = Pem.read(folder.resolve("own.pem"));
      Path secret = SecretFolder.mount(folder.resolve("tls"), own);
      var environment = Map.of("ADAPTER_TLS", secret.toString());
      try (var game = new Candidate(command, List.of(front.address()), environment)) {
        assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
        certs(folder, "revoke", folder.resolve("host.pem"));
        Files.writeString(
            secret.resolve("ca.crt"), Files.readString(folder.resolve("authority.pem")));
        assertHangsUp(game);

        SecretFolder.mount(secret, own);
        assertThat(game.ask("activate", "inventory", id + "2", "fail", "create"))
            .startsWith("error");
      }
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void followsTheAuthoritiesAndRevocationsThatItsEnvironmentNames(@TempDir Path folder)
      throws IOException {
    Path other = folder.resolve("other");
    certs(folder, "authority");
    certs(other, "authority");
    certs(folder, "game-server", "own", "--out", folder.resolve("own.pem"));
    certs(other, "host", "eu/h1", "--out", other.resolve("host.pem"));
    Files.writeString(
        other.resolve("host.pem"),
        Files.readString(folder.resolve("authority.pem")),
        StandardOpenOption.APPEND);
    // Revoking adds to that file.
    var environment =
        Map.of(
            "ADAPTER_TLS", folder.resolve("own.pem").toString(),
            "TENURE_TRUST", other.resolve("authority.pem").toString());
    try (var front = new TlsFront(other.resolve("host.pem"), hosts().getFirst());
        var game = new Candidate(command, List.of(front.address()), environment)) {
      assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
      certs(other, "revoke", other.resolve("host.pem"));
      assertHangsUp(game);
    }
  }

  @Test
  @DisabledIfSystemProperty(named = "tls", matches = "false")
  void trustsAHostByItsRootAloneUntilTheIntermediateIsRevoked(@TempDir Path folder)
      throws Exception {
    Pem root = authorityUnderARoot(folder);
    Path other = folder.resolve("other");
    Path own = other.resolve("own.pem");
    certs(other, "authority");
    certs(other, "game-server", "own", "--out", own);
    X509Certificate issuer = root.certificates().getFirst();
    Path trust = Files.writeString(folder.resolve("trust.pem"), Pem.of(issuer).text());
    var environment = Map.of("ADAPTER_TLS", own.toString(), "TENURE_TRUST", trust.toString());
    try (var front = frontUnder(folder);
        var game = new Candidate(command, List.of(front.address()), environment)) {
      assertThat(game.ask("activate", "inventory", id, "fail", "create")).isEqualTo("ok 0");
      Files.delete(trust);
      int before = front.connectionsSoFar();
      for (int change = 0; change < 3; change++) {
        Files.writeString(own, "\n", StandardOpenOption.APPEND);
        Thread.sleep(1_200);
        assertThat(game.ask("read", id)).isEqualTo("ok");
      }
      assertThat(front.connectionsSoFar() - before).as("it dials at each change").isLessThan(3);

      Date now = Date.from(Instant.now());
      var intermediate = Pem.read(folder.resolve("authority.pem")).certificates().getFirst();
      var revocation =
          new JcaX509v2CRLBuilder(issuer, now)
              .addCRLEntry(intermediate.getSerialNumber(), now, CRLReason.cACompromise)
              .build(new JcaContentSignerBuilder("SHA256withRSA").build(root.keyOf(issuer)));
      Files.writeString(
          own,
          Pem.of(new JcaX509CRLConverter().getCRL(revocation)).text(),
          StandardOpenOption.APPEND);
      assertHangsUp(game);
    }
  }

  /** Gives the root, with its key. */
  private static Pem authorityUnderARoot(Path folder) throws IOException, InterruptedException {
    String rootFile = folder.resolve("root.pem").toString();
    String authority = folder.resolve("authority.pem").toString();
    certs(folder, "authority");
    succeeds(
        "openssl",
        "req",
        "-x509",
        "-nodes",
        "-subj",
        "/CN=root",
        "-keyout",
        rootFile,
        "-out",
        rootFile);
    String uses =
        Files.writeString(
                folder.resolve("uses"), "basicConstraints=critical,CA:TRUE\nkeyUsage=keyCertSign")
            .toString();
    succeeds(
        "openssl",
        "x509",
        "-in",
        authority,
        "-CA",
        rootFile,
        "-clrext",
        "-extfile",
        uses,
        "-out",
        authority + ".new");
    Files.move(
        Path.of(authority + ".new"), Path.of(authority), StandardCopyOption.REPLACE_EXISTING);
    return Pem.read(Path.of(rootFile));
  }

  private TlsFront frontUnder(Path authority) throws IOException {
    certs(authority, "game-server", "own", "--out", authority.resolve("own.pem"));
    certs(authority, "host", "eu/h1", "--out", authority.resolve("host.pem"));
    return new TlsFront(authority.resolve("host.pem"), hosts().getFirst());
  }

  private static void certs(Path folder, Object... words) {
    String[] args =
        Stream.of(List.of("certs"), List.of(words), List.of("--dir", folder))
            .flatMap(List::stream)
            .map(Object::toString)
            .toArray(String[]::new);
    assertThat(Main.commandLine(args).execute(args)).isZero();
  }

  private boolean speaksTo(Path hostFile, Path ownFile) throws IOException {
    var sockets = CertificateFile.open(hostFile).context().getServerSocketFactory();
    try (var host = sockets.createServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var _ =
            new Candidate(
                command,
                List.of("127.0.0.1:" + host.getLocalPort()),
                Map.of("ADAPTER_TLS", ownFile.toString()))) {
      // A client hangs up on a slow handshake too, and then dials again.
      for (int dials = 0; dials < 3; dials++) {
        try (var connection = host.accept()) {
          if (connection.getInputStream().read() >= 0) {
            return true;
          }
        } catch (IOException hungUp) {
          // The handshake was broken off, or the client has given up.
        }
        host.setSoTimeout((int) Candidate.TIMEOUT.toMillis());
      }
      return false;
    }
  }

  @Test
  void closesItsSessionWhenItQuits() {
    create();
    assertThat(client.quit()).isZero();
    assertThat(rival.activate("inventory", id).created()).isFalse();
  }

  @Test
  void claimsInANewSessionWhenToldToAndKeepsTheOldOneUntilItQuits() throws InterruptedException {
    create();
    var old = new AtomicLong();
    var renewals = new Semaphore(0);
    tap.filter(
        call -> {
          long session = call.request().getActivate().getSession();
          old.compareAndSet(0, session);
          if (old.get() != 0 && call.request().getRenew().getSession() == old.get()) {
            renewals.release();
          }
          var failure = Failure.newBuilder().setCode(ErrorCode.NOT_JOINED).setNeedsNewSession(true);
          return session != 0 && session == old.get()
              ? call.response().toBuilder().setFailure(failure).build()
              : call.response();
        });

    assertThat(client.ask("activate", "inventory", id + "2", "fail")).isEqualTo("error NOT_FOUND");

    assertThat(renewals.tryAcquire(2, 2 * TTL.toSeconds(), TimeUnit.SECONDS)).isTrue();
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 1");
    assertThat(client.quit()).isZero();
    assertThat(rival.activate("inventory", id).state()).asString(UTF_8).isEqualTo("sword");
  }

  @Test
  void repeatsACallUnchangedWhenItsAnswerIsLost() {
    assertRepeatedUnchanged(Response::hasGrant, "activate inventory " + id + " fail create");
    assertRepeatedUnchanged(Response::hasWritten, "write " + id + " sword");
    assertRepeatedUnchanged(Response::hasGrant, "mint inventory");
  }

  @Test
  void aRefusalAfterALostAnswerIsUnknownAndEndsOwnership() {
    create();
    var attempts = new AtomicInteger();
    tap.filter(
        call -> {
          if (call.request().hasWrite() && attempts.incrementAndGet() == 1) {
            throw new IOException("lost");
          }
          return call.request().hasWrite() ? refuse(call, ErrorCode.RULES_UNMET) : call.response();
        });
    assertThat(client.ask("write", id, "sword")).isEqualTo("error UNKNOWN");
    assertThat(status()).isEqualTo("ok gone");
    assertThat(activate("wait")).isEqualTo("ok 1 sword");
  }

  @Test
  void savesOnceThoughAReadSettledTheWriteBeforeItsRepeat() {
    create();
    saveUnknown("write " + id + " sword");
    assertThat(client.ask("read", id)).isEqualTo("ok sword");
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 1");
    saveUnknown("write " + id + " shield");
    assertThat(client.ask("read", id)).isEqualTo("ok shield");
    assertThat(client.ask("write-and-release", id, "shield")).isEqualTo("ok 2");
    assertThat(rival.activate("inventory", id).version()).isEqualTo(2);
  }

  @Test
  void takesAWriteForARepeatOnlyUntilAnotherIsSaved() {
    create();
    saveUnknown("write " + id + " sword");
    assertThat(client.ask("write", id, "shield")).isEqualTo("ok 2");
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 3");
  }

  @Test
  void keepsItsObjectUntilAnUnknownWriteIsSettled() {
    create();
    leaveSavesUnknown();
    assertThat(client.ask("write", id, "sword")).isEqualTo("error UNKNOWN");
    assertThat(client.ask("write", id, "shield")).isEqualTo("error RULES_UNMET");
    assertThat(status()).isEqualTo("ok owned");
    tap.filter(Tap.Exchange::response);
    assertThat(client.ask("write", id, "shield")).isEqualTo("ok 2");
  }

  @Test
  void releasesAGrantThatItNeverLearnedOf() {
    tap.filter(
        call -> call.response().hasGrant() ? refuse(call, ErrorCode.NOT_FOUND) : call.response());
    assertThat(activate("fail create")).isEqualTo("error NOT_FOUND");
    assertThat(rival.activate("inventory", id, Claim.WAIT).created()).isFalse();
  }

  @Test
  void isGrantedAnObjectThatOnlyItsOwnStrayGrantHolds() {
    tap.filter(
        call -> call.response().hasGrant() ? refuse(call, ErrorCode.NOT_FOUND) : call.response());
    assertThat(activate("fail create")).isEqualTo("error NOT_FOUND");
    tap.filter(Tap.Exchange::response);
    assertThat(activate("fail")).isEqualTo("ok 0");
  }

  @Test
  void releasesADoubtedGrantThatItDoesNotHold() {
    tap.filter(
        call -> call.response().hasGrant() ? refuse(call, ErrorCode.NOT_FOUND) : call.response());
    assertThat(activate("fail create")).isEqualTo("error NOT_FOUND");
    until(() -> assertThat(rival.activateAsync("inventory", id)).succeedsWithin(TTL));
  }

  @Test
  void hearsThatAnObjectIsWantedAndWaitsItsOwnTurn() {
    create();
    var next = rival.activateAsync("inventory", id, Claim.WAIT);
    until(() -> assertThat(status()).isEqualTo("ok wanted"));
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 1");
    assertThat(client.ask("release", id)).isEqualTo("ok");
    next.join().onWanted(next.join()::release);
    assertThat(activate("wait")).isEqualTo("ok 1 sword");
  }

  @Test
  void givesUpATakenObjectBeforeItsNextGrantAndKeepsTheRest() {
    create();
    assertThat(client.ask("activate inventory kept fail create")).isEqualTo("ok 0");
    assertThat(rival.activate("inventory", id, Claim.TAKE).isOwned()).isTrue();
    assertThat(status()).isEqualTo("ok gone");
    assertThat(client.ask("write", id, "late")).startsWith("error");
    assertThat(client.ask("write kept sword")).isEqualTo("ok 1");
  }

  @Test
  void saysThatAnObjectIsAbsentThoughAnAttemptWasUnknown() {
    var activations = new AtomicInteger();
    tap.filter(
        call ->
            call.request().hasActivate() && activations.incrementAndGet() == 1
                ? refuse(call, ErrorCode.UNKNOWN)
                : call.response());
    assertThat(activate("fail")).isEqualTo("error NOT_FOUND");
  }

  @Test
  void saysThatAnObjectIsLostThoughAnAttemptWasUnknown() {
    var activations = new AtomicInteger();
    tap.filter(
        call ->
            call.request().hasActivate()
                ? refuse(
                    call, activations.incrementAndGet() == 1 ? ErrorCode.UNKNOWN : ErrorCode.LOST)
                : call.response());
    assertThat(activate("fail")).isEqualTo("error LOST");
  }

  @Test
  void saysThatItsClusterIsRetiredIfAnUnknownAttemptWasGrantedNothing() {
    retireAfterAnUnknownAttempt();
    assertThat(activate("fail")).isEqualTo("error NOT_JOINED");
  }

  @Test
  void butNotIfItWasGranted() {
    retireAfterAnUnknownAttempt();
    rival.activate("inventory", id, Claim.FAIL.orCreate()).release();
    assertThat(activate("fail")).isEqualTo("error UNKNOWN");
  }

  private void retireAfterAnUnknownAttempt() {
    var attempts = new AtomicInteger();
    tap.filter(
        call ->
            call.request().hasActivate() && !call.request().getActivate().getWithdraw()
                ? refuse(
                    call,
                    attempts.incrementAndGet() == 1 ? ErrorCode.UNKNOWN : ErrorCode.NOT_JOINED)
                : call.response());
  }

  @Test
  void aClaimThatIsMadeAfreshHasOnlyWhatIsLeftOfItsTimeout() {
    var claims = new CopyOnWriteArrayList<Tap.Exchange>();
    tap.filter(
        call -> {
          Activate claim = call.request().getActivate();
          if (!call.request().hasActivate() || claim.getWithdraw()) {
            return call.response();
          }
          claims.add(call);
          if (claim.getRequest() != claims.getFirst().request().getActivate().getRequest()) {
            return refuse(call, ErrorCode.UNAVAILABLE);
          }
          boolean early = spanOf(claims).compareTo(Candidate.TIMEOUT.dividedBy(2)) < 0;
          return refuse(call, early ? ErrorCode.UNKNOWN : ErrorCode.NOT_FOUND);
        });
    assertThat(activate("fail")).isEqualTo("error UNKNOWN");
    assertThat(spanOf(claims)).isLessThan(Candidate.TIMEOUT.plusMillis(500));
  }

  @Test
  void doesNotWaitForAnOwnerWhileNoHostCanSayThatThereIsOne() {
    var claims = new CopyOnWriteArrayList<Tap.Exchange>();
    tap.filter(
        call -> {
          if (!call.request().hasActivate()) {
            return call.response();
          }
          claims.add(call);
          return refuse(call, ErrorCode.UNAVAILABLE);
        });
    assertThat(activate("take")).isEqualTo("error UNAVAILABLE");
    assertThat(spanOf(claims)).isLessThan(Candidate.TIMEOUT.multipliedBy(3));
  }

  @Test
  void heedsARevocationThatOvertakesItsGrant() {
    var revoked = new AtomicReference<Tenancy>();
    var renewals = new AtomicInteger();
    tap.filter(
        call -> {
          Response answer = call.response();
          if (answer.hasGrant() && renewals.get() < 2) {
            var grant = Tenancy.newBuilder().setClassName("inventory").setId(id);
            grant.setSession(call.request().getActivate().getSession());
            revoked.set(grant.setEpoch(answer.getGrant().getEpoch()).build());
            return refuse(call, ErrorCode.UNKNOWN);
          }
          // Only one renewal tells of it, and the next shows that the client has read that one.
          if (answer.hasLease() && revoked.get() != null && renewals.incrementAndGet() == 1) {
            var lease = answer.getLease().toBuilder().addRevoked(revoked.get());
            return answer.toBuilder().setLease(lease).build();
          }
          return answer;
        });
    assertThat(activate("fail create")).isEqualTo("error UNKNOWN");
    assertThat(renewals).hasValueGreaterThanOrEqualTo(2);
  }

  @Test
  void countsItsLeaseFromWhenItAskedAndThenOpensANewSession() throws InterruptedException {
    create();
    var lastAsked = new CompletableFuture<Long>();
    tap.filter(
        call -> {
          if (!call.request().hasRenew()) {
            return call.response();
          }
          if (!lastAsked.complete(call.askedNanos())) {
            return null;
          }
          Thread.sleep(400);
          return call.response();
        });
    Thread.sleep(TTL.plusNanos(lastAsked.join() - System.nanoTime()));
    assertThat(status()).isEqualTo("ok gone");
    tap.filter(Tap.Exchange::response);
    assertThat(activate("wait")).isEqualTo("ok 0");
  }

  @Test
  void keepsItsObjectThoughAFirewallForgetsItsConnectionsAgainAndAgain() {
    create();
    for (int version = 1; version <= 3; version++) {
      tap.forgetConnections();
      assertThat(client.ask("write", id, "sword" + version)).isEqualTo("ok " + version);
      // The second shows that the client has had the first.
      var renewals = new Semaphore(0);
      tap.filter(
          call -> {
            renewals.release(call.response().hasLease() ? 1 : 0);
            return call.response();
          });
      renewals.acquireUninterruptibly(2);
    }
    assertThat(client.ask("read", id)).isEqualTo("ok sword3");
  }

  @Test
  void keepsItsLeaseWhileEveryRenewalIsSlow() {
    create();
    var renewals = new AtomicInteger();
    tap.filter(
        call -> {
          if (call.request().hasRenew()) {
            Thread.sleep(TTL.multipliedBy(3).dividedBy(10));
            renewals.incrementAndGet();
          }
          return call.response();
        });
    until(() -> assertThat(renewals).hasValueGreaterThan(4));
    assertThat(status()).isEqualTo("ok owned");
  }

  @Test
  void givesUpWhatNeedsStandingWhenThatEndsAndNeverTakesItBack() throws IOException {
    var standingMs = new AtomicInteger(3000);
    var renewals = new AtomicInteger();
    client.close();
    tap.filter(
        call -> {
          var answer = call.response().toBuilder();
          if (answer.hasLease()) {
            answer.getLeaseBuilder().setStandingMs(standingMs.get());
            renewals.incrementAndGet();
          } else if (answer.hasGrant()) {
            answer
                .getGrantBuilder()
                .setNeedsStanding(call.request().getActivate().getId().equals(id));
          }
          return answer.build();
        });
    client = new Candidate(command, tap.addresses());
    create();
    assertThat(client.ask("activate inventory local fail create")).isEqualTo("ok 0");
    standingMs.set(0);
    until(() -> assertThat(status()).isEqualTo("ok gone"));
    standingMs.set(3000);
    renewals.set(0);
    until(() -> assertThat(renewals).hasValueGreaterThan(1));
    assertThat(status()).isEqualTo("ok gone");
    assertThat(client.ask("status local")).isEqualTo("ok owned");
  }

  @Test
  void findsThePrimariesAndKeepsItsObjectsWhenAHostDies() {
    List<String> ids = IntStream.range(0, 16).mapToObj(i -> id + i).toList();
    for (String each : ids) {
      assertThat(client.ask("activate inventory", each, "fail create")).isEqualTo("ok 0");
    }
    Set<String> misrouted = ConcurrentHashMap.newKeySet();
    tap.filter(
        call -> {
          if (call.response().getMisrouted()) {
            misrouted.add(call.request().getRead().getId());
          }
          return call.response();
        });
    lab.kill("eu/h4");
    try {
      ids.forEach(each -> assertThat(client.ask("write", each, "sword")).isEqualTo("ok 1"));
      until(
          () -> {
            misrouted.clear();
            ids.forEach(each -> assertThat(client.ask("read", each)).isEqualTo("ok sword"));
            assertThat(misrouted).isEmpty();
          });
    } finally {
      lab.start("eu/h4");
    }
  }

  @Test
  void sendsNoCallByAHostThatHasJustLostAllItsShards() {
    create();
    var reads = new CopyOnWriteArrayList<Tap.Exchange>();
    var leaders = new AtomicInteger(hosts().size());
    var told = new CopyOnWriteArrayList<Integer>();
    // Each host dates its table by when it built it, and a client ignores an older one.
    var position = new AtomicLong();
    tap.filter(
        call -> {
          position.accumulateAndGet(call.request().getRoutesPosition(), Math::max);
          if (call.response().hasRoutes()) {
            if (!call.request().hasRoutes()) {
              return null;
            }
            int count = leaders.get();
            told.add(count);
            long latest =
                position.accumulateAndGet(call.response().getRoutes().getPosition(), Math::max);
            return call.response().toBuilder().setRoutes(ledBy(count, latest)).build();
          }
          // Refusals make a client ask for routes, and perhaps go round the primary.
          return call.request().hasRead() && reads.add(call) && reads.size() % 3 != 0
              ? refuse(call, ErrorCode.UNAVAILABLE)
              : call.response();
        });
    Runnable read = () -> assertThat(client.ask("read", id)).startsWith("ok");
    // It asks again only once it has taken the last answer.
    Runnable learn =
        () ->
            until(
                () -> {
                  read.run();
                  assertThat(Collections.frequency(told, leaders.get())).isGreaterThan(1);
                });
    learn.run();
    long relievedNanos = System.nanoTime();
    leaders.set(2);
    learn.run();

    reads.clear();
    IntStream.range(0, 12).forEach(_ -> read.run());

    assertThat(reads)
        .filteredOn(call -> call.askedNanos() - relievedNanos < TimeUnit.SECONDS.toNanos(4))
        .allMatch(call -> tap.addresses().indexOf(call.host()) < 2);
  }

  /** Whole routes, in which only the tap's first so many hosts are primaries. */
  private Routes.Builder ledBy(int leaders, long position) {
    Routes.Builder routes = Routes.newBuilder().setPosition(position).addAllHosts(tap.addresses());
    Routes.ClassRoutes.Builder shards = routes.addClassesBuilder().setClassName("inventory");
    IntStream.range(0, 8).forEach(shard -> shards.addPrimaries(shard % leaders));
    return routes;
  }

  static void succeeds(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(said).isZero();
  }

  List<String> hosts() {
    return lab.hosts().stream().map(LabHost::address).toList();
  }

  String activate(String how) {
    return client.ask("activate inventory", id, how);
  }

  void create() {
    assertThat(activate("fail create")).isEqualTo("ok 0");
  }

  String status() {
    return client.ask("status", id);
  }

  void assertRepeatedUnchanged(Predicate<Response> answers, String line) {
    var attempts = new CopyOnWriteArrayList<Request>();
    var positions = new CopyOnWriteArrayList<Long>();
    tap.filter(
        call -> {
          if (answers.test(call.response())) {
            positions.add(call.request().getPosition());
            // These describe the attempt, and not the call.
            attempts.add(
                call.request().toBuilder()
                    .clearId()
                    .clearTimeoutMs()
                    .clearRoutesPosition()
                    .clearPosition()
                    .build());
            if (attempts.size() == 1) {
              throw new IOException("lost");
            }
          }
          return call.response();
        });
    assertThat(client.ask(line)).startsWith("ok");
    assertThat(positions).isSorted().isSubsetOf(tap.positionsGiven());
    Request first = attempts.getFirst();
    assertThat(attempts)
        .hasSizeGreaterThan(1)
        .isSubsetOf(
            first, first.toBuilder().setUnsure(first.hasWrite() || first.hasTransact()).build());
  }

  private static Duration spanOf(List<Tap.Exchange> calls) {
    return Duration.ofNanos(calls.getLast().askedNanos() - calls.getFirst().askedNanos());
  }

  static Response refuse(Tap.Exchange call, ErrorCode code) {
    return call.response().toBuilder().setFailure(Failure.newBuilder().setCode(code)).build();
  }
}
