package io.tenure.placement;

import java.util.ArrayList;
import java.util.List;

/**
 * Cuts thousands of hosts down to the few that a cheapest layout can need, losing none that it
 * does.
 *
 * <p>A host is left out when it has enough cheaper stand-ins that share no group with each other,
 * other than the host's own. Each other replica of a layout can be in the way of one stand-in for
 * each rule, so with one stand-in more than that, some stand-in can always take the host's place.
 */
final class Shortlist {
  private Shortlist() {}

  static List<Candidate> of(Iterable<Candidate> cheapestFirst, int rules, int size) {
    int enough = (size - 1) * rules + 1;
    var kept = new ArrayList<Candidate>();
    var standIns = new ArrayList<Candidate>();
    for (Candidate host : cheapestFirst) {
      standIns.clear();
      for (int i = 0; i < kept.size() && standIns.size() < enough; i++) {
        if (apart(kept.get(i), standIns, host)) {
          standIns.add(kept.get(i));
        }
      }
      if (standIns.size() < enough) {
        kept.add(host);
      }
    }
    return kept;
  }

  private static boolean apart(Candidate standIn, List<Candidate> others, Candidate host) {
    for (int rule = 0; rule < standIn.groups.length; rule++) {
      int group = standIn.groups[rule];
      if (group != Candidate.FREE && group != host.groups[rule]) {
        for (Candidate other : others) {
          if (other.groups[rule] == group) {
            return false;
          }
        }
      }
    }
    return true;
  }
}
