package io.tenure.cli.lab;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.host.HostFile;
import io.tenure.host.lab.Slowness;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of a {@link Lab}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
    name = "lab",
    description = "Run a group of real hosts on this machine, and deal it faults.")
public final class LabCommand implements Subcommand {
  private static final String SIDE = "Clusters and hosts (cluster/name), with commas between.";

  record Planned(
      String cluster,
      String name,
      String rack,
      String machine,
      @Nullable String address,
      @Nullable String http) {}

  static final class Folder {
    @Option(names = "--dir", required = true, paramLabel = "D", description = "The lab's folder.")
    Path path;

    Lab lab() {
      return Lab.open(path);
    }
  }

  static final class Target {
    @Parameters(paramLabel = "HOST", description = "As cluster/name.")
    String id;
  }

  static final class Symptoms {
    @Option(names = "--late", paramLabel = "TIME", description = "Added to all that it sends.")
    Duration late = Duration.ZERO;

    @Option(names = "--disk", paramLabel = "TIME", description = "Added to each sync.")
    Duration disk = Duration.ZERO;

    @Option(names = "--stall", paramLabel = "TIME", description = "How long it stands still.")
    Duration stall = Duration.ZERO;

    @Option(names = "--every", paramLabel = "TIME", description = "How often. Default: 1s.")
    Duration every = Duration.ofSeconds(1);

    @Option(names = "--speed", paramLabel = "SHARE", description = "0.5 computes at half speed.")
    double speed = 1;

    Slowness slowness() {
      try {
        return new Slowness(
            late.toMillis(), disk.toMillis(), stall.toMillis(), every.toMillis(), speed);
      } catch (IllegalArgumentException bad) {
        throw CommandFailure.badInput(String.valueOf(bad.getMessage()));
      }
    }
  }

  @Command(description = "Start a process for each host, and return when the group serves.")
  void up(
      @Parameters(paramLabel = "FILE", description = "The topology.") Path file,
      @Mixin Folder folder,
      @Option(
              names = "--machine",
              paramLabel = "NAME",
              description = "Which of the file's machines this is.")
          @Nullable String machine,
      @Option(names = "--timeout", paramLabel = "TIME", description = "Default: 3m.")
          @Nullable Duration timeout,
      @Mixin Output output) {
    Duration limit = timeout != null ? timeout : Lab.USUAL_PATIENCE;
    List<LabHost> hosts = Lab.up(file, folder.path, machine, null, limit, output::progress).hosts();
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("HOST", "RACK", "PID", "ADDRESS", "HTTP"));
    hosts.forEach(h -> rows.add(List.of(h.id(), h.rack(), h.pid(), h.address(), h.http())));
    output.print(hosts, () -> Output.table(rows));
  }

  @Command(description = "List where the hosts of a lab of several machines will run.")
  void plan(
      @Parameters(paramLabel = "FILE", description = "The topology.") Path file,
      @Mixin Output output) {
    List<String> machines = Topology.read(file).machines();
    if (machines == null) {
      throw CommandFailure.badInput(file + " lists no machines, so `lab up` picks its ports");
    }
    var hosts = new ArrayList<Planned>();
    for (String machine : machines) {
      var plan = new Plan(file, machine, List.of());
      for (Slot slot : plan.local()) {
        HostFile host = plan.hostFile(slot, null, null);
        hosts.add(
            new Planned(
                slot.cluster(), slot.name(), slot.rack(), machine, host.listen(), host.http()));
      }
    }
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("CLUSTER", "HOST", "RACK", "ADDRESS"));
    hosts.forEach(h -> rows.add(Arrays.asList(h.cluster(), h.name(), h.rack(), h.address())));
    output.print(hosts, () -> Output.table(rows));
  }

  @Command(description = "End every host. Their data and logs stay.")
  void down(@Mixin Folder folder) {
    folder.lab().close();
  }

  @Command(description = "End a host at once, as a crash would.")
  void kill(@Mixin Target host, @Mixin Folder folder) {
    folder.lab().kill(host.id);
  }

  @Command(description = "Freeze a host. Its connections stay open.")
  void pause(@Mixin Target host, @Mixin Folder folder) {
    folder.lab().pause(host.id);
  }

  @Command(description = "Let a paused host go on.")
  void resume(@Mixin Target host, @Mixin Folder folder) {
    folder.lab().resume(host.id);
  }

  @Command(description = "Start a host again from its disk, and return once it listens.")
  void start(@Mixin Target host, @Mixin Folder folder) {
    folder.lab().start(host.id);
  }

  @Command(description = "Silently drop the traffic between two sets of hosts.")
  void cut(
      @Parameters(index = "0", paramLabel = "A", description = SIDE) String a,
      @Parameters(index = "1", paramLabel = "B", description = SIDE) String b,
      @Option(names = "--one-way", description = "Drop only what A sends to B.") boolean oneWay,
      @Mixin Folder folder) {
    folder.lab().cut(List.of(a.split(",", -1)), List.of(b.split(",", -1)), oneWay);
  }

  @Command(description = "Make a host sick. With no option, make it well again.")
  void slow(@Mixin Target host, @Mixin Symptoms symptoms, @Mixin Folder folder) {
    folder.lab().slow(host.id, symptoms.slowness());
  }

  @Command(description = "Remove every cut, and make every running host well.")
  void heal(@Mixin Folder folder) {
    folder.lab().heal();
  }
}
