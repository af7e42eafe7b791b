package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure object write} and {@code tenure object delete}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class EditCommands implements Callable<Integer> {
  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(index = "0", paramLabel = "CLASS/ID")
  String name;

  @Option(
      names = "--if-version",
      paramLabel = "N",
      description = "Change nothing unless it has this version once its owner has let go.")
  @Nullable Long ifVersion;

  private record Report(String object, long version) {}

  long take(Visit visit, boolean create) {
    long version = visit.take(create && (ifVersion == null || ifVersion == 0));
    requireExpected(version);
    return version;
  }

  void requireExpected(long version) {
    if (ifVersion != null && ifVersion != version) {
      throw CommandFailure.refused(
          "%s is at version %d, so it was not changed; look at it again"
              .formatted(Output.oneLine(name), version));
    }
  }

  @Command(
      name = "write",
      description =
          "Saves a new state. A free object stays where it is, and an owned one is taken.")
  static final class Write extends EditCommands {
    @Parameters(index = "1", paramLabel = "FILE", description = "The state's bytes.")
    Path file;

    @Option(names = "--create", description = "Make the object if it is absent or lost.")
    boolean create;

    @Override
    public Integer call() {
      byte[] state = read();
      HostClient client = host.client();
      ObjectName object = ObjectName.parse(name);
      long version =
          new InPlace(client, object)
              .write(state, this::requireExpected)
              .orElseGet(() -> takeAndWrite(client, object, state));
      out.print(
          new Report(name, version),
          () -> Output.oneLine(name) + " is saved as version " + version);
      return 0;
    }

    private long takeAndWrite(HostClient client, ObjectName object, byte[] state) {
      try (var visit = new Visit(client, object)) {
        long version = take(visit, create) + 1;
        visit.write(state);
        return version;
      }
    }

    private byte[] read() {
      try (InputStream in = Files.newInputStream(file)) {
        byte[] state = in.readNBytes(Limits.STATE_BYTES + 1);
        if (state.length > Limits.STATE_BYTES) {
          throw CommandFailure.badInput(file + " is larger than a state's 4 MiB");
        }
        return state;
      } catch (IOException unreadable) {
        throw CommandFailure.badInput("cannot read " + file + ": " + unreadable);
      }
    }
  }

  @Command(name = "delete", description = "Takes an object from any owner, and deletes it.")
  static final class Delete extends EditCommands {
    @Option(names = "--discard", description = "Delete the letters in its inbox too.")
    boolean discard;

    @Override
    public Integer call() {
      try (var visit = new Visit(host.client(), ObjectName.parse(name))) {
        long version = take(visit, false);
        visit.delete(discard);
        out.print(
            new Report(name, version),
            () -> Output.oneLine(name) + " is deleted, at version " + version);
      }
      return 0;
    }
  }
}
