package io.tenure.host.status;

import io.tenure.core.Node;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.core.controller.Roster;
import io.tenure.core.layout.Terrain;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds new rules against the hosts of clusters that may still run release 0.2. That compares
 * spellings, so it would accept such a rule as {@code host != db-*} and save on those hosts.
 */
public final class OlderReaders {
  private OlderReaders() {}

  public static Async<Done> requireReadAlike(
      Node node, Configuration present, Configuration planned) {
    List<Rule> added = addedRules(present, planned);
    if (added.isEmpty() || node.group().groupRuns(Release.V0_3)) {
      return Async.DONE;
    }
    var describer = new Describer(node);
    var checks = new ArrayList<Async<Done>>();
    for (Seat seat : Seats.joined(planned)) {
      boolean own = seat.getClusterId() == node.controller().clusterId();
      checks.add(
          (own ? describer.own() : describer.other(seat))
              .map(inside -> check(added, seat.getCluster(), inside.controller().hosts())));
    }
    return Async.all(checks).map(_ -> Done.DONE);
  }

  private static List<Rule> addedRules(Configuration present, Configuration planned) {
    var added = new ArrayList<Rule>();
    for (ObjectClass type : planned.getClassesList()) {
      var rules = new ArrayList<>(type.getRulesList());
      if (type.getTable() <= present.getClassesCount()) {
        rules.removeAll(present.getClasses(type.getTable() - 1).getRulesList());
      }
      rules.forEach(rule -> added.add(Rule.parse(rule)));
    }
    return added;
  }

  private static Done check(List<Rule> added, String cluster, List<Member> hosts) {
    if (hosts.isEmpty()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "%s does not answer, and while the group has hosts of 0.2.0 a new rule is checked against every cluster's; bring it back or retire it"
              .formatted(cluster));
    }
    if (hosts.stream().noneMatch(OlderReaders::mayBeOld)) {
      return Done.DONE;
    }
    List<Site> sites = hosts.stream().map(host -> site(cluster, host)).toList();
    for (Rule rule : added) {
      if (!rule.readsAlikeAsText(sites)) {
        throw new Refusal(
            ErrorCode.INVALID,
            "%s has hosts of release 0.2.0, which would misread '%s'; finish upgrading it, or spell out each value just as its hosts have it"
                .formatted(cluster, rule));
      }
    }
    return Done.DONE;
  }

  private static boolean mayBeOld(Member host) {
    return host.release() == null || host.release().equals(Release.V0_2.toString());
  }

  private static Site site(String cluster, Member host) {
    var peer = new Peer(cluster, host.name(), 0, new Address(host.address()));
    return Terrain.site(new Roster.Host(peer, host.tags(), host.up()));
  }
}
