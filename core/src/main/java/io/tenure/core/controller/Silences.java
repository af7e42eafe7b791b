package io.tenure.core.controller;

import static io.tenure.core.work.Timings.BEAT_NANOS;

import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * On the leader: how long each host has been silent, and may be. In a large cluster the hosts rest
 * between beats, or the leader would do little else. Their beats are spread out, so one of a silent
 * rack is soon overdue, and then the others are woken.
 */
final class Silences {
  /** A host rests one beat for each so many in its cluster. */
  static final int LARGE_CLUSTER = 32;

  private static final long OWN_PAUSE_NANOS = BEAT_NANOS + Duration.ofMillis(300).toNanos();
  private static final long OVERDUE_NANOS = BEAT_NANOS + Duration.ofMillis(100).toNanos();
  private static final int MOST_BEATS_RESTED = 4;

  private static final class Silence {
    long sinceNanos;
    long restNanos;
    boolean rests;
    boolean awaited;

    /** Of the leader's own pauses during it, which {@link #sinceNanos} leaves out. */
    long longestPauseNanos;

    long unreadPausesNanos;
    long countedPausesNanos;

    /**
     * All but the longest count once beats are read again, or a starved leader would hardly count.
     */
    void notePause(long nanos, boolean beatsWereRead) {
      if (beatsWereRead) {
        countedPausesNanos += unreadPausesNanos;
        unreadPausesNanos = 0;
      }
      sinceNanos += nanos;
      unreadPausesNanos += Math.min(nanos, longestPauseNanos);
      longestPauseNanos = Math.max(nanos, longestPauseNanos);
    }

    void restart(long nanos) {
      sinceNanos = nanos;
      longestPauseNanos = 0;
      unreadPausesNanos = 0;
      countedPausesNanos = 0;
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Roster roster;
  private final PeerTable peers;
  private final Map<String, Silence> silences = new HashMap<>();
  private final Mistakes mistakes;
  private long begunNanos;
  private long arrivalNanos;
  private long sweptNanos;
  private boolean heardSinceSweep;

  Silences(Ports ports, Messenger messenger, Roster roster, PeerTable peers) {
    this.ports = ports;
    this.messenger = messenger;
    this.roster = roster;
    this.peers = peers;
    mistakes = new Mistakes(ports.scheduler());
  }

  static long longestRestNanos(Roster roster) {
    return Math.min(roster.hosts().size() / LARGE_CLUSTER, MOST_BEATS_RESTED) * BEAT_NANOS;
  }

  /**
   * For a new leader. The last one's silence is why there is a new one, so it counts, unless the
   * election needed its vote.
   */
  void begin(LeaderLink link) {
    silences.clear();
    int voters = roster.voters().size();
    boolean unanimous = voters / 2 + 1 == voters;
    for (Roster.Host host : roster.hosts()) {
      long before = unanimous ? 0 : link.silenceOfLastLeader(host.peer().name());
      Silence silence = of(host.peer().name());
      silence.sinceNanos -= before;
      silence.awaited = before == 0 && host.up();
    }
    begunNanos = ports.scheduler().nowNanos();
    arrivalNanos = begunNanos;
    sweptNanos = begunNanos;
  }

  long nanos(String host) {
    return ports.scheduler().nowNanos() - of(host).sinceNanos;
  }

  /** A beat from the process that the roster has. */
  void heard(Roster.Host host, HostBeat beat) {
    String name = host.peer().name();
    long now = ports.scheduler().nowNanos();
    if (!host.up() && beat.getGraceNanos() > 0) {
      mistakes.add(host.rack(), nanos(name));
    }
    if (of(name).awaited && now - begunNanos < Timings.SUCCESSION_NANOS) {
      arrivalNanos = now;
    }
    heardSinceSweep |= !host.peer().equals(ports.self());
    end(name);
  }

  void end(String host) {
    Silence silence = of(host);
    silence.restart(ports.scheduler().nowNanos());
    silence.awaited = false;
  }

  /**
   * How much later than usual the host's next beat may come, so that it falls in the host's own
   * turn. Otherwise all that an election has brought together would stay so. Voters never rest.
   */
  long allowRest(String host, HostBeat beat) {
    long turns = 1 + longestRestNanos(roster) / BEAT_NANOS;
    long nextTurn = ports.scheduler().nowNanos() / BEAT_NANOS + 1;
    Silence silence = of(host);
    silence.rests = turns > 1 && beat.getVoterSerial() == 0;
    silence.restNanos =
        silence.rests ? Math.floorMod(host.hashCode() - nextTurn, turns) * BEAT_NANOS : 0;
    return silence.restNanos;
  }

  /** Names the hosts whose time has run out, and returns the least that any other has left. */
  long sweep(Consumer<Roster.Host> silent) {
    long now = ports.scheduler().nowNanos();
    // Beats that arrived while this process stood still have not been read yet.
    long pause = now - sweptNanos > OWN_PAUSE_NANOS ? now - sweptNanos : 0;
    sweptNanos = now;
    if (pause != 0) {
      ports.probe().count("controller_leader_paused");
    }
    long soonest = Long.MAX_VALUE;
    long patience = mistakes.patienceNanos();
    var doubtedRacks = new HashSet<String>();
    for (Roster.Host host : roster.hosts()) {
      String name = host.peer().name();
      Silence silence = of(name);
      silence.notePause(Math.min(pause, now - silence.sinceNanos), heardSinceSweep);
      if (silence.awaited && arrivalNanos - silence.sinceNanos > 0) {
        // While others are still finding a new leader, so may this one be.
        silence.restart(arrivalNanos);
      }
      long grace = Math.max(patience, peers.graceBeforeDownNanos(name));
      long counted =
          now - silence.sinceNanos + silence.countedPausesNanos - silence.restNanos - grace;
      if (counted >= Timings.SILENCE_NANOS) {
        silent.accept(host);
      } else {
        soonest = Math.min(soonest, Timings.SILENCE_NANOS - counted);
        if (counted > OVERDUE_NANOS && host.up() && !host.peer().equals(ports.self())) {
          doubtedRacks.add(host.rack());
        }
      }
    }
    heardSinceSweep = false;
    if (!doubtedRacks.isEmpty()) {
      wake(doubtedRacks);
    }
    return soonest;
  }

  /** Each has as long to answer as if its beat were due now. */
  private void wake(Set<String> racks) {
    for (Roster.Host host : roster.hosts()) {
      Silence silence = of(host.peer().name());
      long rested = nanos(host.peer().name()) - BEAT_NANOS;
      if (silence.rests && host.up() && racks.contains(host.rack())) {
        ports.probe().count("controller_host_woken");
        silence.restNanos = Math.clamp(rested, 0, silence.restNanos);
        messenger.send(
            host.peer().address(),
            LeaderLink.summons(host.peer().incarnation(), ports.self().address()));
      }
    }
  }

  private Silence of(String host) {
    return silences.computeIfAbsent(
        host,
        _ -> {
          var fresh = new Silence();
          fresh.sinceNanos = ports.scheduler().nowNanos();
          return fresh;
        });
  }
}
