package io.tenure.cli.config;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassReview;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.json.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** {@code tenure class}. */
@Command(
    name = "class",
    description = "Shows and changes the classes of objects, and their rules.",
    subcommands = {
      ClassCommand.Apply.class,
      ClassCommand.Listing.class,
      ClassCommand.Close.class,
      ClassCommand.Reopen.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClassCommand implements Subcommand {
  private static ClassRoutes.Listing present(HostOption host) {
    return host.client().get("/v1/classes", ClassRoutes.Listing.class);
  }

  @Command(
      name = "apply",
      description = "Adds or changes the classes in a file, and leaves the others.")
  static final class Apply implements Runnable {
    @Parameters(paramLabel = "FILE", description = "YAML or JSON, as `class list --yaml` prints.")
    Path file;

    @Option(
        names = "--force",
        description = "Apply it even if it stops saves that work now, or lowers replicas.")
    @Nullable Boolean force;

    @Mixin Precondition only;
    @Mixin ChangeOptions change;
    @Mixin HostOption host;
    @Mixin Output out;

    @Override
    public void run() {
      var body =
          new ClassRoutes.Apply(
              ClassFile.read(file), force, only.after, change.comment, change.dryRun);
      var harms = new ArrayList<String>();
      change.carryOut(
          host.client(),
          out,
          false,
          () -> {
            var applied = host.client().post("/v1/classes", body, ClassRoutes.Applied.class);
            harms.addAll(applied.review().harms());
            return made(applied, body.classes());
          });
      // A host answers a dry run with its harms, where it would refuse the change.
      if (!Boolean.TRUE.equals(force) && !harms.isEmpty()) {
        throw CommandFailure.refused(ClassText.NEEDS_FORCE);
      }
    }

    private ChangeOptions.Made made(ClassRoutes.Applied applied, Map<String, ClassEntry> wanted) {
      long version = applied.configuration().version();
      String text =
          applied.unchanged()
              ? "no class differs; the configuration stays at version " + version
              : change.describe(applied.configuration())
                  + Output.lines("", applied.review().changes())
                  + ClassText.consequences(
                      applied.review(), applied.placement(), Boolean.TRUE.equals(force));
      return new ChangeOptions.Made(
          applied.configuration(),
          applied,
          text,
          () -> ClassReview.of(present(host).classes(), wanted).changes().isEmpty());
    }
  }

  @Command(
      name = "close",
      description = {
        "Has a class refuse claims, mints, updates, posts, letters and imports.",
        "Its owners may still save and release, and its objects stay."
      })
  static class Close extends ConfigCommand.Step {
    @Parameters(paramLabel = "CLASS", description = "A name from `class list`.")
    String name;

    String verb() {
      return "close";
    }

    @Override
    boolean classesHold() {
      List<String> closed = present(host).closed();
      return (closed != null && closed.contains(name)) == verb().equals("close");
    }

    @Override
    public void run() {
      send(
          "/v1/classes/%s/%s".formatted(HostClient.encode(name), verb()),
          new ClassRoutes.Close(only.after, change.comment, change.dryRun));
    }
  }

  @Command(name = "reopen", description = "Opens a closed class again.")
  static final class Reopen extends Close {
    @Override
    String verb() {
      return "reopen";
    }
  }

  @Command(name = "list", description = "Lists the classes.")
  static final class Listing implements Runnable {
    @Option(names = "--yaml", description = "Print a file for `class apply`.")
    boolean yaml;

    @Mixin HostOption host;
    @Mixin Output out;

    @Override
    public void run() {
      var listing = host.client().get("/v1/classes", ClassRoutes.Listing.class);
      out.print(listing, () -> yaml ? yaml(listing.classes()) : table(listing));
    }

    private static String yaml(Map<String, ClassEntry> classes) {
      return YAMLMapper.builder()
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build()
          .writeValueAsString(Json.TOLERANT.valueToTree(Map.of("classes", classes)));
    }

    private static String table(ClassRoutes.Listing listing) {
      var rows = new ArrayList<List<?>>();
      rows.add(List.of("CLASS", "REPLICAS", "SURVIVE", "RULES"));
      for (ClassSpec spec : ClassEntry.specs(listing.classes())) {
        String survive = spec.survivesCluster() ? "cluster" : "rack";
        boolean closed = listing.closed() != null && listing.closed().contains(spec.name());
        String name = spec.name() + (closed ? " (closed)" : "");
        rows.add(List.of(name, spec.replicas(), survive, String.join("; ", spec.rules())));
      }
      return Output.table(rows);
    }
  }
}
