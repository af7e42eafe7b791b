package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.host.disk.OwnerOnly;
import io.tenure.host.json.Json;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure export}. The file gets its name only once it is whole and synced. */
@Command(name = "export", description = "Saves a class's objects as JSON Lines, from a live group.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand implements Subcommand, Runnable {
  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(index = "0", paramLabel = "CLASS")
  String className;

  @Parameters(index = "1", paramLabel = "FILE", description = "A file that does not exist yet.")
  Path file;

  private long objects;
  private long deletedNames;

  /** As {@code import} reads it, but without its checks: whatever is stored must come out. */
  private record Line(
      String id, String state, @Nullable String envelope, long version, @Nullable String home) {}

  private record Report(long objects, String file) {}

  @Override
  public void run() {
    if (Files.exists(file)) {
      throw CommandFailure.badInput(file + " exists already; name a new file");
    }
    DeletedNames.requireReplaceable(file);
    try {
      Path partial = newPartial(file);
      Path names = newPartial(DeletedNames.beside(partial));
      try {
        write(partial, names);
        publish(partial, names);
      } finally {
        Files.deleteIfExists(names);
      }
      try (var entries = FileChannel.open(file.toAbsolutePath().getParent())) {
        entries.force(true);
      }
    } catch (IOException | UncheckedIOException failure) {
      throw CommandFailure.refused("cannot write " + file + ": " + failure.getMessage());
    }
    out.print(new Report(objects, file.toString()), () -> objects + " objects saved to " + file);
    if (deletedNames > 0) {
      out.progress(
          "Keep %s beside it. It has %d deleted names, which must not take their posts again"
              .formatted(DeletedNames.beside(file), deletedNames));
    }
  }

  /** The objects come last, so that they are never there without the deleted names. */
  private void publish(Path partial, Path names) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Files.deleteIfExists(DeletedNames.beside(file));
    if (deletedNames > 0) {
      Files.move(names, DeletedNames.beside(file));
    }
    Files.move(partial, file);
  }

  /** A file of this run's own. Another run may be writing one, or have left all that it read. */
  private static Path newPartial(Path file) throws IOException {
    for (int n = 1; ; n++) {
      try {
        Path partial = Path.of(file + ".partial" + (n == 1 ? "" : "-" + n));
        OwnerOnly.open(partial, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE).close();
        return partial;
      } catch (FileAlreadyExistsException anothers) {
        // The next number may be free.
      }
    }
  }

  private void write(Path partial, Path names) throws IOException {
    try (var disk = new FileOutputStream(partial.toFile());
        var lines = new BufferedOutputStream(disk, 1 << 20);
        var namesDisk = new FileOutputStream(names.toFile())) {
      var census =
          new Census(host.client(), className, true, object -> append(lines, object))
              .withTombstones(
                  gone -> DeletedNames.Line.of(gone).ifPresent(name -> append(namesDisk, name)));
      try {
        census.run(new Ticker(out::progress));
      } finally {
        lines.flush();
        disk.getFD().sync();
        namesDisk.getFD().sync();
      }
    } catch (CommandFailure failure) {
      if (objects == 0) {
        Files.delete(partial);
      } else {
        out.progress("The " + objects + " objects that were read are in " + partial);
      }
      throw failure;
    }
  }

  private synchronized void append(OutputStream lines, ObjectInfo object) {
    String state = Objects.requireNonNull(object.state());
    appendLine(
        lines, new Line(object.id(), state, object.envelope(), object.version(), object.home()));
    objects++;
  }

  private synchronized void append(OutputStream lines, DeletedNames.Line name) {
    appendLine(lines, name);
    deletedNames++;
  }

  private static void appendLine(OutputStream lines, Object line) {
    try {
      lines.write(Json.write(line));
      lines.write('\n');
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
