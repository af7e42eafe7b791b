package io.tenure.cli.data;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that says what a restore is of, and what it may do. */
final class RestoreOptions {
  @Option(
      names = "--overwrite",
      description = "Go on although the group has objects. All that was saved since is undone.")
  boolean overwrite;

  @Option(
      names = "--home",
      paramLabel = "CLUSTER",
      description = "Where to put the objects of clusters that this group has never had.")
  @Nullable String home;

  @Option(
      names = "--class",
      paramLabel = "CLASS",
      split = ",",
      description = "Restore only these classes.")
  @Nullable List<String> classes;

  @Option(
      names = "--ids",
      paramLabel = "FILE",
      description = "Restore only these objects: a CLASS/ID on each line.")
  @Nullable Path ids;

  @Option(
      names = "--force",
      description =
          "Go on with --class or --ids, although that can duplicate items, with the harm that a refusal has named, or with a backup that does not say what was lost.")
  boolean force;

  @Option(
      names = "--rules",
      description = "Give the classes their saved rules too, in place of the present ones.")
  boolean rules;

  @Option(
      names = "--force-rules",
      description = "Apply saved rules even if they lower replicas or stop saves that work now.")
  boolean forceRules;
}
