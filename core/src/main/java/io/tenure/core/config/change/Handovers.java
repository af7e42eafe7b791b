package io.tenure.core.config.change;

import io.tenure.core.gossip.ChainId;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The lists of a configuration that still have records to pass on, and what follows from them. */
public final class Handovers {
  /**
   * A superseded list that is neither finished nor abandoned.
   *
   * @param waitsFor its dark members, if they leave it without a majority
   */
  public record Unfinished(
      ListChain chain, KeeperList list, List<Seat> members, List<Seat> waitsFor) {}

  private final Configuration configuration;
  private final List<Unfinished> unfinished = new ArrayList<>();

  /** The clusters that are joined, or on an unfinished list. */
  private final Set<Long> needed = new HashSet<>();

  public Handovers(Configuration configuration, Surroundings world) {
    this.configuration = configuration;
    Seats.joined(configuration).forEach(seat -> needed.add(seat.getClusterId()));
    for (ListChain chain : configuration.getChainsList()) {
      for (KeeperList list : Chains.superseded(chain)) {
        if (!list.getAbandoned() && !world.finished(chain, list)) {
          List<Seat> members =
              list.getMembersList().stream().map(id -> Seats.byId(configuration, id)).toList();
          List<Seat> dark =
              members.stream().filter(seat -> !world.answers(seat.getClusterId())).toList();
          members.forEach(member -> needed.add(member.getClusterId()));
          boolean stuck = dark.size() * 2 >= members.size();
          unfinished.add(new Unfinished(chain, list, members, stuck ? dark : List.of()));
        }
      }
    }
  }

  public List<Unfinished> unfinished() {
    return unfinished;
  }

  /** Whether nothing is kept at the cluster, or asked of it, any more. */
  public boolean safeToSwitchOff(long cluster) {
    return !needed.contains(cluster);
  }

  /** The {@code survive: cluster} classes with objects that do not yet have two standbys. */
  public List<String> unprotected() {
    BitSet exposed = tablesWithShortLists();
    return configuration.getClassesList().stream()
        .filter(type -> type.getSurvivesCluster() && exposed.get(type.getTable()))
        .map(ObjectClass::getName)
        .toList();
  }

  /** The name of the class that a chain is of; empty for the directory. */
  public String className(ListChain chain) {
    return ChainId.isDirectory(chain)
        ? ""
        : configuration.getClasses(chain.getTable() - 1).getName();
  }

  private BitSet tablesWithShortLists() {
    var tables = new BitSet();
    configuration.getChainsList().stream()
        .filter(chain -> isShort(chain.getListsList().getLast()))
        .forEach(chain -> tables.set(chain.getTable()));
    unfinished.stream()
        .filter(each -> isShort(each.list()))
        .forEach(each -> tables.set(each.chain().getTable()));
    return tables;
  }

  private static boolean isShort(KeeperList list) {
    return list.getMembersCount() <= Chains.STANDBYS;
  }
}
