package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.cli.CommandFailure;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

/** {@code tenure history tail}. */
@Command(
    name = "tail",
    description =
        "Prints every change of a class as JSON Lines: at least once, and in order for each object.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TailCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  @Spec CommandSpec command;
  @Mixin ArchiveOption place;

  @Parameters(paramLabel = "CLASS")
  String className;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      description = "Notes what has been printed, and goes on from there. Not for a pipe.")
  @Nullable Path cursor;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "Go on after the line that had this `cursor`. Default, or if empty: from the beginning.")
  String after = "";

  @Option(names = "--once", description = "End when all that is archived has been printed.")
  boolean once;

  private record Cursor(
      long archive,
      String className,
      Map<String, Long> batches,
      @Nullable Map<String, Long> runs,
      @Nullable Set<String> lastStates) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Archive archive = place.openWith(className);
    Function<Tail.Position, byte[]> json =
        at ->
            Json.write(
                new Cursor(archive.id(), className, at.batches(), at.runs(), at.lastStates()));
    Tail.Position start = load(archive);
    if (cursor != null && TailOutput.hasReader()) {
      throw CommandFailure.badInput(
          "--cursor cannot tell which lines a pipe's reader has handled. Have the reader store the"
              + " `cursor` of the last line that it has handled, and give that with --after"
              + (Files.exists(cursor)
                  ? ". To go on from this file, give --after "
                      + TailOutput.encode(json.apply(start))
                  : ""));
    }
    var out = new TailOutput(command.commandLine().getOut(), cursor);
    var tail =
        new Tail(
            archive,
            className,
            start,
            change -> out.print(Lines.of(className, change, true)),
            gap -> out.print(Lines.of(gap)));
    Runnable checkpoint = () -> out.checkpoint(json.apply(tail.cursor()));
    do {
      Archive.steadily(
          () -> {
            tail.at(System.currentTimeMillis()).catchUp(checkpoint);
            return tail;
          });
      if (out.holdsLine()) {
        checkpoint.run();
      }
      if (!once) {
        Thread.sleep(POLL);
      }
    } while (!once);
    return 0;
  }

  private Tail.Position load(Archive archive) throws IOException {
    if (!after.isBlank()) {
      try {
        return parse(archive, "--after", Base64.getUrlDecoder().decode(after.strip()));
      } catch (IllegalArgumentException foreign) {
        throw CommandFailure.badInput("--after is not a cursor; give a line's `cursor`, whole");
      }
    }
    return cursor == null || !Files.exists(cursor)
        ? Tail.Position.START
        : parse(archive, cursor.toString(), Files.readAllBytes(cursor));
  }

  private Tail.Position parse(Archive archive, String source, byte[] json) {
    try {
      Cursor saved = Json.bind(Json.STRICT, json, Cursor.class);
      if (saved.archive() != archive.id() || !saved.className().equals(className)) {
        throw CommandFailure.badInput(
            source + " is the cursor of another archive or class; begin without it");
      }
      return new Tail.Position(
          saved.batches(),
          Objects.requireNonNullElse(saved.runs(), Map.of()),
          Objects.requireNonNullElse(saved.lastStates(), Set.of()));
    } catch (JacksonException foreign) {
      throw CommandFailure.badInput(source + " is not a cursor: " + Json.explain(foreign));
    }
  }
}
