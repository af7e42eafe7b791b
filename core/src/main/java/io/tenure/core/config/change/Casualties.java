package io.tenure.core.config.change;

import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Rebuild;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.core.wire.WriteOff;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** What a configuration's own change has lost for good, in words for the operator who makes it. */
public final class Casualties {
  private final Configuration next;
  private final Set<String> lost = new LinkedHashSet<>();

  private Casualties(Configuration next) {
    this.next = next;
  }

  public static List<String> of(Configuration next) {
    var casualties = new Casualties(next);
    next.getChainsList().forEach(casualties::addAbandoned);
    next.getLossesList().stream()
        .filter(loss -> loss.getVersion() == next.getVersion())
        .forEach(casualties::addOnlyCopies);
    next.getWriteOffsList().stream()
        .filter(writeOff -> writeOff.getVersion() == next.getVersion())
        .forEach(casualties::addWrittenOff);
    next.getRebuildsList().forEach(casualties::addSpread);
    Gone feared = Gone.in(Rebuilds.withClosedShardsKept(next));
    new ChainIndex(next)
        .all().stream()
            .filter(chain -> !ChainId.isDirectory(chain))
            .forEach(
                chain ->
                    Chains.superseded(chain)
                        .forEach(list -> casualties.addOlder(feared, chain, list)));
    return List.copyOf(casualties.lost);
  }

  /** Names the objects that a list of a class's chain keeps. */
  public static String objectsOf(Configuration configuration, ListChain chain, Seat holder) {
    Seat seat = Seats.byId(configuration, chain.getSubject());
    String whose =
        holder.getId() == seat.getId() ? "of" : "that " + holder.getCluster() + " inherited from";
    return "%s objects %s %s (joined at version %d)"
        .formatted(
            Classes.name(configuration, chain.getTable()),
            whose,
            seat.getCluster(),
            seat.getJoinedVersion());
  }

  private void addAbandoned(ListChain chain) {
    var before = new Gone(next, next.getVersion() - 1);
    for (KeeperList list : chain.getListsList()) {
      List<Integer> members = list.getMembersList();
      if (list.getAbandoned() && Gone.in(next).abandons(members) && !before.abandons(members)) {
        lost.add(objectsOf(next, chain, Seats.byId(next, list.getMembers(0))));
      }
    }
  }

  /** What follows from copies that are older, or will be unless a rebuilt cluster says not. */
  private void addOlder(Gone feared, ListChain chain, KeeperList list) {
    int table = chain.getTable();
    List<Integer> members = list.getMembersList();
    Gone gone = Gone.in(next);
    IntPredicate isHit = member -> gone.wentAfter(next.getVersion() - 1, member, table, Part.ANY);
    if (members.size() == 1 || members.stream().noneMatch(isHit::test)) {
      return;
    }
    Seat holder = Seats.byId(next, members.getFirst());
    String objects = objectsOf(next, chain, holder);
    Loss atWorst = feared.ofList(table, members);
    String unless =
        atWorst == gone.ofList(table, members)
            ? ""
            : ", unless a rebuilt cluster can say --unchanged";
    if (atWorst == Loss.LATEST_CHANGES) {
      lost.add("any writes that no copy has left of the " + objects + unless);
    } else if (!unless.isEmpty()) {
      lost.add(objects + unless);
    }
    if (isHit.test(holder.getId())
        && feared.isOlder(holder.getId(), table)
        && gone.gaveUp(holder.getId(), table, Part.ANY) == Loss.SHARD) {
      lost.add(
          ("%s's older copies of the %s objects, which `tenure cluster recover --keep-older` serves"
                  + " should a standby lack them")
              .formatted(holder.getCluster(), Classes.name(next, table)));
    }
  }

  /** Told with the word for the older copies, which is when claims begin to meet it. */
  private void addSpread(Rebuild rebuild) {
    if (rebuild.getSpreadTablesCount() > 0 && rebuild.getTrustedIn() == next.getVersion()) {
      lost.add(
          "every unused name of %s, in any cluster: the disks were served before `--put-back`, and may have passed for another's lost directory"
              .formatted(
                  rebuild.getSpreadTablesList().stream()
                      .map(table -> Classes.name(next, table))
                      .collect(Collectors.joining(", "))));
    }
  }

  private void addOnlyCopies(ShardLoss loss) {
    for (LostShards shards : loss.getTablesList()) {
      if (shards.getTable() == ChainId.DIRECTORY || shards.getKeptAloneCount() == 0) {
        continue;
      }
      if (shards.getRuinedCount() > 0) {
        lost.add(
            "up to %d of the %s objects, whose records are damaged on every replica"
                .formatted(GivingUp.ruinedRecords(shards), Classes.name(next, shards.getTable())));
      }
      if (shards.getIndexesCount() > shards.getRuinedCount()) {
        lost.add(
            "the %s objects in %d of the cluster's %d shards"
                .formatted(
                    Classes.name(next, shards.getTable()),
                    shards.getIndexesCount() - shards.getRuinedCount(),
                    loss.getShardCount()));
      }
    }
  }

  private void addWrittenOff(WriteOff writeOff) {
    if (writeOff.getTable() == ChainId.DIRECTORY) {
      lost.add(
          "some directory entries. Their objects are still found, but a new name is LOST if it could be that of a lost object");
    } else if (writeOff.getMembersCount() > 1
        && Gone.in(next).writesOffAny(writeOff.getTable(), writeOff.getMembersList())) {
      lost.add(
          "the %s objects that both %s and one of its standbys have lost"
              .formatted(
                  Classes.name(next, writeOff.getTable()),
                  Seats.byId(next, writeOff.getMembers(0)).getCluster()));
    }
  }
}
