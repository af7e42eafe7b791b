package io.tenure.core.controller;

import io.tenure.core.controller.raft.Voter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which one change brings the voters nearer to the right number, alive, off drained hosts and
 * spread over failure domains, with paths between them that outlast the loss of any one.
 *
 * <p>A silent voter goes only after its successor has come: it may just be cut off, and among two
 * voters one lost disk stops the cluster. One that is gone for certain goes first, since it adds
 * nothing but a larger quorum. So does one of five whose host is down: six need four, and with two
 * down nothing could be saved or renewed until the newcomer had the log.
 */
final class VoterPlan {
  sealed interface Step {}

  /** Any one of these, which are equally good. */
  record Add(List<Roster.Host> candidates) implements Step {}

  record Remove(Voter voter) implements Step {}

  /** The leader cannot remove itself, so it makes way for one that can. */
  record HandOver(Voter heir) implements Step {}

  record Stay() implements Step {}

  enum Health {
    LEADING,
    ANSWERING,
    SILENT,
    /** Silent, and no longer waited for. */
    DEFUNCT,
    /** Its host says that it no longer has the log. */
    GONE
  }

  private final List<Roster.Host> hosts;
  private final Map<Voter, Health> voters;
  private final FailureDomains domains;
  private final BrokenPaths paths;
  private final int wanted;
  // The domains of each voter that still counts, by its name.
  private final Map<String, List<String>> living = new TreeMap<>();

  private VoterPlan(
      List<Roster.Host> hosts,
      Map<Voter, Health> voters,
      FailureDomains domains,
      BrokenPaths paths) {
    this.paths = paths;
    this.hosts = hosts;
    this.voters = voters;
    this.domains = domains;
    wanted = wanted(hosts, domains);
    voters.forEach(
        (voter, health) -> {
          if (health != Health.DEFUNCT && health != Health.GONE) {
            living.put(voter.name(), List.of());
          }
        });
    hosts.forEach(host -> living.computeIfPresent(host.peer().name(), (_, _) -> domains.of(host)));
  }

  /**
   * Two voters stop twice as often as one. But a sole voter whose disk is put back would put the
   * controller back with it, and no other disk could show that.
   */
  static int wanted(int hosts) {
    return hosts >= 5 ? 5 : Math.clamp(hosts, 1, 3);
  }

  /** Drained hosts do not count, unless that would leave fewer voters where there can be three. */
  static int wanted(List<Roster.Host> hosts, FailureDomains domains) {
    int staying = (int) hosts.stream().filter(host -> !domains.isDrained(host)).count();
    return Math.max(wanted(staying), hosts.size() >= 3 ? 3 : 1);
  }

  static Step next(
      List<Roster.Host> hosts,
      Map<Voter, Health> voters,
      FailureDomains domains,
      BrokenPaths paths) {
    return new VoterPlan(hosts, voters, domains, paths).next();
  }

  private Step next() {
    List<String> names = voters.keySet().stream().map(Voter::name).toList();
    List<Roster.Host> idle =
        hosts.stream().filter(host -> host.up() && !names.contains(host.peer().name())).toList();
    List<Roster.Host> spares = idle.stream().filter(host -> !domains.isDrained(host)).toList();
    if (!with(Health.GONE).isEmpty()) {
      return new Remove(with(Health.GONE).getFirst());
    }
    List<Voter> defunct = with(Health.DEFUNCT);
    if (!defunct.isEmpty()) {
      // One whose host is up would be a spare again, and might be chosen to succeed itself.
      boolean goesFirst = voters.size() == 5 && !isUp(defunct.getFirst());
      if (voters.size() <= wanted && !spares.isEmpty() && !goesFirst) {
        return add(spares);
      }
      return voters.size() > Math.min(wanted, 3) ? new Remove(defunct.getFirst()) : new Stay();
    }
    boolean healthy = with(Health.SILENT).isEmpty();
    Step offDrained = healthy ? leaveDrainedHosts(spares) : null;
    if (offDrained != null) {
      return offDrained;
    }
    if (voters.size() > wanted) {
      Comparator<Voter> leftBehind =
          Comparator.<Voter>comparingLong(v -> -paths.apart(v.name(), names))
              .thenComparingLong(v -> crowding(List.of(), v));
      return healthy
          ? new Remove(with(Health.ANSWERING).stream().min(leftBehind).orElseThrow())
          : new Stay();
    }
    // Two voters outlive no loss, so even a drained host is worth having as the third.
    if (voters.size() == 2 && spares.isEmpty() && !idle.isEmpty()) {
      return add(idle);
    }
    if (spares.isEmpty()) {
      return new Stay();
    }
    if (voters.size() < wanted) {
      return add(spares);
    }
    List<Roster.Host> connected = connected(spares);
    if (!healthy || connected.isEmpty()) {
      return new Stay();
    }
    return dependsOnOne(names) ? add(connected) : exchange(connected);
  }

