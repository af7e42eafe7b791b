package io.tenure.cli.lab;

import static java.util.Objects.requireNonNull;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.file.StrictFile;
import io.tenure.cli.host.HostFile;
import io.tenure.host.disk.Boot;
import io.tenure.host.lab.Cut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a lab remembers between commands. Several may run at once. */
final class LabFolder {
  /** A file lock belongs to the whole process, so its threads need a lock of their own. */
  private static final Object THREADS = new Object();

  /** {@code hosts} has every host's id, those on other machines too. */
  record State(List<String> hosts, List<String> javaOptions, List<Cut> cuts) {}

  private final Path path;

  LabFolder(Path path) {
    this.path = path.toAbsolutePath().normalize();
  }

  boolean exists() {
    return Files.exists(hostsFile());
  }

  /** Writes the file of each host that runs here. None is listed until it has been started. */
  List<LabHost> prepare(Plan plan, @Nullable Long owner) {
    LabCertificates certificates =
        plan.topology().tls()
            ? new LabCertificates(path.resolve("certs"), plan.topology().machines() != null)
            : null;
    StrictFile.write(
        stateFile(), new State(plan.hostIds(), plan.topology().allJavaOptions(), List.of()));
    if (!exists()) {
      StrictFile.write(hostsFile(), List.of());
    }
    var hosts = new ArrayList<LabHost>();
    for (Slot slot : plan.local()) {
      HostFile file = plan.hostFile(slot, owner, certificates);
      var host =
          new LabHost(
              slot.cluster(),
              slot.name(),
              slot.rack(),
              0,
              requireNonNull(file.listen()),
              (certificates == null ? "http://" : "https://") + file.http(),
              certificates == null ? null : certificates.operator().toString(),
              path.resolve("hosts").resolve(slot.id()).resolve("data").toString(),
              LabHost.STOPPED);
      StrictFile.write(host.file(), file);
      hosts.add(host);
    }
    return hosts;
  }

  List<LabHost> hosts() {
    if (!exists()) {
      throw CommandFailure.badInput(path + " holds no lab; start one with `tenure lab up`");
    }
    return List.of(StrictFile.read(hostsFile(), LabHost[].class));
  }

  /** Adds hosts, or replaces the entries of the same names. */
  void record(List<LabHost> changed) {
    locked(
        () -> {
          var hosts = new LinkedHashMap<String, LabHost>();
          hosts().forEach(host -> hosts.put(host.id(), host));
          changed.forEach(host -> hosts.put(host.id(), host));
          StrictFile.write(hostsFile(), hosts.values());
        });
  }

  Founding.Disks disks() {
    if (!Files.exists(path.resolve("hosts"))) {
      return Founding.Disks.BLANK;
    }
    return Files.exists(bootFile()) && StrictFile.read(bootFile(), String.class).equals(boot())
        ? Founding.Disks.OF_THIS_BOOT
        : Founding.Disks.REBOOTED_OR_MOVED;
  }

  void noteBoot() {
    StrictFile.write(bootFile(), boot());
  }

  private Path bootFile() {
    return path.resolve("boot.json");
  }

  private String boot() {
    try {
      return Boot.nameOf(path) + " " + path;
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  State state() {
    return StrictFile.read(stateFile(), State.class);
  }

  void changeCuts(UnaryOperator<List<Cut>> change) {
    locked(
        () -> {
          State old = state();
          StrictFile.write(
              stateFile(), new State(old.hosts(), old.javaOptions(), change.apply(old.cuts())));
        });
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private void locked(Runnable change) {
    synchronized (THREADS) {
      try (var file =
              FileChannel.open(
                  path.resolve("lab.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
          var _ = file.lock()) {
        change.run();
      } catch (IOException failed) {
        throw new UncheckedIOException(failed);
      }
    }
  }

  private Path hostsFile() {
    return path.resolve("hosts.json");
  }

  private Path stateFile() {
    return path.resolve("lab.json");
  }
}
