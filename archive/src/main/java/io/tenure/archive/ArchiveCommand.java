package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.status.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure archive}. */
@Command(
    name = "archive",
    description = "Keeps every change of the classes with history, until it is stopped.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ArchiveCommand implements Subcommand, Callable<Integer> {
  private static final Pattern PART = Pattern.compile("([1-9]\\d{0,3})/([1-9]\\d{0,3})");

  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(paramLabel = "PLACE", description = "A folder, or s3://BUCKET/PREFIX.")
  String place;

  @Option(
      names = "--cluster",
      paramLabel = "CLUSTER",
      split = ",",
      description = "Only these. Default: all.")
  List<String> clusters = new ArrayList<>();

  @Option(
      names = "--part",
      paramLabel = "N/M",
      defaultValue = "1/1",
      description = "Only the Nth of M shares of the shards.")
  String part;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      defaultValue = "1s",
      description = "How often to store a file: 100ms to 10s. Default: 1s.")
  Duration every;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      defaultValue = "30d",
      description = "Delete older files. Default: 30d.")
  Duration keep;

  @Option(
      names = "--base-every",
      paramLabel = "TIME",
      defaultValue = "6h",
      description = "How often to take the backup that moments are built on. Default: 6h.")
  Duration baseEvery;

  @Option(
      names = "--take-over",
      description = "Take the hosts' changes from another archive, which then gets no more.")
  boolean takeOver;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Archiver.Job job = job();
    HostClient named = host.client();
    Status status = named.get("/v1/status", Status.class);
    List<String> known = status.clusters().stream().map(Status.Cluster::name).toList();
    if (!known.containsAll(clusters)) {
      throw CommandFailure.badInput("--cluster must be among " + known);
    }
    Set<String> classes =
        Archiver.withHistory(named.get("/v1/classes", ClassRoutes.Listing.class).classes());
    if (status.group() == null || classes.isEmpty()) {
      throw CommandFailure.refused(
          "no class has history; give one 'history: true' with `tenure class apply`");
    }
    var archiver =
        new Archiver(Archive.openOrMake(place, status.group()), named, job, out::progress);
    out.progress("Archiving " + String.join(", ", classes) + " to " + place);
    try {
      throw CommandFailure.refused(
          "the archiver cannot go on; see to its memory and its temporary folder, and start it again: "
              + archiver.awaitFailure());
    } catch (InterruptedException stopped) {
      return 0;
    } finally {
      archiver.stop();
    }
  }

  private Archiver.Job job() {
    Matcher share = PART.matcher(part);
    if (!share.matches() || Integer.parseInt(share.group(1)) > Integer.parseInt(share.group(2))) {
      throw CommandFailure.badInput("--part is N/M, with N from 1 to M, such as 3/8");
    }
    if (every.toMillis() < 100 || every.toMillis() > 10_000) {
      throw CommandFailure.badInput("--every is from 100ms to 10s");
    }
    if (keep.compareTo(baseEvery.multipliedBy(2)) < 0) {
      throw CommandFailure.badInput(
          "--keep must be at least twice --base-every, or no moment could be built");
    }
    return new Archiver.Job(
        clusters,
        Integer.parseInt(share.group(1)),
        Integer.parseInt(share.group(2)),
        every,
        keep,
        baseEvery,
        takeOver);
  }
}