  /** Whether broken paths would leave the other voters with no leader, were one of them lost. */
  private boolean dependsOnOne(List<String> names) {
    return with(Health.ANSWERING).stream().anyMatch(voter -> paths.apart(voter.name(), names) > 0)
        && names.size() > 2
        && names.stream()
            .map(lost -> names.stream().filter(name -> !name.equals(lost)).toList())
            .anyMatch(left -> !paths.oneReaches(Electorate.majorityOf(names.size()), left));
  }

  /** Those that are not known to be cut from any voter. */
  private List<Roster.Host> connected(List<Roster.Host> among) {
    return among.stream()
        .filter(host -> paths.apart(host.peer().name(), living.keySet()) == 0)
        .toList();
  }

  /** Null if no voter is on a drained host, or none of those can be done without. */
  private @Nullable Step leaveDrainedHosts(List<Roster.Host> spares) {
    List<String> drained =
        hosts.stream().filter(domains::isDrained).map(host -> host.peer().name()).toList();
    long staying = voters.keySet().stream().filter(v -> !drained.contains(v.name())).count();
    if (staying == voters.size()) {
      return null;
    }
    if (voters.size() <= wanted && !spares.isEmpty()) {
      return add(spares);
    }
    if (voters.size() <= wanted && staying < Math.min(3, wanted)) {
      return null;
    }
    List<Voter> followers = with(Health.ANSWERING);
    return followers.stream()
        .filter(voter -> drained.contains(voter.name()))
        .<Step>map(Remove::new)
        .findFirst()
        .orElseGet(() -> new HandOver(followers.getFirst()));
  }

  /** Adds a spare if removing another voter, which is the next step, then spreads them better. */
  private Step exchange(List<Roster.Host> spares) {
    long now = crowding(List.of(), null);
    List<Voter> removable = with(Health.ANSWERING);
    Map.Entry<Long, List<Roster.Host>> best =
        best(
            spares,
            added -> removable.stream().mapToLong(v -> crowding(added, v)).min().orElse(now));
    return best.getKey() < now ? new Add(best.getValue()) : new Stay();
  }

  private Step add(List<Roster.Host> from) {
    List<Roster.Host> connected = connected(from);
    return new Add(
        best(connected.isEmpty() ? from : connected, added -> crowding(added, null)).getValue());
  }

  /** The least cost, and the hosts whose domains have it. */
  private Map.Entry<Long, List<Roster.Host>> best(
      List<Roster.Host> among, Function<List<String>, Long> cost) {
    Map<List<String>, Long> costs = new HashMap<>();
    var ranked = new TreeMap<Long, List<Roster.Host>>();
    for (Roster.Host host : among) {
      long rank = costs.computeIfAbsent(domains.of(host), cost);
      ranked.computeIfAbsent(rank, _ -> new ArrayList<>()).add(host);
    }
    return ranked.firstEntry();
  }

  /** With one more voter in these domains, and without that one. */
  private long crowding(List<String> added, @Nullable Voter removed) {
    var holders = new ArrayList<List<String>>(List.of(added));
    living.forEach(
        (name, its) -> {
          if (removed == null || !name.equals(removed.name())) {
            holders.add(its);
          }
        });
    return FailureDomains.crowding(holders, (wanted + 1) / 2);
  }

  private boolean isUp(Voter voter) {
    return hosts.stream().anyMatch(host -> host.up() && host.peer().name().equals(voter.name()));
  }

  private List<Voter> with(Health health) {
    return voters.keySet().stream().filter(voter -> voters.get(voter) == health).toList();
  }
}
