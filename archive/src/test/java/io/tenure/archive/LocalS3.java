package io.tenure.archive;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on this machine's loopback, and this process's S3 clients pointed at it alone. */
final class LocalS3 implements AutoCloseable {
  private static final Path WEED = Path.of(System.getenv("HOME"), ".cache/tenure/s3/bin/weed");
  private static final String IDENTITY =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "test", "secretKey": "test"}]}]}
      """;

  private final Process server;

  LocalS3(Path folder) throws IOException, InterruptedException {
    assumeTrue(Files.exists(WEED) || System.getenv("CI") != null, "needs SeaweedFS; see .ci/run");
    var command =
        new ArrayList<>(
            List.of(
                WEED.toString(),
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=16",
                "-volume.max=64",
                "-s3.port.iceberg=0",
                "-dir=" + Files.createDirectories(folder),
                "-s3.config=" + Files.writeString(folder.resolve("s3.json"), IDENTITY)));
    var ports = new ArrayList<ServerSocket>();
    for (String part : List.of("master", "volume", "filer", "s3")) {
      for (String kind : List.of(".grpc", "")) {
        ports.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-%s.port%s=%d".formatted(part, kind, ports.getLast().getLocalPort()));
      }
    }
    System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + ports.getLast().getLocalPort());
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    System.setProperty("aws.disableEc2Metadata", "true");
    for (ServerSocket port : ports) {
      port.close();
    }
    server =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("log").toFile())
            .start();
    try (var s3 = S3Client.builder().forcePathStyle(true).build()) {
      Await.until(
          () -> {
            try {
              s3.createBucket(to -> to.bucket("game"));
            } catch (SdkException starting) {
              throw new AssertionError(starting);
            }
          });
    } catch (AssertionError never) {
      close();
      throw never;
    }
  }

  String place() {
    return "s3://game/history";
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
  }
}
