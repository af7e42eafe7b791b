package io.tenure.core.controller.raft;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.VoterRun;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * The latest known run of each voting host that has restarted. Every Raft message carries these, so
 * that nobody completes a quorum with the word of a run whose successor has forgotten it.
 */
final class Runs {
  private static final Comparator<VoterRun> ORDER =
      Comparator.comparingLong(VoterRun::getNumber).thenComparingLong(VoterRun::getIncarnation);

  private final VoterLog log;
  private final TreeMap<String, VoterRun> latest = new TreeMap<>();

  Runs(VoterLog log) {
    this.log = log;
    all().forEach(run -> latest.put(run.getName(), run));
  }

  List<VoterRun> all() {
    return log.ballot().getRunsList();
  }

  /** Numbers a run above every known one of that host. */
  void begin(Peer host, Voter voter) {
    var run =
        VoterRun.newBuilder()
            .setName(host.name())
            .setNumber(of(host.name()).getNumber() + 1)
            .setIncarnation(host.incarnation())
            .setSerial(voter.serial())
            .setAddress(host.address().text());
    merge(List.of(run.build()));
  }

  /** A voter moves only by restarting, so its latest run says where it is. */
  Address addressOf(Voter voter) {
    VoterRun run = of(voter.name());
    return new Address(run.getSerial() == voter.serial() ? run.getAddress() : voter.address());
  }

  /** Returns the hosts of which a later run was learned. */
  List<String> merge(List<VoterRun> others) {
    var news = new ArrayList<String>();
    for (VoterRun run : others) {
      if (ORDER.compare(run, of(run.getName())) > 0) {
        latest.put(run.getName(), run);
        news.add(run.getName());
      }
    }
    if (!news.isEmpty()) {
      log.runs(latest.values());
    }
    return news;
  }

  /** Whether someone else's list lacks the latest known run of the host. */
  boolean outdates(List<VoterRun> others, String name) {
    VoterRun known = latest.get(name);
    return known != null && !others.contains(known);
  }

  private VoterRun of(String name) {
    return latest.getOrDefault(name, VoterRun.getDefaultInstance());
  }
}
