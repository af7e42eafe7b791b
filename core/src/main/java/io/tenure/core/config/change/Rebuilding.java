package io.tenure.core.config.change;

import static io.tenure.core.config.change.NextConfiguration.invalid;

import io.tenure.core.port.Release;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The changes that follow {@code cluster recover --rebuild}. {@link Rebuilds} reads them. */
final class Rebuilding {
  private Rebuilding() {}

  /**
   * The cluster may have forgotten any of its directory votes, so it gives those up. That begins an
   * era. It also takes a new seat, to which its objects are handed over one by one.
   */
  static String apply(Configuration.Builder next, ConfigChange.Rebuilt change, Surroundings world) {
    Rebuild facts = change.facts();
    if (world.identify(change.cluster()) != facts.getClusterId()
        || Rebuilds.begunIn(next, facts.getClusterId(), facts.getControllerEra()) != null) {
      throw invalid("this rebuild of %s is on record, or is of another cluster", change.cluster());
    }
    List<Integer> all = IntStream.range(0, change.shardCount()).boxed().toList();
    var directory = new TreeMap<>(Map.of(ChainId.DIRECTORY, all));
    next.setEra(Math.max(next.getEra(), change.aboveEra()));
    GivingUp.record(
        next,
        new ConfigChange.GiveUp(
            change.cluster(), facts.getClusterId(), change.shardCount(), directory));
    Rebuild.Builder recorded = facts.toBuilder().setVersion(next.getVersion());
    if (facts.getSpreadTablesCount() > 0 && mayHaveStoodIn(next, facts.getClusterId())) {
      doubtEveryEntry(next);
    } else {
      recorded.clearSpreadTables();
    }
    GivingUp.replaceSeat(next, facts.getClusterId());
    // Doubts that a give-up has ended must not outlast an operator's word about this rebuild.
    rebuildsOf(next, facts.getClusterId())
        .forEach(earlier -> doubtOnly(earlier, change.stillDoubted()::contains));
    next.addRebuilds(recorded);
    return "rebuild " + change.cluster();
  }

  /** Whether its copies may have made up for another's. Nothing says when it was put back. */
  private static boolean mayHaveStoodIn(Configuration.Builder next, long cluster) {
    return next.getLossesList().stream().anyMatch(loss -> loss.getClusterId() != cluster)
        || next.getSeatsList().stream().anyMatch(seat -> seat.getAbandonedVersion() != 0);
  }

  /** The loss that was just recorded then counts as that of each slot's only copy. */
  private static void doubtEveryEntry(Configuration.Builder next) {
    next.getLossesBuilder(next.getLossesCount() - 1)
        .getTablesBuilder(0)
        .clearKeptAlone()
        .addAllKeptAlone(
            next.getChainsList().stream()
                .filter(ChainId::isDirectory)
                .map(ListChain::getSubject)
                .toList());
  }

  static String unchanged(Configuration.Builder next, ConfigChange.Unchanged word) {
    // The word would otherwise be taken for one about the rebuild before.
    if (Rebuilds.begunIn(next, word.clusterId(), word.controllerEra()) == null) {
      throw invalid(
          "%s has not been rebuilt, or that is not yet on record; see `tenure status`, and try again",
          word.cluster());
    }
    Rebuild asked = Rebuilds.awaitingUnchanged(next, word.clusterId());
    if (asked == null) {
      throw invalid(
          "no rebuild of %s waits for --unchanged; `tenure cluster recover` shows what is in doubt",
          word.cluster());
    }
    doubtOnly(
        next.getRebuildsBuilder(next.getRebuildsList().indexOf(asked)).setUnchanged(true),
        table -> !asked.getSoundIfUnchangedList().contains(table));
    return "confirm that %s was unchanged".formatted(word.cluster());
  }

