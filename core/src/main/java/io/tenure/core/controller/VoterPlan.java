package io.tenure.core.controller;

import io.tenure.core.controller.raft.Voter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which one change brings the voters nearer to the right number, alive and spread over racks.
 *
 * <p>A silent voter goes only after its successor has come: it may just be cut off, and among two
 * voters one lost disk stops the cluster. One that is gone for certain goes first, since it adds
 * nothing but a larger quorum.
 */
final class VoterPlan {
  sealed interface Step {}

  /** Any one of these, which are equally good. */
  record Add(List<Roster.Host> candidates) implements Step {}

  record Remove(Voter voter) implements Step {}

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
  private final Map<String, String> rackOfVoter = new TreeMap<>();
  private final Map<String, Integer> votersPerRack = new TreeMap<>();

  private VoterPlan(List<Roster.Host> hosts, Map<Voter, Health> voters) {
    this.hosts = hosts;
    this.voters = voters;
    voters.forEach(
        (voter, health) -> {
          if (health != Health.DEFUNCT && health != Health.GONE) {
            rackOfVoter.put(voter.name(), "");
          }
        });
    for (Roster.Host host : hosts) {
      if (rackOfVoter.replace(host.peer().name(), host.rack()) != null) {
        votersPerRack.merge(host.rack(), 1, Integer::sum);
      }
    }
  }

  static int wanted(int hosts) {
    return hosts >= 5 ? 5 : hosts >= 3 ? 3 : 1;
  }

  static Step next(List<Roster.Host> hosts, Map<Voter, Health> voters) {
    return new VoterPlan(hosts, voters).next();
  }

  private Step next() {
    int wanted = wanted(hosts.size());
    List<String> names = voters.keySet().stream().map(Voter::name).toList();
    List<Roster.Host> spares =
        hosts.stream().filter(host -> host.up() && !names.contains(host.peer().name())).toList();
    if (!with(Health.GONE).isEmpty()) {
      return new Remove(with(Health.GONE).getFirst());
    }
    List<Voter> defunct = with(Health.DEFUNCT);
    if (!defunct.isEmpty()) {
      if (voters.size() <= wanted && !spares.isEmpty()) {
        return add(spares);
      }
      return voters.size() > Math.min(wanted, 3) ? new Remove(defunct.getFirst()) : new Stay();
    }
    boolean healthy = with(Health.SILENT).isEmpty();
    if (voters.size() > wanted) {
      Comparator<Voter> crowding =
          Comparator.comparingInt(v -> crowd(rackOfVoter.getOrDefault(v.name(), "")));
      return healthy
          ? new Remove(with(Health.ANSWERING).stream().max(crowding).orElseThrow())
          : new Stay();
    }
    // Two voters fail twice as often as one, so they are only a step on the way to three.
    if (spares.size() < (voters.size() == 1 ? 2 : 1)) {
      return new Stay();
    }
    // The voter that this makes one too many is removed next, from the most crowded rack.
    int most = votersPerRack.values().stream().max(Integer::compare).orElse(0);
    boolean spreads = healthy && leastCrowd(spares) + 1 < most;
    return voters.size() < wanted || spreads ? add(spares) : new Stay();
  }

  private Step add(List<Roster.Host> from) {
    int least = leastCrowd(from);
    return new Add(from.stream().filter(host -> crowd(host.rack()) == least).toList());
  }

  private List<Voter> with(Health health) {
    return voters.keySet().stream().filter(voter -> voters.get(voter) == health).toList();
  }

  private int leastCrowd(List<Roster.Host> among) {
    return among.stream().mapToInt(host -> crowd(host.rack())).min().orElseThrow();
  }

  private int crowd(String rack) {
    return votersPerRack.getOrDefault(rack, 0);
  }
}
