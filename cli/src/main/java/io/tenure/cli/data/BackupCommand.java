package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.backup.LostIds;
import io.tenure.host.api.BackupRoutes;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure backup}. */
@Command(
    name = "backup",
    description = "Saves every class at one cut across all clusters, from a live group.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand implements Subcommand, Runnable {
  private static final int MOST_CUTS = 3;

  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(paramLabel = "DIR", description = "A folder that is empty or does not exist yet.")
  Path dir;

  @Override
  public void run() {
    HostClient named = host.client();
    try {
      makeFolder();
      BackupFolder.Manifest manifest = save(named, MOST_CUTS);
      out.print(manifest, () -> describe(manifest));
    } catch (IOException | UncheckedIOException failure) {
      throw CommandFailure.refused("cannot write to " + dir + ": " + failure.getMessage());
    }
  }

  private void makeFolder() throws IOException {
    if (Files.isRegularFile(dir)) {
      throw CommandFailure.badInput(dir + " is a file; name a new folder");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(dir))) {
      if (entries.findAny().isPresent()) {
        throw CommandFailure.badInput(dir + " is not empty; name a new folder");
      }
    }
  }

  private BackupFolder.Manifest save(HostClient named, int cutsLeft) throws IOException {
    BackupRoutes.Taken cut =
        Pending.begin(
            out::progress,
            () -> named.post("/v1/backup?losses=true", Map.of(), BackupRoutes.Taken.class));
    var folder = new BackupFolder(dir);
    try {
      return read(named, cut, folder);
    } catch (CommandFailure failure) {
      if (failure.code() != ErrorCode.CONFLICT || cutsLeft == 1) {
        throw failure;
      }
      out.progress("The group has changed too much for that cut to be read; making another");
      folder.discard();
      return save(named, cutsLeft - 1);
    }
  }

  private BackupFolder.Manifest read(HostClient named, BackupRoutes.Taken cut, BackupFolder folder)
      throws IOException {
    String taken = Instant.now().toString();
    try (var reader = new CutReader(named, cut, CutReader.PATIENCE, out::progress);
        var absent = folder.absentWriter()) {
      reader.findHosts();
      out.progress(
          "The cut is made. Answers to writes paused for at most " + cut.pausedMs() + " ms");
      List<LostIds> lostIds = cut.lostIds();
      List<ClassSize> parts =
          reader.readInto(folder, lostIds == null ? _ -> {} : absent::appendAbsent);
      long absentIds = absent.finish();
      var manifest =
          new BackupFolder.Manifest(
              folder.format(lostIds != null && (absentIds > 0 || !lostIds.isEmpty())),
              taken,
              cut.version(),
              cut.era(),
              cut.clusters(),
              cut.classes(),
              cut.pausedMs(),
              parts,
              lostIds == null ? null : new BackupFolder.Losses(absentIds, lostIds));
      folder.seal(manifest);
      return manifest;
    }
  }

  private String describe(BackupFolder.Manifest manifest) {
    return ClassSize.table(manifest.parts()) + manifest.objects() + " objects saved to " + dir;
  }
}
