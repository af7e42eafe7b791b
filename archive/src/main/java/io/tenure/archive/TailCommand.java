package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.cli.CommandFailure;
import io.tenure.host.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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
      description =
          "Notes what has been printed, and goes on from there. Default: from the beginning.")
  @Nullable Path cursor;

  @Option(names = "--once", description = "End when all that is archived has been printed.")
  boolean once;

  private record Cursor(long archive, String className, Map<String, Long> batches) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Archive archive = place.openWith(className);
    PrintWriter out = command.commandLine().getOut();
    Consumer<Object> print = line -> out.print(Json.TOLERANT.writeValueAsString(line) + "\n");
    var tail =
        new Tail(
            archive,
            className,
            load(archive),
            change -> print.accept(Lines.of(className, change, true)),
            gap -> print.accept(Lines.of(gap)));
    Runnable checkpoint =
        () -> {
          if (out.checkError()) {
            throw CommandFailure.refused(
                "cannot write the changes: the disk is full, or their reader gone");
          }
          save(new Cursor(archive.id(), className, tail.cursor()));
        };
    while (true) {
      Archive.steadily(
          () -> {
            tail.at(System.currentTimeMillis()).catchUp(checkpoint);
            return tail;
          });
      out.flush();
      if (once) {
        return 0;
      }
      Thread.sleep(POLL);
    }
  }

  private Map<String, Long> load(Archive archive) throws IOException {
    if (cursor == null || !Files.exists(cursor)) {
      return Map.of();
    }
    try {
      Cursor saved = Json.bind(Json.STRICT, Files.readAllBytes(cursor), Cursor.class);
      if (saved.archive() != archive.id() || !saved.className().equals(className)) {
        throw CommandFailure.badInput(
            cursor + " is the cursor of another archive or class; name a new file");
      }
      return saved.batches();
    } catch (JacksonException foreign) {
      throw CommandFailure.badInput(cursor + " is not a cursor: " + Json.explain(foreign));
    }
  }

  private void save(Cursor reached) {
    if (cursor == null) {
      return;
    }
    try {
      Path next =
          Files.write(
              Path.of(cursor + ".new"),
              Json.write(reached),
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.DSYNC);
      Files.move(next, cursor, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw CommandFailure.refused("cannot write the cursor: " + failure);
    }
  }
}
