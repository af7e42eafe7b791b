package io.tenure.cli.config;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.cli.Patience;
import io.tenure.core.config.GroupStatus;
import io.tenure.host.api.config.ConfigDocument;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Follows a change until it is settled and all that can be handed over has been. */
public final class Watch {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final String GOES_ON =
      "stopped waiting, but the change goes on; see `tenure status`";

  private final HostClient client;
  private final Output out;
  private final Ending ending;

  /** Made before the change, to know what was stranded already. */
  public Watch(HostClient client, Output out) {
    this.client = client;
    this.out = out;
    ending = new Ending(status(client));
  }

  /**
   * As {@link #until}, and then refuses if a later version has taken the change back.
   *
   * @param restHolds whether what it did besides adding or removing clusters is still so
   */
  void follow(ConfigDocument made, Duration limit, boolean mayStrand, BooleanSupplier restHolds) {
    GroupStatus last = until(made.version(), limit, mayStrand);
    if (last.version() > made.version()
        && !(ending.stillHolds(last, made.clusters()) && restHolds.getAsBoolean())) {
      throw CommandFailure.refused(
          "somebody else has undone version %d meanwhile, so switch no cluster off; see `tenure config history`"
              .formatted(made.version()));
    }
  }

  /**
   * Shows progress until that version or a later one has ended. Gives how the group then stands.
   *
   * @param mayStrand whether the operator has agreed to leave records at a dark cluster
   */
  public GroupStatus until(long version, Duration limit, boolean mayStrand) {
    long start = System.nanoTime();
    HostClient limited = client.within(new Patience(limit), GOES_ON);
    String last = "";
    while (true) {
      GroupStatus status = status(limited);
      var waited = Duration.ofNanos(System.nanoTime() - start);
      String progress = progress(status);
      if (!progress.equals(last)) {
        out.progress("%5.1fs  %s".formatted(waited.toMillis() / 1000.0, progress));
        last = progress;
      }
      if (ending.reached(status, version, waited)) {
        conclusions(status).forEach(out::progress);
        if (!mayStrand) {
          ending.requireNothingLeftBehind(status);
        }
        return status;
      }
      if (waited.compareTo(limit) > 0) {
        throw CommandFailure.refused(GOES_ON);
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  private static GroupStatus status(HostClient client) {
    return client.get("/v1/config/status", GroupStatus.class);
  }

  static String progress(GroupStatus status) {
    List<GroupStatus.Cluster> lit = status.clusters().stream().filter(c -> !c.dark()).toList();
    int reached =
        lit.stream()
            .filter(cluster -> cluster.version() >= status.version())
            .mapToInt(GroupStatus.Cluster::hostsUpToDate)
            .sum();
    int hosts = lit.stream().mapToInt(GroupStatus.Cluster::hosts).sum();
    String waitingFor =
        status.lagging().isEmpty() ? "" : ", waiting for " + String.join(", ", status.lagging());
    return "version %d is on %d of %d hosts; %s; unfinished lists: %d%s"
        .formatted(
            status.version(),
            reached,
            hosts,
            status.settled() ? "settled" : "not settled" + waitingFor,
            status.unfinished().size(),
            status.unarchived().isEmpty()
                ? ""
                : "; waiting for `tenure archive` in " + String.join(", ", status.unarchived()));
  }

  static List<String> conclusions(GroupStatus status) {
    return Stream.of(
            status.stranded().stream()
                .map(
                    list ->
                        "stranded until %s returns: %s"
                            .formatted(String.join(" or ", list.waitsFor()), list.what())),
            status.unprotected().stream()
                .map(name -> "class " + name + " is not yet protected against losing a cluster"),
            status.protectedClasses().stream()
                .map(name -> "class " + name + " is protected against losing a cluster"),
            status.safeToSwitchOff().stream().map(name -> name + " is safe to switch off"))
        .flatMap(lines -> lines)
        .toList();
  }
}