  /** Opens the cluster's shards with what they have. Heirs still take a standby's later copy. */
  static String keepOlder(
      Configuration.Builder next, ConfigChange.KeepOlder change, Surroundings world) {
    List<Rebuild.Builder> rebuilds = rebuildsOf(next, change.clusterId());
    List<Rebuild.Builder> inherited = inheritedBy(next, change.clusterId());
    if (rebuilds.isEmpty() && inherited.isEmpty() && !awaitsWord(next, change.clusterId(), world)) {
      throw invalid("no rebuild of %s is on record, so it has no older copies", change.cluster());
    }
    Seat joined = Seats.of(next, change.clusterId());
    if (joined != null) {
      next.getSeatsBuilder(joined.getId() - 1).setKeepsOlderIn(next.getVersion());
    }
    Stream.concat(inherited.stream(), rebuilds.stream())
        .forEach(rebuild -> rebuild.setTrustedIn(next.getVersion()));
    // Only heirs judge copies, and they are joined.
    List<String> notUpgraded =
        Seats.names(
            next.getSeatsList().stream()
                .filter(
                    each ->
                        each.getRemovedVersion() == 0 || each.getClusterId() == change.clusterId())
                .filter(each -> !world.release(each.getClusterId()).atLeast(Release.V0_5))
                .toList());
    var left = new TreeSet<String>();
    for (Rebuild.Builder rebuild : rebuilds) {
      for (ObjectClass type : next.getClassesList()) {
        int table = type.getTable();
        boolean isClosed =
            rebuild.getOlderTablesList().contains(table)
                || (rebuild == rebuilds.getLast() && change.putBack().contains(table));
        if (isClosed && !keep(next, rebuild, table, notUpgraded.isEmpty())) {
          left.add(type.getName());
        }
      }
    }
    String summary = "keep the older copies of " + change.cluster();
    return left.isEmpty()
        ? summary
        : "%s, not of %s; repeat this once %s runs %s"
            .formatted(
                summary, String.join(", ", left), String.join(", ", notUpgraded), Release.V0_5);
  }

  private static boolean awaitsWord(Configuration.Builder next, long cluster, Surroundings world) {
    Configuration sofar = next.build();
    return HeldBack.in(sofar, new Handovers(sofar, world)).stream()
        .filter(each -> each.cause() == HeldBack.Cause.LOST_STANDBY)
        .anyMatch(each -> each.holder().getClusterId() == cluster);
  }

  /** False if the table must stay closed. Once all of it was handed over, nothing is kept. */
  private static boolean keep(
      Configuration.Builder next, Rebuild.Builder rebuild, int table, boolean mayMerge) {
    List<KeeperList> listed =
        next.getChainsList().stream()
            .filter(chain -> chain.getTable() == table)
            .flatMap(chain -> chain.getListsList().stream())
            .filter(
                list ->
                    list.getMembersList().stream()
                        .anyMatch(member -> Rebuilds.concerns(rebuild, Seats.byId(next, member))))
            .toList();
    if (!listed.isEmpty() && !rebuild.getKeptTablesList().contains(table)) {
      if (listed.stream().anyMatch(list -> list.getMembersCount() > 1)) {
        if (!mayMerge) {
          return false;
        }
        rebuild.addMergedTables(table);
      }
      rebuild.addKeptTables(table);
    }
    doubtOnly(rebuild, other -> other != table);
    return true;
  }

  private static List<Rebuild.Builder> rebuildsOf(Configuration.Builder next, long cluster) {
    return next.getRebuildsBuilderList().stream()
        .filter(rebuild -> rebuild.getClusterId() == cluster)
        .toList();
  }

  /** The rebuilds of clusters whose heir it is, which may be gone and unable to give the word. */
  private static List<Rebuild.Builder> inheritedBy(Configuration.Builder next, long cluster) {
    Set<Long> versions =
        next.getChainsList().stream()
            .filter(chain -> !ChainId.isDirectory(chain))
            .filter(chain -> Seats.holder(next, chain).getClusterId() == cluster)
            .flatMap(chain -> Rebuilds.along(next, chain).stream())
            .map(Rebuild::getVersion)
            .collect(Collectors.toSet());
    return next.getRebuildsBuilderList().stream()
        .filter(rebuild -> versions.contains(rebuild.getVersion()))
        .toList();
  }

  private static void doubtOnly(Rebuild.Builder rebuild, Predicate<Integer> tables) {
    List<Integer> left = rebuild.getOlderTablesList().stream().filter(tables).toList();
    rebuild.clearOlderTables().addAllOlderTables(left);
  }
}
