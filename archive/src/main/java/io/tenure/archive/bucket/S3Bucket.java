package io.tenure.archive.bucket;

import static java.util.Objects.requireNonNull;

import io.tenure.cli.CommandFailure;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.endpoints.Endpoint;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Takes its endpoint, region and credentials from where Amazon's tools do. */
final class S3Bucket implements Bucket {
  static final String SCHEME = "s3://";

  private static final int NAME_IS_TAKEN = 412;

  /** Another request for the name was under way. */
  private static final int CONFLICT = 409;

  /** In a file's metadata: a random name for the call that made it. */
  private static final String UPLOAD = "tenure-upload";

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int TRIES = 3;

  /** How often progress is looked at within the patience. */
  private static final int LOOKS = 10;

  private final String bucket;
  private final String root;
  private final S3Client s3;

  private final Duration patience;

  S3Bucket(String place) throws IOException {
    this(place, PATIENCE);
  }

  S3Bucket(String place, Duration patience) throws IOException {
    this.patience = patience;
    String[] parts = place.substring(SCHEME.length()).replaceAll("/*$", "").split("/", 2);
    bucket = parts[0];
    root = parts.length == 1 ? "" : parts[1] + "/";
    if (bucket.isEmpty()) {
      throw CommandFailure.badInput(place + " names no bucket");
    }
    // Away from EC2, a missing setting would otherwise be a long wait and not an error.
    if (System.getenv("AWS_EC2_METADATA_DISABLED") == null) {
      System.setProperty("aws.disableEc2Metadata", "true");
    }
    // The command-line tools take this too, but the SDK does not.
    String region = System.getenv("AWS_DEFAULT_REGION");
    if (region != null && System.getenv("AWS_REGION") == null) {
      System.getProperties().putIfAbsent("aws.region", region);
    }
    // Not every store knows the newer checksums, and Parquet has its own.
    try {
      s3 =
          S3Client.builder()
              .endpointProvider(S3Bucket::endpoint)
              .overrideConfiguration(
                  with -> with.retryStrategy(retry -> retry.retryOnException(S3Bucket::isConflict)))
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .build();
    } catch (SdkException unset) {
      throw explain(unset);
    }
  }

  /** A store with an endpoint of its own seldom has a host's name for each bucket. */
  private static CompletableFuture<Endpoint> endpoint(S3EndpointParams settings) {
    return S3EndpointProvider.defaultProvider()
        .resolveEndpoint(settings.toBuilder().forcePathStyle(settings.endpoint() != null).build());
  }

  private static boolean isConflict(Throwable failure) {
    return failure instanceof S3Exception refused && refused.statusCode() == CONFLICT;
  }

  @Override
  public List<Item> list(String prefix) throws IOException {
    var items = new ArrayList<Item>();
    var request = ListObjectsV2Request.builder().bucket(bucket).prefix(root + prefix);
    while (true) {
      ListObjectsV2Request next = request.build();
      ListObjectsV2Response page = call(() -> s3.listObjectsV2(next));
      for (S3Object each : page.contents()) {
        items.add(
            new Item(
                each.key().substring(root.length()),
                each.size(),
                each.lastModified().toEpochMilli()));
      }
      if (Objects.toString(page.nextContinuationToken(), "").isEmpty()) {
        return items;
      }
      request.continuationToken(page.nextContinuationToken());
    }
  }

  @Override
  public boolean create(String name, Spool contents) throws IOException {
    var sent = new AtomicLong();
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> contents.input(sent), contents.file().size(), "application/octet-stream");
    String upload = UUID.randomUUID().toString();
    var request =
        PutObjectRequest.builder()
            .bucket(bucket)
            .key(root + name)
            .ifNoneMatch("*")
            .metadata(Map.of(UPLOAD, upload))
            .build();
    return call(
        sent::get,
        () -> {
          try {
            s3.putObject(request, body);
            return true;
          } catch (S3Exception refused) {
            if (refused.statusCode() != NAME_IS_TAKEN) {
              throw refused;
            }
            // A request that is repeated because its answer was lost meets its own file.
            return upload.equals(uploadOf(name));
          }
        });
  }

  private @Nullable String uploadOf(String name) {
    try {
      return s3.headObject(to -> to.bucket(bucket).key(root + name)).metadata().entrySet().stream()
          .filter(each -> each.getKey().equalsIgnoreCase(UPLOAD))
          .map(Map.Entry::getValue)
          .findAny()
          .orElse(null);
    } catch (NoSuchKeyException merged) {
      return null;
    }
  }

  @Override
  public void read(String name, long offset, ByteBuffer into) throws IOException {
    if (into.hasRemaining()) {
      String range = "bytes=%d-%d".formatted(offset, offset + into.remaining() - 1);
      into.put(
          call(() -> s3.getObjectAsBytes(to -> to.bucket(bucket).key(root + name).range(range)))
              .asByteBuffer());
    }
    if (into.hasRemaining()) {
      throw new EOFException(name + " is cut short");
    }
  }

  @Override
  public void delete(String name) throws IOException {
    call(() -> s3.deleteObject(to -> to.bucket(bucket).key(root + name)));
  }

  @Override
  public void sync() {
    // A deletion is durable once it is answered.
  }

  private <T> T call(Callable<T> request) throws IOException {
    return call(() -> 0, request);
  }

  /**
   * Makes a request anew, with twice the patience, if it stands still. The SDK limits neither the
   * sending of a body nor the search for credentials, and a limit on the whole would have to suit
   * the largest file on the slowest link.
   */
  private <T> T call(LongSupplier progress, Callable<T> request) throws IOException {
    for (int tries = 0; tries < TRIES; tries++) {
      var attempt = new FutureTask<>(request);
      Thread.startVirtualThread(attempt);
      try {
        return await(attempt, progress, patience.toNanos() << tries);
      } catch (TimeoutException stalled) {
        // The next try has another connection.
      } catch (ExecutionException failed) {
        throw explain(requireNonNull(failed.getCause()));
      } catch (InterruptedException stopped) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(SCHEME + bucket + ": interrupted");
      } finally {
        attempt.cancel(true); // An interrupt closes the socket that a virtual thread waits for.
      }
    }
    throw new IOException(
        "%s%s: a request stood still %d times; see to the store and the path to it"
            .formatted(SCHEME, bucket, TRIES));
  }

  static <T> T await(Future<T> attempt, LongSupplier progress, long patienceNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    long reached = progress.getAsLong();
    for (int idle = 1; ; idle++) {
      try {
        return attempt.get(patienceNanos / LOOKS, TimeUnit.NANOSECONDS);
      } catch (TimeoutException unfinished) {
        long before = reached;
        reached = progress.getAsLong();
        if (reached != before) {
          idle = 0;
        } else if (idle == LOOKS) {
          throw unfinished;
        }
      }
    }
  }

  private IOException explain(Throwable failure) {
    return switch (failure) {
      case Error fatal -> throw fatal;
      case NoSuchKeyException gone ->
          new NoSuchFileException(SCHEME + bucket, null, gone.getMessage());
      default -> new IOException(SCHEME + bucket + ": " + failure.getMessage(), failure);
    };
  }
}
