package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.api.CatalogRoutes.Saved;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private long total;

  @Override
  public Integer call() {
    if (rate < 1) {
      throw CommandFailure.badInput("--rate must be at least 1");
    }
    if (!Files.isRegularFile(file)) {
      throw CommandFailure.badInput(file + " is not a file");
    }
    var homes = new Homes(host.client());
    check(homes);
    Loader.Tally loaded = pass(false, homes);
    // Sent again, each object is compared with what its home has, which also finds an id that the
    // file gives twice with different states.
    Loader.Tally verified = pass(true, homes);
    // Verifying creates a line from before --from-line that no run has loaded.
    long created = loaded.created() + verified.created();
    var report =
        new Loader.Tally(
            created,
            Math.max(0, total - created - verified.kept()),
            verified.kept(),
            verified.minted(),
            verified.examples());
    out.print(report, () -> describe(report));
    return report.kept() == 0 ? 0 : CommandFailure.REFUSED;
  }

  /** Finds every fault that can be known beforehand, so that a bad file loads nothing. */
  private void check(Homes homes) {
    var progress = new Ticker(out::progress);
    BackupReader.read(
        file,
        (object, line) -> {
          total++;
          homes.requireJoined(homed(object).home(), file, line);
          progress.accept("checking line " + line);
        });
  }

  private Loader.Tally pass(boolean verify, Homes homes) {
    String doing = verify ? "verifying" : "loading";
    var loader = new Loader(homes, className, verify, rate);
    var progress = new Ticker(out::progress);
    try {
      BackupReader.read(
          file,
          (object, line) -> {
            // The run that stopped reported nothing, so its lines are verified too.
            if (verify || line >= fromLine) {
              loader.add(homed(object), line);
              progress.accept(doing + " " + total + " objects: at line " + loader.firstOpenLine());
            }
          });
      return loader.finish();
    } catch (CommandFailure failure) {
      out.progress("Stopped. To go on, run it again with --from-line " + loader.firstOpenLine());
      throw failure;
    }
  }

  private Saved homed(Saved object) {
    return home == null
        ? object
        : new Saved(object.id(), object.state(), object.envelope(), object.version(), home);
  }

  private static String describe(Loader.Tally tally) {
    String summary =
        "%d created and verified, %d were there already"
            .formatted(tally.created(), tally.identical());
    if (tally.minted() > 0) {
      summary +=
          "\n%d were left alone, since this group minted their ids, and only a mint creates such an id; give them names"
              .formatted(tally.minted());
    }
    return tally.kept() == tally.minted()
        ? summary
        : "%s\n%d were left alone, since they differ, were deleted, are LOST or have moved: %s"
            .formatted(summary, tally.kept() - tally.minted(), String.join(", ", tally.examples()));
  }
}
