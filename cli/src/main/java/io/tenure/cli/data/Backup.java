package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.LostIds;
import io.tenure.host.api.BackupRoutes;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Has the group make a cut, and reads it. */
public record Backup(HostClient named, Predicate<String> classes, Consumer<String> progress) {
  private static final int MOST_CUTS = 3;

  public BackupFolder.Manifest take(Path dir) throws IOException {
    makeFolder(dir);
    return take(() -> new BackupFolder(dir));
  }

  /** Each cut that it tries gets a sink of its own. */
  public BackupFolder.Manifest take(Supplier<CutSink> sinks) throws IOException {
    return save(sinks, MOST_CUTS);
  }

  public static void makeFolder(Path dir) throws IOException {
    if (Files.isRegularFile(dir)) {
      throw CommandFailure.badInput(dir + " is a file; name a new folder");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(dir))) {
      if (entries.findAny().isPresent()) {
        throw CommandFailure.badInput(dir + " is not empty; name a new folder");
      }
    }
  }

  private BackupFolder.Manifest save(Supplier<CutSink> sinks, int cutsLeft) throws IOException {
    BackupRoutes.Taken cut =
        Pending.begin(
            progress,
            () -> named.post("/v1/backup?losses=true", Map.of(), BackupRoutes.Taken.class));
    CutSink sink = sinks.get();
    try {
      return read(only(cut), sink);
    } catch (CommandFailure failure) {
      if (failure.code() != ErrorCode.CONFLICT || cutsLeft == 1) {
        throw failure;
      }
      progress.accept("The group has changed too much for that cut to be read; making another");
      sink.discard();
      return save(sinks, cutsLeft - 1);
    }
  }

  private BackupFolder.Manifest read(BackupRoutes.Taken cut, CutSink sink) throws IOException {
    String taken = Instant.now().toString();
    try (var reader = new CutReader(named, cut, CutReader.PATIENCE, progress);
        var absent = sink.absentWriter()) {
      reader.findHosts();
      progress.accept(
          "The cut is made. Answers to writes paused for at most " + cut.pausedMs() + " ms");
      List<LostIds> lostIds = cut.lostIds();
      List<ClassSize> parts =
          reader.readInto(sink, lostIds == null ? _ -> {} : absent::appendAbsent);
      long absentIds = absent.finish();
      var manifest =
          new BackupFolder.Manifest(
              sink.format(lostIds != null && (absentIds > 0 || !lostIds.isEmpty())),
              taken,
              cut.version(),
              cut.era(),
              cut.clusters(),
              cut.classes(),
              cut.pausedMs(),
              parts,
              lostIds == null ? null : new BackupFolder.Losses(absentIds, lostIds),
              reader.feeds(),
              false,
              cut.origin(),
              null);
      sink.seal(manifest);
      return manifest;
    }
  }

  private BackupRoutes.Taken only(BackupRoutes.Taken cut) {
    var wanted = new LinkedHashMap<>(cut.classes());
    wanted.keySet().removeIf(classes.negate());
    return new BackupRoutes.Taken(
        cut.cut(),
        cut.pausedMs(),
        cut.version(),
        cut.era(),
        cut.clusters(),
        wanted,
        cut.sources(),
        cut.holders(),
        cut.lostIds(),
        cut.origin());
  }
}
