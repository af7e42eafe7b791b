package io.tenure.archive.bucket;

import io.tenure.cli.CommandFailure;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Takes its endpoint, region and credentials from where Amazon's tools do. */
final class S3Bucket implements Bucket {
  static final String SCHEME = "s3://";

  private static final int NAME_IS_TAKEN = 412;

  private final String bucket;
  private final String root;
  private final S3Client s3;

  S3Bucket(String place) throws IOException {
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
    boolean ownEndpoint =
        Stream.of(
                System.getenv("AWS_ENDPOINT_URL"),
                System.getenv("AWS_ENDPOINT_URL_S3"),
                System.getProperty("aws.endpointUrl"))
            .anyMatch(Objects::nonNull);
    // Not every store knows the newer checksums, and Parquet has its own.
    s3 =
        call(
            () ->
                S3Client.builder()
                    .forcePathStyle(ownEndpoint)
                    .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                    .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                    .build());
  }

  @Override
  public List<Item> list(String prefix) throws IOException {
    return call(
        () ->
            s3
                .listObjectsV2Paginator(to -> to.bucket(bucket).prefix(root + prefix))
                .contents()
                .stream()
                .map(
                    each ->
                        new Item(
                            each.key().substring(root.length()),
                            each.size(),
                            each.lastModified().toEpochMilli()))
                .toList());
  }

  @Override
  public boolean create(String name, Spool contents) throws IOException {
    RequestBody body =
        RequestBody.fromContentProvider(
            contents::input, contents.file().size(), "application/octet-stream");
    return call(
        () -> {
          try {
            s3.putObject(to -> to.bucket(bucket).key(root + name).ifNoneMatch("*"), body);
            return true;
          } catch (S3Exception refused) {
            if (refused.statusCode() == NAME_IS_TAKEN) {
              return false;
            }
            throw refused;
          }
        });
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

  private <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (NoSuchKeyException gone) {
      throw new NoSuchFileException(SCHEME + bucket, null, gone.getMessage());
    } catch (SdkException failed) {
      throw new IOException(SCHEME + bucket + ": " + failed.getMessage(), failed);
    }
  }
}
