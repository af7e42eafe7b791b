package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Brings the chains into line with the seats and classes, changing only the lists that must. */
public final class Chains {
  static final int STANDBYS = 2;

  private final Configuration current;
  private final Configuration next;
  private final Surroundings world;
  private final List<Seat> joined;
  private final List<ListChain> diverted = new ArrayList<>();
  private final Map<ChainId, ListChain> old = new HashMap<>();

  /** The next configuration has its new seats and classes, and still the old chains. */
  Chains(Configuration current, Configuration next, Surroundings world) {
    this.current = current;
    this.next = next;
    this.world = world;
    joined = Seats.joined(next);
    next.getChainsList().forEach(chain -> old.put(ChainId.of(chain), chain));
  }

  List<ListChain> reconciled() {
    var chains = new ArrayList<ListChain>();
    List<ListChain> slots = new ArrayList<>();
    for (int slot = 0; slot < DirectorySlots.COUNT; slot++) {
      slots.add(chain(ChainId.DIRECTORY, slot));
    }
    List<Seat> keepers = joined.stream().map(seat -> Seats.keeperFor(next, seat)).toList();
    var chooser = new DirectorySlots(keepers, world, slots.stream().map(Chains::members).toList());
    chooser.fill();
    if (next.getUpgradedVersion() != 0) {
      List<Seat> added =
          keepers.stream().filter(seat -> seat.getJoinedVersion() == next.getVersion()).toList();
      chooser.shareWith(added, slot -> slots.get(slot).getListsCount() == 1);
    }
    for (int slot = 0; slot < DirectorySlots.COUNT; slot++) {
      chains.add(extended(slots.get(slot), chooser.keepers(slot)));
    }
    List<Seat> holders = Seats.holders(next);
    for (ObjectClass type : next.getClassesList()) {
      // Most seats of an old group are retired, and have the very lists of the cluster that holds
      // them.
      var choices = new HashMap<List<Object>, List<Integer>>();
      for (Seat seat : next.getSeatsList()) {
        ListChain chain = chain(type.getTable(), seat.getId());
        List<Integer> present = members(chain);
        Seat inLine = holders.get((present.isEmpty() ? seat.getId() : present.getFirst()) - 1);
        Seat holder = ableHolder(type, chain, inLine);
        chains.add(
            extended(
                chain,
                choices.computeIfAbsent(
                    List.of(holder.getId(), present), _ -> wanted(type, holder, present))));
        if (!holder.equals(inLine)) {
          diverted.add(chains.getLast());
        }
      }
    }
    return chains;
  }

  /** Those of {@link #reconciled} whose new holder is not the next in line. */
  List<ListChain> diverted() {
    return diverted;
  }

  /**
   * An heir saves each record before it passes it on, so one that cannot save a class would keep
   * its objects from everyone. They go to the nearest cluster that can, as soon as there is one.
   */
  private Seat ableHolder(ObjectClass type, ListChain chain, Seat inLine) {
    boolean inherits =
        chain.getListsList().stream()
            .map(list -> Seats.byId(next, list.getMembers(0)))
            .anyMatch(earlier -> earlier.getClusterId() != inLine.getClusterId());
    Seat subject = Seats.byId(next, chain.getSubject());

    if (!inherits || !isUnable(inLine, type)) {
      return inLine;
    }
    return joined.stream()
        .filter(seat -> world.saves(seat.getClusterId(), type.getTable()))
        .min(nearestTo(subject, List.of(type), world))
        .orElse(inLine);
  }

  private boolean isUnable(Seat seat, ObjectClass type) {
    return world.serves(seat.getClusterId()) && !world.saves(seat.getClusterId(), type.getTable());
  }

  /**
   * The chain without the lists that are finished or abandoned. One that lost records stays for as
   * long as an earlier one does, since it may have read that one's records and changed them.
   */
  static ListChain pruned(ListChain chain, Gone gone, Surroundings world) {
    if (chain.getListsCount() == 1) {
      return chain;
    }
    ListChain.Builder kept = chain.toBuilder().clearLists();
    for (KeeperList list : superseded(chain)) {
      boolean warns =
          kept.getListsCount() > 0
              && !ChainId.isDirectory(chain)
              && (list.getAbandoned()
                  || gone.writesOffAny(chain.getTable(), list.getMembersList()));
      if (warns || !(list.getAbandoned() || world.finished(chain, list))) {
        kept.addLists(list);
      }
    }
    return kept.addLists(chain.getListsList().getLast()).build();
  }

