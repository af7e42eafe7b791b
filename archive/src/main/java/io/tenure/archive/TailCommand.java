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
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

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
          "Notes what has been printed, and goes on from there. Behind a pipe, use --after.")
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

  /** Holds a line back until it is known whether a cursor goes with it. */
  private static final class Printer {
    private final PrintWriter out;
    private @Nullable Object held;

    Printer(PrintWriter out) {
      this.out = out;
    }

    void print(@Nullable Object next) {
      if (held != null) {
        out.print(Json.TOLERANT.writeValueAsString(held) + "\n");
      }
      held = next;
    }

    void finish(byte[] reached) {
      if (held != null) {
        held =
            Json.TOLERANT
                .<ObjectNode>valueToTree(held)
                .put("cursor", Base64.getUrlEncoder().encodeToString(reached));
      }
      print(null);
      if (out.checkError()) {
        throw CommandFailure.refused(
            "cannot write the changes: the disk is full, or their reader gone");
      }
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Archive archive = place.openWith(className);
    var out = new Printer(command.commandLine().getOut());
    var tail =
        new Tail(
            archive,
            className,
            load(archive),
            change -> out.print(Lines.of(className, change, true)),
            gap -> out.print(Lines.of(gap)));
    Supplier<byte[]> reached =
        () -> {
          Tail.Position at = tail.cursor();
          return Json.write(
              new Cursor(archive.id(), className, at.batches(), at.runs(), at.lastStates()));
        };
    Runnable checkpoint =
        () -> {
          byte[] json = reached.get();
          out.finish(json);
          save(json);
        };
    while (true) {
      Archive.steadily(
          () -> {
            tail.at(System.currentTimeMillis()).catchUp(checkpoint);
            return tail;
          });
      out.finish(reached.get());
      if (once) {
        return 0;
      }
      Thread.sleep(POLL);
    }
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

  private void save(byte[] reached) {
    if (cursor == null) {
      return;
    }
    try {
      Path next =
          Files.write(
              Path.of(cursor + ".new"),
              reached,
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.DSYNC);
      Files.move(next, cursor, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw CommandFailure.refused("cannot write the cursor: " + failure);
    }
  }
}
