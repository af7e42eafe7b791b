package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.api.CatalogRoutes.Saved;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure import}: checks the whole file, loads it, then reads it back against the group. */
@Command(
    name = "import",
    description = "Creates a class's objects from JSON Lines. Never overwrites; safe to repeat.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ImportCommand implements Subcommand, Callable<Integer> {
  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(index = "0", paramLabel = "CLASS")
  String className;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "Lines of {id, state, version?, home?}, with the state in base64.")
  Path file;

  @Option(
      names = "--home",
      paramLabel = "CLUSTER",
      description = "Create all objects here. Default: each line's home, else the host's cluster.")
  @Nullable String home;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "1000000",
      description = "At most this many objects a second. Default: ${DEFAULT-VALUE}.")
  long rate;

  @Option(
      names = "--from-line",
      paramLabel = "N",
      description =
          "Resume loading at this line, which a run that stopped has printed. All are verified.")
  long fromLine;

  @Option(
      names = "--with",
      paramLabel = "CLASS=FILE",
      description =
          "A file with the other sides of this one's transfers. It is only read. Repeatable.")
  List<String> others = new ArrayList<>();

  @Option(names = "--force", description = "Go on with the harm that a refusal has named.")
  boolean force;

  private long total;

  /** Where deleted names go, as the host's own cluster need not be joined. */
  private @Nullable String lastHome;

  @Override
  public Integer call() {
    if (rate < 1) {
      throw CommandFailure.badInput("--rate must be at least 1");
    }
    if (!Files.isRegularFile(file)) {
      throw CommandFailure.badInput(file + " is not a file");
    }
    var job = new Import(host.client(), className, rate, 1, out::progress);
    var files =
        new ImportFiles(className, file, others.stream().map(ImportFiles.Other::parse).toList());
    check(files, job);
    loadDeleted(job);
    Import.Source source =
        each ->
            BackupReader.read(
                file, (object, line) -> each.accept(homed(files.settled(object)), line));
    Import.Tally report =
        job.run(
            source,
            total,
            fromLine,
            line -> out.progress("Stopped. To go on, run it again with --from-line " + line));
    out.print(report, report::describe);
    return report.kept() == 0 ? 0 : CommandFailure.REFUSED;
  }

  /** Finds every fault that can be known beforehand, so that a bad file loads nothing. */
  private void check(ImportFiles files, Import job) {
    lastHome = home;
    var progress = new Ticker(out::progress);
    BackupReader.read(
        file,
        (object, line) -> {
          total++;
          files.note(object);
          lastHome = homed(object).home();
          job.requireJoined(lastHome, () -> file + ":" + line);
          progress.accept("checking line " + line);
        });
    files.findOtherSides().requireAccepted(force, out::progress);
  }

  private void loadDeleted(Import job) {
    var names = new DeletedNames(file);
    names.read(_ -> job.requireJoined(lastHome, file::toString));
    job.loadDeleted(names, lastHome);
  }

  private Saved homed(Saved object) {
    return home == null
        ? object
        : new Saved(object.id(), object.state(), object.envelope(), object.version(), home);
  }
}
