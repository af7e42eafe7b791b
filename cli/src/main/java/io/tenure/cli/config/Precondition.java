package io.tenure.cli.config;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of changes that are stated relative to the latest version. */
final class Precondition {
  @Option(
      names = "--after",
      paramLabel = "VERSION",
      description = "Refuse unless this is still the latest version.")
  @Nullable Long after;
}
