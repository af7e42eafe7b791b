package io.tenure.sim.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.GroupMember;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Holds every host to the promises about configurations, all through a run. */
final class Referee {
  private record Decision(Configuration configuration, long atNanos) {}

  private final World world;
  private final Supplier<List<Machine<Rig.Host>>> running;
  private final Map<Long, TreeMap<Long, Decision>> groups = new HashMap<>();

  Referee(World world, Supplier<List<Machine<Rig.Host>>> running) {
    this.world = world;
    this.running = running;
    watch();
  }

  long latest(long group) {
    return groups.containsKey(group) ? groups.get(group).lastKey() : -1;
  }

  private long beforeLatest(long group) {
    return groups.containsKey(group)
        ? Lineage.previous(groups.get(group).lastEntry().getValue().configuration())
        : -1;
  }

  /** One value for each version, and no step back. */
  void follow(GroupMember member) {
    Configuration[] last = {member.configuration()};
    member.onChange(
        () -> {
          Configuration now = member.configuration();
          assertThat(now.getVersion()).isGreaterThanOrEqualTo(last[0].getVersion());
          last[0] = now;
          if (world.probe("controller_recovered") == 0) {
            assertThat(now.getGapsList()).as("gaps with no rebuild").isEmpty();
          }
          if (now.getVersion() > 0) {
            var versions = groups.computeIfAbsent(now.getGroup(), unseen -> new TreeMap<>());
            versions.putIfAbsent(now.getVersion(), new Decision(now, world.nowNanos()));
            assertThat(now).isEqualTo(versions.get(now.getVersion()).configuration());
          }
        });
  }

  private void watch() {
    List<Machine<Rig.Host>> hosts = world.nowNanos() == 0 ? List.of() : running.get();
    Map<Long, Long> settled = new HashMap<>();
    for (Machine<Rig.Host> host : hosts) {
      GroupMember member = host.get().group();
      long group = member.configuration().getGroup();
      long own = member.settled() ? member.configuration().getVersion() : 0;
      settled.merge(group, Math.max(own, beforeLatest(group)), Math::max);
    }
    for (Machine<Rig.Host> host : hosts) {
      GroupMember member = host.get().group();
      Configuration held = member.configuration();
      if (member.active() && held.getVersion() < settled.get(held.getGroup())) {
        throw new AssertionError(host + " is active behind a settled version");
      }
      requireNoStandingLongAfterRemoval(host, member);
    }
    world.after(Duration.ofMillis(20), this::watch);
  }

  private void requireNoStandingLongAfterRemoval(Machine<Rig.Host> host, GroupMember member) {
    TreeMap<Long, Decision> versions = groups.get(member.configuration().getGroup());
    if (versions == null) {
      return;
    }
    Configuration latest = versions.lastEntry().getValue().configuration();
    long limit = Duration.ofMillis(latest.getLeases().getStandingMs()).toNanos() * 21 / 20;
    for (Seat seat : latest.getSeatsList()) {
      if (seat.getRemovedVersion() != 0
          && member.standingLeftNanos(seat.getId()) > 0
          && world.nowNanos() - versions.ceilingEntry(seat.getRemovedVersion()).getValue().atNanos()
              > limit) {
        throw new AssertionError(host + " has standing a whole lease after its removal");
      }
    }
  }
}
