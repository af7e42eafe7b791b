package io.tenure.cli.config;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.layout.ClassEffect;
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
    subcommands = {ClassCommand.Apply.class, ClassCommand.Listing.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClassCommand implements Subcommand {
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
      change.carryOut(
          host.client(),
          out,
          false,
          () -> {
            var applied = host.client().post("/v1/classes", body, ClassRoutes.Applied.class);
            return new ChangeOptions.Made(applied.configuration(), applied, describe(applied));
          });
    }

    private String describe(ClassRoutes.Applied applied) {
      ClassReview review = applied.review();
      var text = new StringBuilder();
      review.changes().forEach(line -> text.append(line).append('\n'));
      text.append(describe(applied.placement()));
      review.remarks().forEach(line -> text.append("note: ").append(line).append('\n'));
      String warning = change.dryRun ? "needs --force: " : "forced: ";
      review.harms().forEach(line -> text.append(warning).append(line).append('\n'));
      return text.toString();
    }

    private static String verdict(ClassEffect effect) {
      String verdict = effect.feasible() ? "can be met" : "CANNOT BE MET";
      return effect.reasons().isEmpty()
          ? verdict
          : verdict + (effect.feasible() ? "; " : ": ") + String.join("; ", effect.reasons());
    }

    private static String describe(List<ClassEffect> placement) {
      var rows = new ArrayList<List<?>>();
      rows.add(List.of("CLUSTER", "CLASS", "REPLICAS TO MOVE", "RELAXED SHARDS", "RULES"));
      for (ClassEffect effect : placement) {
        rows.add(
            effect.answered()
                ? List.of(
                    effect.cluster(),
                    effect.className(),
                    effect.replicasToMove(),
                    effect.relaxedShards(),
                    verdict(effect))
                : List.of(effect.cluster(), effect.className(), "?", "?", "no answer"));
      }
      return placement.isEmpty() ? "" : Output.table(rows);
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
      out.print(listing, () -> yaml ? yaml(listing.classes()) : table(listing.classes()));
    }

    private static String yaml(Map<String, ClassEntry> classes) {
      return YAMLMapper.builder()
          .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
          .build()
          .writeValueAsString(Json.TOLERANT.valueToTree(Map.of("classes", classes)));
    }

    private static String table(Map<String, ClassEntry> classes) {
      var rows = new ArrayList<List<?>>();
      rows.add(List.of("CLASS", "REPLICAS", "SURVIVE", "RULES"));
      for (ClassSpec spec : ClassEntry.specs(classes)) {
        String survive = spec.survivesCluster() ? "cluster" : "rack";
        rows.add(List.of(spec.name(), spec.replicas(), survive, String.join("; ", spec.rules())));
      }
      return Output.table(rows);
    }
  }
}
