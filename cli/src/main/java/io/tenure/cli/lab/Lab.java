package io.tenure.cli.lab;

import static java.util.Objects.requireNonNull;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Patience;
import io.tenure.cli.file.StrictFile;
import io.tenure.cli.host.HostFile;
import io.tenure.host.lab.Cut;
import io.tenure.host.lab.LabConditions;
import io.tenure.host.lab.LabNetwork;
import io.tenure.host.lab.Slowness;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A lab's hosts on this machine, and the faults that can be dealt to them. */
public final class Lab implements AutoCloseable {
  static final Duration USUAL_PATIENCE = Duration.ofMinutes(3);

  private final LabFolder folder;

  private Lab(Path folder) {
    this.folder = new LabFolder(folder);
  }

  /** A lab that was brought up earlier. */
  public static Lab open(Path folder) {
    var lab = new Lab(folder);
    lab.hosts();
    return lab;
  }

  /** Brings up a lab whose hosts end when it is closed, or when this process does. */
  public static Lab temporary(Path topology, Path folder, Consumer<String> progress) {
    return up(topology, folder, null, ProcessHandle.current().pid(), USUAL_PATIENCE, progress);
  }

  /** Returns when the group serves. A folder that holds a stopped lab starts from its disks. */
  static Lab up(
      Path topology,
      Path folder,
      @Nullable String machine,
      @Nullable Long owner,
      Duration timeout,
      Consumer<String> progress) {
    var lab = new Lab(folder);
    List<LabHost> earlier = lab.folder.exists() ? lab.hosts() : List.of();
    var plan = new Plan(topology, machine, earlier);
    if (earlier.stream().anyMatch(HostProcess::isAlive)) {
      throw CommandFailure.refused(
          "a lab is running in "
              + lab.folder
              + "; end it with `tenure lab down`, or use another --dir");
    }
    var patience = new Patience(timeout);
    Founding.Disks disks = lab.folder.disks();
    try {
      progress.accept("Starting " + plan.local().size() + " hosts in " + lab.folder);
      List<LabHost> hosts = lab.launch(lab.folder.prepare(plan, owner), patience);
      new Founding(plan.topology(), hosts, HostProcess::isAlive, patience, progress, disks).run();
      lab.folder.noteBoot();
      return lab;
    } catch (RuntimeException failed) {
      if (lab.folder.exists()) {
        lab.close();
      }
      throw failed;
    }
  }

  public List<LabHost> hosts() {
    return folder.hosts();
  }

  /** By {@code cluster/name}. */
  public LabHost host(String id) {
    return hosts().stream()
        .filter(host -> host.id().equals(id))
        .findAny()
        .orElseThrow(
            () ->
                CommandFailure.badInput(
                    id + " is not a cluster/name in " + folder + "/hosts.json"));
  }

  public void kill(String id) {
    stop(List.of(host(id)));
  }

  public void pause(String id) {
    signal(host(id), "STOP", LabHost.PAUSED);
  }

  public void resume(String id) {
    LabHost host = host(id);
    signal(host, "CONT", LabHost.RUNNING);
    tellCuts(List.of(host));
  }

  /** Returns once the process listens. */
  public void start(String id) {
    LabHost host = host(id);
    if (HostProcess.isAlive(host)) {
      throw CommandFailure.refused(id + " is already " + host.state() + ", as pid " + host.pid());
    }
    HostFile file = StrictFile.read(host.file(), HostFile.class);
    LabConditions old = requireNonNull(file.lab());
    List<Cut> cuts = folder.state().cuts();
    StrictFile.write(
        host.file(),
        file.withLab(new LabConditions(old.delays(), cuts, old.frozenDiskReadings(), old.owner())));
    launch(List.of(host), new Patience(USUAL_PATIENCE));
    if (!folder.state().cuts().equals(cuts)) {
      tellCuts(List.of(host(id)));
    }
  }

  /** Adds to the cuts in force. Each side lists clusters and hosts; one way, b still reaches a. */
  public void cut(List<String> a, List<String> b, boolean oneWay) {
    List<String> known = folder.state().hosts();
    for (String name : Stream.concat(a.stream(), b.stream()).toList()) {
      if (known.stream().noneMatch(id -> id.equals(name) || id.startsWith(name + "/"))) {
        throw CommandFailure.badInput(
            name + " is neither a cluster nor a cluster/name of this lab");
      }
    }
    List<Cut> added = oneWay ? List.of(new Cut(a, b)) : List.of(new Cut(a, b), new Cut(b, a));
    folder.changeCuts(cuts -> Stream.concat(cuts.stream(), added.stream()).distinct().toList());
    tellCuts(running());
  }

  /** Replaces the host's slowness, which lasts until it is healed or its process ends. */
  public void slow(String id, Slowness slowness) {
    LabHost host = host(id);
    if (!host.running() || !HostProcess.isAlive(host)) {
      throw CommandFailure.refused(id + " is not running; start or resume it first");
    }
    tell(List.of(host), "/v1/lab/slow", slowness);
  }

  /** Removes every cut, and the slowness of every running host. */
  public void heal() {
    folder.changeCuts(_ -> List.of());
    tellCuts(running());
    tell(running(), "/v1/lab/slow", Slowness.NONE);
  }

  /** Ends every host. Their data and logs stay. */
  @Override
  public void close() {
    stop(hosts());
  }

  /**
   * A few for each core at a time, as a JVM that starts is busy and one that has started is not.
   */
  private List<LabHost> launch(List<LabHost> hosts, Patience patience) {
    List<String> options = folder.state().javaOptions();
    int together = 3 * Runtime.getRuntime().availableProcessors();
    var started = new ArrayList<LabHost>();
    for (List<LabHost> batch : hosts.stream().gather(Gatherers.windowFixed(together)).toList()) {
      var processes = new ArrayList<HostProcess>();
      try {
        batch.forEach(host -> processes.add(HostProcess.launch(host, options)));
      } finally {
        processes.forEach(process -> started.add(process.host()));
        folder.record(started);
      }
      processes.forEach(process -> process.awaitListening(patience));
    }
    return started;
  }

  private void stop(List<LabHost> hosts) {
    HostProcess.kill(hosts, new Patience(Duration.ofSeconds(30)));
    folder.record(hosts.stream().map(host -> host.with(host.pid(), LabHost.STOPPED)).toList());
  }

  private void signal(LabHost host, String signal, String state) {
    HostProcess.signal(host, signal);
    folder.record(List.of(host.with(host.pid(), state)));
  }

  /** The others are told when they are resumed or started. */
  private List<LabHost> running() {
    return hosts().stream().filter(host -> host.running() && HostProcess.isAlive(host)).toList();
  }

  private void tellCuts(List<LabHost> hosts) {
    tell(hosts, "/v1/lab/cuts", new LabNetwork.Cuts(folder.state().cuts()));
  }

  private static void tell(List<LabHost> hosts, String path, Object fault) {
    var patience = new Patience(USUAL_PATIENCE);
    hosts.parallelStream().forEach(host -> patience.await(() -> tell(host, path, fault)));
  }

  /**
   * A host that is starting is asked again. One that has just died gets the cuts when it starts.
   */
  private static @Nullable String tell(LabHost host, String path, Object fault) {
    try {
      host.client().post(path, fault, Map.class);
      return null;
    } catch (CommandFailure silent) {
      return HostProcess.isAlive(host) ? host.id() + " has not been told of the fault" : null;
    }
  }
}
