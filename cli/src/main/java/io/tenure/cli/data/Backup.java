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
import java.util.stream.Stream;

/** Has the group make a cut, and reads it. */
public record Backup(HostClient named, Predicate<String> classes, Consumer<String> progress) {
  private static final int MOST_CUTS = 3;

  private record Cut(Instant asked, BackupRoutes.Taken taken) {}

  public BackupFolder.Manifest take(Path dir) throws IOException {
    makeFolder(dir);
    return save(dir, MOST_CUTS);
  }

  /** Fails if the group cannot make a cut now. */
  public BackupFolder.Manifest tryOnce(CutSink sink) throws IOException {
    Cut cut = cut();
    try {
      return read(only(cut.taken()), cut.asked(), sink);
    } catch (CommandFailure failure) {
      sink.discard();
      throw failure;
    }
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

  private Cut cut() {
    Instant asked = Instant.now();
    return new Cut(asked, named.post("/v1/backup?losses=true", Map.of(), BackupRoutes.Taken.class));
  }

  private BackupFolder.Manifest save(Path dir, int cutsLeft) throws IOException {
    Cut cut = Pending.begin(progress, this::cut);
    var sink = new BackupFolder(dir);
    try {
      return read(only(cut.taken()), cut.asked(), sink);
    } catch (CommandFailure failure) {
      if (failure.code() != ErrorCode.CONFLICT || cutsLeft == 1) {
        throw failure;
      }
      progress.accept("The group has changed too much for that cut to be read; making another");
      sink.discard();
      return save(dir, cutsLeft - 1);
    }
  }

  private BackupFolder.Manifest read(BackupRoutes.Taken cut, Instant asked, CutSink sink)
      throws IOException {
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
              asked.toString(),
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
              null,
              cut.closed(),
              cut.seats());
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
        cut.origin(),
        cut.closed(),
        cut.seats());
  }
}
