package io.tenure.core.controller;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ControlCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a cluster idle on data from before {@link Release#OLDEST_PEER}, until its {@link
 * ReleaseFloor} has risen to that. No other code then has to allow for an older host.
 */
final class Upgrade {
  private final Ports ports;
  private final RosterMachine roster;
  private final ReleaseFloor floor;

  Upgrade(Ports ports, RosterMachine roster, ReleaseFloor floor) {
    this.ports = ports;
    this.roster = roster;
    this.floor = floor;
  }

  boolean isUnfinished() {
    return ports.release().refuses(floor.get());
  }

  /** What an unfinished upgrade waits for, and how an operator ends the wait. */
  String obstacle() {
    List<String> older = olderHosts();
    String cluster = ports.self().cluster();
    return older.isEmpty()
        ? "cluster %s is about to finish its upgrade".formatted(cluster)
        : ("cluster %s grants nothing, as %s last ran a release before %s. Start each with %s, or"
                + " if it is gone for good, declare it lost with `tenure cluster recover`")
            .formatted(cluster, String.join(", ", older), Release.OLDEST_PEER, ports.release());
  }

  /**
   * Until the floor has risen, the leader commits only what raises it. So no session opens, and no
   * shard gets a primary. Anything else could also be lost: see {@link StateMachine#since}.
   */
  boolean holdsBack(ControlCommand command) {
    return isUnfinished()
        && !List.of(RosterMachine.NAME, ReleaseFloor.NAME).contains(command.getMachine());
  }

  /**
   * Stops this host if its leader would give it work beside older hosts. It can tell once it finds
   * itself on the roster, since its copy of the floor is then up to date.
   */
  void stopIfTooEarly(@Nullable Peer leader) {
    if (isUnfinished()
        && roster.admitted()
        && leader != null
        && roster.has(leader)
        && !roster.release(leader.name()).refuses(floor.get())
        && !olderHosts().isEmpty()) {
      throw new UnfitHost(
          ports.release().refusalOf(String.join(", ", olderHosts()))
              + ". Until then, start this one with the release that it had");
    }
  }

  private List<String> olderHosts() {
    return roster.hosts().stream()
        .map(host -> host.peer().name())
        .filter(name -> !name.equals(ports.self().name()))
        .filter(name -> ports.release().refuses(roster.release(name)))
        .toList();
  }
}
