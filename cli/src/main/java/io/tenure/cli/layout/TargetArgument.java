package io.tenure.cli.layout;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import picocli.CommandLine.Parameters;

/** The mixin of commands that act on a host or a rack. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TargetArgument {
  @Parameters(
      paramLabel = "TARGET",
      description = "A host (h3), a rack (r1) or TAG=VALUE, in the cluster of --host.")
  String target;

  String under(String path) {
    if (target.isBlank()) {
      throw CommandFailure.badInput("TARGET is empty: name a host or a rack");
    }
    return path + "/" + HostClient.encode(target);
  }
}