  /** All but the current list, oldest first. */
  public static List<KeeperList> superseded(ListChain chain) {
    return chain.getListsList().subList(0, chain.getListsCount() - 1);
  }

  private static List<Integer> members(ListChain chain) {
    return chain.getListsCount() == 0 ? List.of() : chain.getListsList().getLast().getMembersList();
  }

  private ListChain chain(int table, int subject) {
    ListChain chain = old.get(new ChainId(table, subject));
    return chain != null
        ? chain
        : ListChain.newBuilder().setTable(table).setSubject(subject).build();
  }

  /**
   * The holder, then the standbys: those named, else those it has, else the nearest. One that
   * cannot save is replaced only as the rules change, since it may otherwise just lack a rack for a
   * while.
   */
  private List<Integer> wanted(ObjectClass type, Seat holder, List<Integer> present) {
    boolean sameHolder = !present.isEmpty() && present.getFirst() == holder.getId();
    List<String> named =
        type.getStandbysList().stream()
            .filter(choice -> choice.getHolder().equals(holder.getCluster()))
            .flatMap(choice -> choice.getStandbysList().stream())
            .toList();
    boolean anew =
        Classes.isPlacedAnew(current, type)
            && joined.stream().anyMatch(seat -> world.saves(seat.getClusterId(), type.getTable()));
    Predicate<Seat> stays =
        seat -> sameHolder && present.contains(seat.getId()) && !(anew && isUnable(seat, type));
    Stream<Seat> standbys =
        joined.stream()
            .filter(seat -> !seat.equals(holder))
            .sorted(
                Comparator.<Seat, Boolean>comparing(seat -> !named.contains(seat.getCluster()))
                    .thenComparing(seat -> !stays.test(seat))
                    .thenComparing(nearestTo(holder, List.of(type), world)))
            .limit(type.getSurvivesCluster() ? STANDBYS : 0);
    return Stream.concat(Stream.of(holder), standbys).map(Seat::getId).toList();
  }

  /** Clusters that serve come first, and of those the ones that can save these classes. */
  static Comparator<Seat> nearestTo(Seat origin, List<ObjectClass> classes, Surroundings world) {
    return Comparator.<Seat, Boolean>comparing(seat -> !world.serves(seat.getClusterId()))
        .thenComparingLong(
            seat ->
                classes.stream()
                    .filter(type -> !world.saves(seat.getClusterId(), type.getTable()))
                    .count())
        .thenComparingLong(
            seat -> world.roundTripMicros(origin.getClusterId(), seat.getClusterId()))
        .thenComparingInt(Seat::getId);
  }

  private ListChain extended(ListChain chain, List<Integer> members) {
    if (members.equals(members(chain))) {
      return chain;
    }
    KeeperList.Builder list = KeeperList.newBuilder().addAllMembers(members);
    if (chain.getListsCount() > 0) {
      KeeperList last = chain.getListsList().getLast();
      boolean sameHolder = ChainId.isDirectory(chain) || last.getMembers(0) == members.getFirst();
      if (sameHolder && new HashSet<>(members).equals(new HashSet<>(last.getMembersList()))) {
        return chain;
      }
      list.setIndex(last.getIndex() + 1)
          .setHolderSince(sameHolder ? last.getHolderSince() : last.getIndex() + 1)
          .setAfterLoss(last.getAfterLoss());
      // The two ways of changing a slot do not mix, so one that is begun the old way goes on so.
      if (Places.isInPlace(last)
          || (ChainId.isDirectory(chain)
              && chain.getListsCount() == 1
              && next.getUpgradedVersion() != 0)) {
        list.setInPlaceSince(next.getVersion()).setHolderSince(Places.keyIndex(last));
      }
    }
    return chain.toBuilder().addLists(list).build();
  }
}
