package io.tenure.core.config.change;

import static java.util.Objects.requireNonNull;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lists of a configuration that still have records to pass on, and what follows from them. */
public final class Handovers {
  /**
   * A superseded list that is neither finished nor abandoned.
   *
   * @param waitsFor the dark clusters without which it cannot finish
   */
  public record Unfinished(
      ListChain chain, KeeperList list, List<Seat> members, List<Seat> waitsFor) {}

  private final Configuration configuration;
  private final List<Unfinished> unfinished = new ArrayList<>();
  private final Surroundings world;
  private final Set<Long> needed;

  public Handovers(Configuration configuration, Surroundings world) {
    this.configuration = configuration;
    this.world = world;
    needed = needed(configuration, world::finished);
    configuration.getChainsList().forEach(chain -> unfinished.addAll(unfinished(chain, world)));
  }

  /** The clusters that are joined, or on a list that is unfinished by this test. */
  public static Set<Long> needed(
      ConfigurationOrBuilder configuration, BiPredicate<ListChain, KeeperList> finished) {
    Stream<Seat> listed =
        configuration.getChainsList().stream()
            .flatMap(
                chain ->
                    Chains.superseded(chain).stream()
                        .filter(list -> !list.getAbandoned() && !finished.test(chain, list)))
            .flatMap(list -> list.getMembersList().stream())
            .map(member -> Seats.byId(configuration, member))
            .filter(member -> member.getAbandonedVersion() == 0);
    return Stream.concat(Seats.joined(configuration).stream(), listed)
        .map(Seat::getClusterId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  public List<Unfinished> unfinished() {
    return unfinished;
  }

  /** Whether nothing is kept at the cluster, or asked of it, any more. */
  public boolean safeToSwitchOff(long cluster) {
    return !needed.contains(cluster);
  }

  /**
   * The {@code survive: cluster} classes in which the loss of a cluster would stop objects, or new
   * names.
   */
  public List<String> unprotected() {
    BitSet exposed = exposedTables();
    return configuration.getClassesList().stream()
        .filter(ObjectClass::getSurvivesCluster)
        .filter(type -> exposed.get(type.getTable()) || exposed.get(ChainId.DIRECTORY))
        .map(ObjectClass::getName)
        .toList();
  }

  /** The name of the class that a chain is of; empty for the directory. */
  public String className(ListChain chain) {
    return ChainId.isDirectory(chain) ? "" : Classes.name(configuration, chain.getTable());
  }

  /** An heir reads the newest list first, and a slot ships its oldest: the others wait for that. */
  private List<Unfinished> unfinished(ListChain chain, Surroundings world) {
    boolean oldestFirst = ChainId.isDirectory(chain);
    List<KeeperList> lists = Chains.superseded(chain);
    var found = new ArrayList<Unfinished>();
    var waitsFor = new LinkedHashSet<Seat>();
    for (KeeperList list : oldestFirst ? lists : lists.reversed()) {
      if (!list.getAbandoned() && !world.finished(chain, list)) {
        waitsFor.addAll(seats(awaited(chain, list, world::serves)));
        found.add(new Unfinished(chain, list, seats(list.getMembersList()), List.copyOf(waitsFor)));
      }
    }
    return oldestFirst ? found : found.reversed();
  }

  /** The dark members, unless those that answer can finish the list. */
  private List<Integer> awaited(ListChain chain, KeeperList list, LongPredicate answers) {
    Gone gone = Gone.in(configuration);
    Map<Boolean, List<Integer>> byAnswer =
        list.getMembersList().stream()
            .filter(member -> !gone.isAbandoned(member))
            .collect(
                Collectors.partitioningBy(
                    member -> answers.test(Seats.byId(configuration, member).getClusterId())));
    List<Integer> able = requireNonNull(byAnswer.get(true));
    var sweeps =
        new Sweeps(able, able.stream().filter(m -> gone.isSound(m, chain.getTable())).toList());
    List<Integer> dark = requireNonNull(byAnswer.get(false));
    boolean lacksHolder = dark.contains(list.getMembers(0)) && world.needsHolder(chain, list);
    return sweeps.finish(configuration, chain, list) && !lacksHolder ? List.of() : dark;
  }

  private List<Seat> seats(List<Integer> ids) {
    return ids.stream().map(id -> Seats.byId(configuration, id)).toList();
  }

  /** Until a list is finished, some of its records are nowhere else. */
  private BitSet exposedTables() {
    var tables = new BitSet();
    new ChainIndex(configuration)
        .all().stream()
            .filter(chain -> !outlivesAMember(chain, chain.getListsList().getLast()))
            .forEach(chain -> tables.set(chain.getTable()));
    unfinished.stream()
        .filter(each -> each.waitsFor().isEmpty() || !isOutOfService(each))
        .filter(each -> !outlivesAMember(each.chain(), each.list()))
        .forEach(each -> tables.set(each.chain().getTable()));
    return tables;
  }

  /**
   * What waits for a retired, dark holder, or for such keepers, is reported as stranded instead.
   */
  private boolean isOutOfService(Unfinished list) {
    List<Seat> needs =
        ChainId.isDirectory(list.chain()) ? list.waitsFor() : list.members().subList(0, 1);
    return needs.stream()
        .map(Seat::getClusterId)
        .allMatch(cluster -> Seats.of(configuration, cluster) == null && !world.serves(cluster));
  }

  private boolean outlivesAMember(ListChain chain, KeeperList list) {
    List<Seat> members = seats(list.getMembersList());
    if (ChainId.isDirectory(chain)) {
      return members.stream()
          .map(Seat::getClusterId)
          .allMatch(lost -> awaited(chain, list, id -> id != lost && world.serves(id)).isEmpty());
    }
    // A change waits for only one standby, so an heir needs an answer from both.
    return members.size() > Chains.STANDBYS
        && members.stream().skip(1).allMatch(standby -> standby.getRemovedVersion() == 0)
        && members.stream()
            .allMatch(member -> world.saves(member.getClusterId(), chain.getTable()));
  }
}
