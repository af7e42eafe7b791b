package io.tenure.core.layout;

import io.tenure.core.config.TermWitnesses;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.RosterHost;
import io.tenure.placement.Placer;
import io.tenure.placement.Policy;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The classes of which a rebuild's survivors may lack acknowledged writes. No survivor can tell
 * whether the lost hosts worked on without it. So it counts whether they could have, as far as it
 * knows them, and whether the other clusters have heard that they did. Every other class rests on
 * the operator's word that hosts, tags and rules were still as the survivors knew them.
 */
final class OlderTables {
  private OlderTables() {}

  /**
   * A rebuild's record of them. Their rules count both as the survivors knew them and as they are
   * in {@code classes}.
   *
   * @param knownTerm the latest that the survivors know to have opened, of any shard
   */
  static Rebuild.Builder of(
      String cluster,
      PendingRebuild rebuild,
      List<ObjectClass> classes,
      long knownTerm,
      TermWitnesses.Testimony others) {
    var lost = new TreeMap<String, RosterHost>();
    rebuild.getLostList().forEach(host -> lost.putIfAbsent(host.getName(), host));
    var traceless = new TreeMap<>(lost);
    // With no disk lost, some voter's log has every term.
    if (!lost.isEmpty()) {
      rebuild.getForgetfulList().forEach(host -> traceless.putIfAbsent(host.getName(), host));
    }
    List<Integer> doubted =
        Stream.concat(rebuild.getKnownClassesList().stream(), classes.stream())
            .filter(
                type ->
                    rebuild.getRolledBack()
                        || rebuild.getUnsureTablesList().contains(type.getTable())
                        || others.latestSavingTerm(type.getTable()) > knownTerm
                        || couldCommitAlone(
                            cluster, traceless.values(), Tables.Table.of(type).policy()))
            .map(ObjectClass::getTable)
            .distinct()
            .sorted()
            .toList();
    Rebuild.Builder record = Rebuild.newBuilder().addAllOlderTables(doubted);
    // Only disks that were served can have made up for another cluster's loss.
    if (rebuild.getUnnoticed() && !rebuild.getUnserved()) {
      record.addAllSpreadTables(doubted);
    }
    if (lost.isEmpty()) {
      return record;
    }
    List<Integer> rest =
        classes.stream()
            .map(ObjectClass::getTable)
            .filter(table -> !doubted.contains(table))
            .toList();
    return record
        .setUnchanged(rebuild.getUnchanged())
        .addAllOlderTables(rebuild.getUnchanged() ? List.of() : rest)
        .addAllSoundIfUnchanged(rest);
  }

  private static boolean couldCommitAlone(
      String cluster, Collection<RosterHost> lost, Policy policy) {
    // Earlier releases acknowledge a delete on two replicas.
    if (lost.size() >= 2 && lost.stream().anyMatch(OlderTables::ranEarlierRelease)) {
      return true;
    }
    if (lost.stream().anyMatch(OlderTables::isUnknown)) {
      return lost.size() >= policy.replicas();
    }
    List<Rule> fixed = policy.rules().stream().filter(Rule::strictAndFixed).toList();
    Placer placer =
        Placer.over(
            new Policy(policy.replicas(), fixed),
            lost.stream().map(host -> site(cluster, host)).toList());
    return placer.place(List.of()) != null || placer.gaveUp();
  }

  private static boolean isUnknown(RosterHost host) {
    return host.getAddress().isEmpty();
  }

  private static boolean ranEarlierRelease(RosterHost host) {
    return !isUnknown(host) && !new Release(host.getRelease()).atLeast(Release.V0_3_1);
  }

  private static Site site(String cluster, RosterHost host) {
    var peer = new Peer(cluster, host.getName(), 0, new Address(host.getAddress()));
    return Terrain.site(new Roster.Host(peer, host.getTagsMap(), false));
  }
}
