package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure backup}. */
@Command(
    name = "backup",
    description = "Saves every class at one cut across all clusters, from a live group.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand implements Subcommand, Runnable {
  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(paramLabel = "DIR", description = "A folder that is empty or does not exist yet.")
  Path dir;

  @Override
  public void run() {
    HostClient named = host.client();
    try {
      BackupFolder.Manifest manifest = new Backup(named, _ -> true, out::progress).take(dir);
      out.print(manifest, () -> describe(manifest));
    } catch (IOException | UncheckedIOException failure) {
      throw CommandFailure.refused("cannot write to " + dir + ": " + failure.getMessage());
    }
  }

  private String describe(BackupFolder.Manifest manifest) {
    return ClassSize.table(manifest.parts()) + manifest.objects() + " objects saved to " + dir;
  }
}
