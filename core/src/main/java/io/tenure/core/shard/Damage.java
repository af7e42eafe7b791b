package io.tenure.core.shard;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.Ruin;
import java.util.List;
import java.util.stream.Stream;

/** The records that a replica cannot read: those damaged on its disk, and its {@link Ruins}. */
public final class Damage {
  /** Their positions stay in the configuration. */
  private static final int MOST_FORGONE_AT_ONCE = 256;

  private final Replica replica;
  final Ruins ruins;
  private List<Long> soughtInVain = List.of();

  Damage(Replica replica, Ruins ruins) {
    this.replica = replica;
    this.ruins = ruins;
  }

  /** Ascending. */
  public List<Long> positions() {
    return Stream.concat(
            replica.disk().damaged().stream(), ruins.list().stream().map(Ruin::getPosition))
        .sorted()
        .toList();
  }

  /** Throws if the disk's answer for the key would be an outdated one. */
  public void requireKnown(ByteString key) {
    if (ruins.isEmpty()) {
      return;
    }
    // Only its key shows that a ruin was replaced, and every other replica may have the same ruin.
    if (ruins.removeReplaced(replica.disk(), key)) {
      replica.save();
    }
    if (ruins.hide(replica.disk(), key)) {
      throw Store.damage();
    }
  }

  /** Throws if a pass over the disk's keys would miss a record. */
  public void requireAllKnown() {
    if (!ruins.isEmpty()) {
      throw Store.damage();
    }
  }

  /** Every host that may have a copy of the shard has answered, and has none of these records. */
  public void soughtInVain(List<Long> positions) {
    soughtInVain = positions;
  }

  /** The first few damaged records that no replica can mend. */
  public List<Long> beyondRepair() {
    return soughtInVain.isEmpty()
        ? List.of()
        : positions().stream().filter(soughtInVain::contains).limit(MOST_FORGONE_AT_ONCE).toList();
  }

  /** Of the keys of these damaged records. */
  public List<Ruin> digests(List<Long> positions) {
    return positions.isEmpty()
        ? List.of()
        : Stream.concat(replica.disk().digestsOfDamaged().stream(), ruins.list().stream())
            .filter(each -> positions.contains(each.getPosition()))
            .toList();
  }

  /** Those that have lost their key. */
  public List<Ruin> keyless() {
    return Stream.concat(replica.disk().ruins().stream(), ruins.list().stream()).toList();
  }

  /**
   * Removes those of these records that it cannot read, which an operator has given up. They leave
   * no tombstone, so the horizon passes them: a disk that missed one may have an older record.
   */
  public boolean forgo(List<Long> givenUp) {
    Coverage coverage = replica.coverage();
    List<Long> due =
        givenUp.isEmpty()
            ? List.of()
            : positions().stream()
                .filter(givenUp::contains)
                .filter(coverage::isCleanThrough)
                .toList();
    if (due.isEmpty()) {
      return false;
    }
    Store.Replica disk = replica.disk();
    coverage.raiseHorizon(due.getLast());
    disk.damaged().stream().filter(due::contains).forEach(disk::forgo);
    disk.replacedBy(ruins.remove(due::contains)).forEach(disk::forgo);
    replica.save();
    replica.probe.count("shard_record_forgone");
    return true;
  }

  /** Takes on those of other disks' ruins that it has nothing for, unless they are too many. */
  boolean adopt(List<Ruin> theirs) {
    Store.Replica disk = replica.disk();
    List<Long> needed = disk.stillMissing(ruins.list()).stream().map(Ruin::getPosition).toList();
    ruins.remove(at -> !needed.contains(at));
    List<Long> own = positions();
    return ruins.addAll(
        disk.stillMissing(theirs).stream()
            .filter(each -> !own.contains(each.getPosition()))
            .toList());
  }

  /** Each ruin that the page covers has come with its key, or was replaced, or was given up. */
  void mend(CopyPage page) {
    Store.Replica disk = replica.disk();
    List<Ruin> covered = ruins.remove(Ranges.of(List.of(page.getRange()))::contains);
    disk.replacedBy(
            covered.stream().filter(ruin -> ruin.getPosition() <= page.getHorizon()).toList())
        .forEach(disk::forgo);
  }

  /** The disk has been emptied. */
  void clear() {
    ruins.remove(_ -> true);
    soughtInVain = List.of();
  }
}
