package io.tenure.cli.config;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.host.api.config.ChangeBodies;
import io.tenure.host.api.config.ConfigDocument;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure config}. */
@Command(
    name = "config",
    description = "Shows and changes which clusters are joined.",
    subcommands = {
      ConfigCommand.Show.class,
      ConfigCommand.History.class,
      ConfigCommand.Inject.class,
      ConfigCommand.Add.class,
      ConfigCommand.Retire.class,
      ConfigCommand.Abandon.class,
      ConfigCommand.GiveUp.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ConfigCommand implements Subcommand {
  @Command(name = "show", description = "Shows the configuration that a host has.")
  static final class Show implements Runnable {
    @Mixin HostOption host;
    @Mixin Output out;

    @Override
    public void run() {
      ConfigDocument view = host.client().get("/v1/config", ConfigDocument.class);
      out.print(view, () -> describe(view));
    }

    private static String describe(ConfigDocument view) {
      if (view.version() == 0) {
        return "This host has no configuration. Check its --join, or found a new group with"
            + " `tenure config inject LIST --after 0`.";
      }
      List<List<String>> rows =
          List.of(
              List.of("version", view.version() + (view.settled() ? "" : " (not yet settled)")),
              List.of("clusters", String.join(", ", view.clusters())),
              List.of("change", view.summary()),
              List.of("time", view.timestamp()),
              List.of("author", view.author()),
              List.of("comment", view.comment()));
      return Output.table(rows.stream().filter(row -> !row.getLast().isEmpty()).toList());
    }
  }

  @Command(name = "history", description = "Lists the last 64 changes, and who made each.")
  static final class History implements Runnable {
    @Mixin HostOption host;
    @Mixin Output out;

    @Override
    public void run() {
      var history = host.client().get("/v1/config/history", ConfigDocument.History.class);
      var rows = new ArrayList<List<?>>();
      rows.add(List.of("VERSION", "TIME", "AUTHOR", "CHANGE", "COMMENT"));
      for (ConfigDocument past : history.versions()) {
        String author = past.author().isEmpty() ? "-" : past.author();
        rows.add(List.of(past.version(), past.timestamp(), author, past.summary(), past.comment()));
      }
      out.print(history, () -> Output.table(rows));
    }
  }

  /** A command that makes a new version. */
  abstract static class Change implements Runnable {
    @Mixin ChangeOptions change;
    @Mixin HostOption host;
    @Mixin Output out;

    /** Whether the classes are still as this command has made them. */
    boolean classesHold() {
      return true;
    }

    void send(String path, ChangeBodies.Body body) {
      send(path, body, false);
    }

    void send(String path, ChangeBodies.Body body, boolean mayStrand) {
      change.carryOut(
          host.client(),
          out,
          mayStrand,
          () -> {
            var answer = host.client().post(path, body, ConfigDocument.class);
            return new ChangeOptions.Made(
                answer, answer, change.describe(answer), this::classesHold);
          });
    }
  }

  /** A change that is stated relative to the latest version. */
  abstract static class Step extends Change {
    @Mixin Precondition only;
  }

  /** The option of a change that gives objects other keepers. */
  static final class Force {
    @Option(names = "--force", description = "Go on even if it stops saves that work now.")
    @Nullable Boolean given;
  }

  /** The options of a change that may remove clusters. */
  static final class Removal {
    @Option(
        names = "--heir",
        paramLabel = "CLUSTER",
        description = "Who takes over the objects. Default: the nearest cluster that answers.")
    @Nullable String heir;

    @Option(
        names = "--strand",
        description = "Go on even if objects are out of reach until a dark cluster returns.")
    boolean strand;
  }

  @Command(
      name = "inject",
      description = "Sets the whole list of clusters, either adding some or removing some.")
  static final class Inject extends Change {
    @Parameters(arity = "1..*", split = ",", paramLabel = "CLUSTER", description = "The new list.")
    List<String> clusters;

    @Option(
        names = "--after",
        required = true,
        paramLabel = "VERSION",
        description = "The version that you started from; 0 founds a new group.")
    long after;

    @Mixin Removal removal;
    @Mixin Force force;

    @Override
    public void run() {
      var body =
          new ChangeBodies.Inject(
              clusters,
              after,
              change.comment,
              removal.strand,
              removal.heir,
              null,
              force.given,
              change.dryRun);
      send("/v1/config", body, removal.strand);
    }
  }

  @Command(name = "add", description = "Joins clusters that are running and initialised.")
  static final class Add extends Step {
    @Parameters(arity = "1..*", split = ",", paramLabel = "CLUSTER", description = "Who joins.")
    List<String> clusters;

    @Mixin Force force;

    @Override
    public void run() {
      var body =
          new ChangeBodies.Add(clusters, only.after, change.comment, force.given, change.dryRun);
      send("/v1/config/add", body);
    }
  }

  @Command(name = "retire", description = "Removes clusters, and hands their objects to an heir.")
  static final class Retire extends Step {
    @Parameters(arity = "1..*", split = ",", paramLabel = "CLUSTER", description = "Who leaves.")
    List<String> clusters;

    @Mixin Removal removal;
    @Mixin Force force;

    @Override
    public void run() {
      var body =
          new ChangeBodies.Retire(
              clusters,
              only.after,
              change.comment,
              removal.strand,
              removal.heir,
              force.given,
              change.dryRun);
      send("/v1/config/retire", body, removal.strand);
    }
  }

  @Command(
      name = "abandon",
      description = "Gives up a retired cluster's stranded objects. They are lost for good.")
  static final class Abandon extends Step {
    @Parameters(paramLabel = "CLUSTER", description = "A retired cluster that will not return.")
    String cluster;

    @Override
    public void run() {
      var body = new ChangeBodies.Abandon(cluster, only.after, change.comment, change.dryRun);
      send("/v1/config/abandon", body);
    }
  }

  @Command(
      name = "give-up",
      description = {
        "Gives up the shards that `tenure status` shows as LOST, so that their ids can be used.",
        "Objects that no other cluster has are lost for good. The cluster's sessions end within a"
            + " minute."
      })
  static final class GiveUp extends Step {
    @Parameters(paramLabel = "CLUSTER", description = "The cluster of the host that is asked.")
    String cluster;

    @Option(
        names = "--force",
        description = "Go on even if `tenure cluster recover` may yet bring shards back whole.")
    @Nullable Boolean force;

    @Override
    public void run() {
      var body = new ChangeBodies.GiveUp(cluster, only.after, change.comment, force, change.dryRun);
      send("/v1/config/give-up", body);
    }
  }
}
