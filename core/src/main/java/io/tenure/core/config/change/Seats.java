package io.tenure.core.config.change;

import io.tenure.core.wire.ConfigurationOrBuilder;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions about a configuration's seats. */
public final class Seats {
  private Seats() {}

  public static List<Seat> joined(ConfigurationOrBuilder configuration) {
    return joinedIn(configuration, configuration.getVersion());
  }

  /** The seats that were joined as of that version, which may be an earlier one. */
  public static List<Seat> joinedIn(ConfigurationOrBuilder configuration, long version) {
    return configuration.getSeatsList().stream()
        .filter(seat -> seat.getJoinedVersion() <= version)
        .filter(seat -> seat.getRemovedVersion() == 0 || seat.getRemovedVersion() > version)
        .toList();
  }

  /**
   * Whether, in that version or a later one, the cluster and those that back it were half of the
   * joined ones, which is enough for its standing. In a group of one or two it needs no backer.
   */
  public static boolean couldStand(
      ConfigurationOrBuilder configuration, long cluster, Collection<Long> backers, long version) {
    return configuration.getSeatsList().stream()
        .flatMap(seat -> Stream.of(seat.getJoinedVersion(), seat.getRemovedVersion()))
        .map(changed -> Math.max(changed, version))
        .distinct()
        .map(each -> clusters(joinedIn(configuration, each)))
        .filter(joined -> joined.contains(cluster))
        .anyMatch(
            joined -> 2 * (1 + joined.stream().filter(backers::contains).count()) >= joined.size());
  }

  /** The cluster's seat, if it is joined. */
  public static @Nullable Seat of(ConfigurationOrBuilder configuration, long cluster) {
    for (Seat seat : configuration.getSeatsList()) {
      if (seat.getClusterId() == cluster && seat.getRemovedVersion() == 0) {
        return seat;
      }
    }
    return null;
  }

  public static boolean everJoined(ConfigurationOrBuilder configuration, long cluster) {
    return configuration.getSeatsList().stream().anyMatch(seat -> seat.getClusterId() == cluster);
  }

  /** Every joining, in order: the seats, but for those that only keep places in the directory. */
  public static List<Seat> joinings(ConfigurationOrBuilder configuration) {
    return configuration.getSeatsList().stream().filter(seat -> !isOnlyKeeper(seat)).toList();
  }

  /**
   * The seat as which a joined cluster is on the directory's lists. That is its own, until it gives
   * up some of the directory and nothing else.
   */
  static Seat keeperFor(ConfigurationOrBuilder configuration, Seat joined) {
    return configuration.getSeatsList().reversed().stream()
        .filter(seat -> isOnlyKeeper(seat) && seat.getHeir() == joined.getId())
        .findFirst()
        .orElse(joined);
  }

  /** Whether a member of a directory list is what some joined cluster is on new lists as. */
  public static boolean stillKeeps(ConfigurationOrBuilder configuration, int member) {
    Seat joined = of(configuration, byId(configuration, member).getClusterId());
    return joined != null && keeperFor(configuration, joined).getId() == member;
  }

  private static boolean isOnlyKeeper(Seat seat) {
    return seat.getRemovedVersion() == seat.getJoinedVersion();
  }

  public static Seat byId(ConfigurationOrBuilder configuration, int id) {
    return configuration.getSeats(id - 1);
  }

  /**
   * For each seat, the joined one that holds its records: itself, or the last in its line of heirs.
   */
  public static List<Seat> holders(ConfigurationOrBuilder configuration) {
    var holders = new ArrayList<>(configuration.getSeatsList());
    for (int i = 0; i < holders.size(); i++) {
      while (holders.get(i).getRemovedVersion() != 0) {
        holders.set(i, holders.get(holders.get(i).getHeir() - 1));
      }
    }
    return holders;
  }

  /** Tells a client of a cluster that is not joined where to go instead. */
  public static String whyNotJoined(ConfigurationOrBuilder configuration, String cluster) {
    return joinings(configuration).reversed().stream()
        .filter(seat -> seat.getCluster().equals(cluster))
        .findFirst()
        .map(last -> holders(configuration).get(last.getId() - 1).getCluster())
        .filter(heir -> !heir.equals(cluster))
        .map(
            heir ->
                "cluster %s is not joined any more; use its heir %s, or another that is"
                    .formatted(cluster, heir))
        .orElse("cluster %s is not joined; use one that is, or add it".formatted(cluster));
  }

  /** The one that holds a seat's records of one class, as of the chain's last list. */
  public static Seat holder(ConfigurationOrBuilder configuration, ListChain chain) {
    return byId(configuration, chain.getListsList().getLast().getMembers(0));
  }

  public static List<Long> clusters(Collection<Seat> seats) {
    return seats.stream().map(Seat::getClusterId).toList();
  }

  public static List<String> names(Collection<Seat> seats) {
    return seats.stream().map(Seat::getCluster).distinct().toList();
  }

  public static String listed(Collection<Seat> seats) {
    return String.join(", ", names(seats));
  }
}
