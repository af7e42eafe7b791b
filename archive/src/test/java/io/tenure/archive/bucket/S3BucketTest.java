package io.tenure.archive.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.tenure.cli.Main;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Against a mock of S3 and STS on the loopback, which misbehaves once for each fault. */
class S3BucketTest {
  private static final String UPLOAD = "x-amz-meta-tenure-upload";
  private static final String ROLE =
      """
      <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
      <AccessKeyId>ASSUMED</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
      <SessionToken>t</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
      </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
      """;

  /** More than the sockets' buffers take. */
  private static final int LARGE_BYTES = 24 << 20;

  private static final HttpHandler STALL = neverAnswered -> {};

  private final Properties properties = (Properties) System.getProperties().clone();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final String endpoint = "http://localhost:" + server.getAddress().getPort();
  private final Queue<HttpHandler> faults = new ConcurrentLinkedQueue<>();
  private final Map<String, String> uploads = new ConcurrentHashMap<>();
  private final List<String> listings = new CopyOnWriteArrayList<>();

  S3BucketTest() throws IOException {
    server.createContext(
        "/",
        call -> {
          HttpHandler fault = faults.poll();
          (fault == null ? (HttpHandler) this::serve : fault).handle(call);
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    System.setProperty("aws.endpointUrl", endpoint);
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    System.setProperty("aws.disableEc2Metadata", "true");
  }

  @AfterEach
  void stop() {
    server.stop(0);
    System.setProperties(properties);
  }

  @Test
  void anUploadWhoseAnswerIsLostIsNotTakenForARivals() throws IOException {
    faults.add(
        call -> {
          store(call);
          call.close();
        });
    Bucket bucket = Bucket.at("s3://game");

    assertThat(bucket.create("file", new byte[1])).isTrue();
    assertThat(bucket.create("file", new byte[1])).isFalse();
  }

  @Test
  void anUploadIsRepeatedAfterAConflict() throws IOException {
    faults.add(call -> reply(call, 409, "<Error><Code>ConditionalRequestConflict</Code></Error>"));

    assertThat(Bucket.at("s3://game").create("file", new byte[1])).isTrue();
  }

  @Test
  void anUploadThatStallsIsMadeAgain() throws IOException {
    Bucket bucket = new S3Bucket("s3://game", Duration.ofSeconds(1));
    faults.add(STALL);

    assertThat(bucket.create("file", new byte[LARGE_BYTES])).isTrue();
  }

  @Test
  void aRequestThatMakesProgressIsAwaitedPastThePatience() throws Exception {
    var upload = new CompletableFuture<String>();
    var sent = new AtomicLong();
    LongSupplier progress =
        () -> {
          if (sent.incrementAndGet() == 100) {
            upload.complete("stored");
          }
          return sent.get();
        };

    assertThat(S3Bucket.await(upload, progress, Duration.ofMillis(10).toNanos()))
        .isEqualTo("stored");
  }

  @Test
  void aStoreThatNeverAnswersIsNamed() throws IOException {
    Bucket bucket = new S3Bucket("s3://game", Duration.ofMillis(300));
    faults.addAll(List.of(STALL, STALL, STALL));

    assertThatThrownBy(() -> bucket.list("")).hasMessageContainingAll("s3://game", "stood still");
  }

  @Test
  void aListingHasEveryPage() throws IOException {
    String page =
        """
        <ListBucketResult>%s<Contents><Key>%s</Key><Size>1</Size>
        <LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>
        """;
    faults.add(
        call ->
            reply(
                call,
                200,
                page.formatted("<NextContinuationToken>b</NextContinuationToken>", "a")));
    faults.add(
        call ->
            reply(
                call, 200, page.formatted("", call.getRequestURI().getQuery().replace("&", " "))));

    assertThat(Bucket.at("s3://game").list(""))
        .extracting(Bucket.Item::name)
        .satisfiesExactly(
            first -> assertThat(first).isEqualTo("a"),
            second -> assertThat(second).contains("continuation-token=b"));
  }

  @Test
  void aCommandTakesAPodsRoleTheDefaultRegionAndAProfilesEndpoint(@TempDir Path home)
      throws IOException, InterruptedException {
    Path profile = Files.writeString(home.resolve("config"), "[default]\nendpoint_url=" + endpoint);
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "history",
            "show",
            "inventory/ann",
            "--archive=s3://game");
    command.environment().clear();
    command
        .environment()
        .putAll(
            Map.of(
                "HOME",
                home.toString(),
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_CONFIG_FILE",
                profile.toString(),
                "AWS_DEFAULT_REGION",
                "eu-west-1",
                "AWS_ENDPOINT_URL_STS",
                endpoint,
                "AWS_ROLE_ARN",
                "arn:aws:iam::123456789012:role/archiver",
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                Files.writeString(home.resolve("token"), "t").toString()));
    Process show = command.redirectErrorStream(true).start();

    assertThat(show.inputReader().readAllAsString()).contains("is not an archive");
    assertThat(show.waitFor()).isEqualTo(2);
    assertThat(listings)
        .singleElement()
        .asString()
        .startsWith("/game ")
        .contains("ASSUMED/", "/eu-west-1/");
  }

  private void serve(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    switch (call.getRequestMethod()) {
      case "PUT" -> reply(call, store(call) ? 200 : 412, "");
      case "POST" -> reply(call, 200, ROLE);
      case "HEAD" -> {
        call.getResponseHeaders().add(UPLOAD, uploads.get(path));
        reply(call, 200, "");
      }
      default -> {
        listings.add(path + " " + call.getRequestHeaders().getFirst("Authorization"));
        reply(call, 200, "<ListBucketResult/>");
      }
    }
  }

  private boolean store(HttpExchange call) throws IOException {
    call.getRequestBody().readAllBytes();
    String upload = String.valueOf(call.getRequestHeaders().getFirst(UPLOAD));
    return uploads.putIfAbsent(call.getRequestURI().getPath(), upload) == null;
  }

  private static void reply(HttpExchange call, int status, String body) throws IOException {
    try (call) {
      call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      call.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
