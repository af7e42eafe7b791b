package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Skew;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.data.Backup;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.ClassSize;
import io.tenure.cli.data.ObjectName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure history}. */
@Command(
    name = "history",
    description = "Reads what `tenure archive` has kept.",
    subcommands = {
      HistoryCommand.Show.class,
      TailCommand.class,
      HistoryCommand.Build.class,
      EraseCommand.class
    })
public final class HistoryCommand implements Subcommand {
  @Command(name = "show", description = "An object's versions, with who made each and when.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Show implements Callable<Integer> {
    @Mixin ArchiveOption archive;
    @Mixin Output out;

    @Parameters(paramLabel = "CLASS/ID")
    String name;

    @Option(
        names = "--since",
        paramLabel = "WHEN",
        converter = When.class,
        description = "A time, or an age such as 2d.")
    Instant since = Instant.EPOCH;

    @Option(
        names = "--until",
        paramLabel = "WHEN",
        converter = When.class,
        description = "The same.")
    Instant until = Instant.ofEpochMilli(Long.MAX_VALUE);

    @Option(names = "--state", description = "Also print each state, in base64.")
    boolean state;

    private record Report(List<Lines.Changed> changes, List<Lines.Missing> gaps) {}

    @Override
    public Integer call() throws IOException {
      ObjectName object = ObjectName.parse(name);
      String className = object.className();
      Archive.Past past =
          archive
              .openWith(className)
              .past(className, object.id(), since.toEpochMilli(), until.toEpochMilli(), state);
      out.print(
          new Report(
              past.changes().stream().map(each -> Lines.of(className, each, state)).toList(),
              past.gaps().stream().map(Lines::of).toList()),
          () -> describe(past));
      return 0;
    }

    private String describe(Archive.Past past) {
      var rows = new ArrayList<List<?>>();
      rows.add(List.of("TIME", "KIND", "VERSION", "CLUSTER", "WRITER", state ? "STATE" : ""));
      for (Change each : past.changes()) {
        rows.add(
            List.of(
                Lines.time(each.timeMs()),
                each.kind(),
                each.deleted() ? "-" : each.version(),
                each.cluster(),
                (each.writer() + " " + each.certificate()).strip(),
                Base64.getEncoder().encodeToString(each.state())));
      }
      return Output.table(rows)
          + past.gaps().stream()
              .map(gap -> "Gap: " + gap.describe() + "\n")
              .collect(Collectors.joining());
    }
  }

  @Command(name = "build", description = "Makes a backup of a past moment, for `tenure restore`.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Build implements Callable<Integer> {
    @Mixin ArchiveOption archive;
    @Mixin Output out;

    @Parameters(paramLabel = "DIR", description = "A folder that is empty or does not exist yet.")
    Path dir;

    @Option(
        names = "--at",
        required = true,
        paramLabel = "WHEN",
        converter = When.class,
        description = "A time, or an age such as 90m.")
    Instant at;

    @Option(
        names = "--by-clock",
        description = "Build it even if the hosts' clocks differed by over 100 ms then.")
    boolean byClock;

    @Override
    public Integer call() throws IOException {
      Archive opened = archive.open();
      Backup.makeFolder(dir);
      Moment.Built built = Archive.steadily(() -> judged(new Moment(opened, at)).build(dir));
      BackupFolder.Manifest manifest = built.manifest();
      if (built.setBack() > 0) {
        out.progress(
            built.setBack() + " objects are from a little earlier, so that no transfer is split");
      }
      if (manifest.partial()) {
        out.progress(
            "Some classes have no history. A restore leaves those as they are, and so needs --force");
      }
      out.print(
          manifest,
          () ->
              "%s%d objects, as of %s, saved to %s"
                  .formatted(ClassSize.table(manifest.parts()), manifest.objects(), at, dir));
      return 0;
    }

    private Moment judged(Moment moment) {
      if (moment.skewMs() > Skew.TOLERATED_MS && !byClock) {
        throw CommandFailure.refused(
            ("the hosts' clocks differed by %d ms around then, so the moment may have a save and"
                    + " lack one that came before it. Name another time, or accept that with"
                    + " --by-clock")
                .formatted(moment.skewMs()));
      }
      out.progress(
          moment.wereAllClocksCompared() || moment.skewMs() > Skew.TOLERATED_MS
              ? "The hosts' clocks differed by %d ms around then".formatted(moment.skewMs())
              : "How far the hosts' clocks differed around then is not known: no archiver of 0.5.0 or later was reaching every cluster");
      return moment;
    }
  }
}
