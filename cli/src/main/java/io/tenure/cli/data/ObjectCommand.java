package io.tenure.cli.data;

import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.catalog.ObjectInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure object}. */
@Command(
    name = "object",
    description = "Looks at objects without claiming them, or changes one.",
    subcommands = {
      ObjectCommand.Show.class,
      ObjectCommand.Listing.class,
      RivalsCommand.class,
      EditCommands.Write.class,
      EditCommands.Delete.class
    })
public final class ObjectCommand implements Subcommand {
  @Command(name = "show", description = "An object's home, owner, epoch, version and replicas.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Show implements Runnable {
    private static final int MAX_HOSTS = 20;

    @Mixin HostOption host;
    @Mixin Output out;

    @Parameters(paramLabel = "CLASS/ID")
    String name;

    @Option(names = "--state", description = "Also print the state, in base64.")
    boolean state;

    @Override
    public void run() {
      String path = ObjectName.parse(name).path() + "?placement&state=" + state;
      ObjectInfo object = host.client().get(path, ObjectInfo.class);
      out.print(object, () -> Output.table(rows(object)) + "\n" + places(object));
    }

    private static String places(ObjectInfo object) {
      List<ObjectInfo.Place> places = Objects.requireNonNull(object.placement());
      var rows = new ArrayList<List<?>>(List.of(List.of("HOST", "REPLICA", "WHY")));
      places.stream()
          .limit(MAX_HOSTS)
          .forEach(p -> rows.add(List.of(p.host(), p.replica(), p.why())));
      int more = places.size() - MAX_HOSTS;
      return Output.table(rows) + (more > 0 ? "and " + more + " more, which --json lists" : "");
    }

    private static List<List<?>> rows(ObjectInfo object) {
      var rows = new ArrayList<List<?>>();
      rows.add(List.of("home", String.valueOf(object.home())));
      rows.add(List.of("owner", Objects.requireNonNullElse(object.owner(), "none")));
      rows.add(List.of("epoch", String.valueOf(object.epoch())));
      rows.add(List.of("version", object.version()));
      ObjectInfo.Changed changed = object.changed();
      if (changed != null) {
        String by = (changed.by() + " " + changed.certificate()).strip();
        rows.add(
            List.of(
                "changed",
                changed.at() + ", " + changed.kind() + (by.isEmpty() ? "" : " by " + by)));
      }
      if (object.directory() != null) {
        rows.add(List.of("directory", String.join(", ", object.directory())));
      }
      if (object.state() != null) {
        rows.add(List.of("state", object.state()));
      }
      return rows;
    }
  }

  @Command(
      name = "list",
      description = "A class's objects, a line each and in no order: id, home and version.")
  @SuppressWarnings("NullAway.Init") // picocli sets the fields.
  static final class Listing implements Runnable {
    @Mixin HostOption host;
    @Mixin Output out;

    @Parameters(paramLabel = "CLASS")
    String className;

    @Option(
        names = "--stranded",
        description = "Only those of retired dark clusters, as far as the others know of them.")
    boolean stranded;

    private record Stranded(String id, boolean stranded) {}

    @Override
    public void run() {
      var progress = new Ticker(out::progress);
      if (!stranded) {
        new Census(host.client(), className, false, this::print).run(progress);
        return;
      }
      int count =
          Census.listStranded(
              host.client(),
              className,
              progress,
              id -> out.print(new Stranded(id, true), () -> Output.oneLine(id)));
      out.progress(
          count + " stranded objects are known. Minted ids that never left their cluster are not.");
    }

    private synchronized void print(ObjectInfo object) {
      out.print(
          object,
          () -> Output.oneLine(object.id()) + "  " + object.home() + "  " + object.version());
    }
  }
}
