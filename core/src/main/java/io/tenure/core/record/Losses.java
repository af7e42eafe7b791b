package io.tenure.core.record;

import io.tenure.core.config.change.Gate;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardLoss;
import io.tenure.core.wire.WriteOff;
import io.tenure.protocol.Ids;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which records may be missing, because an operator gave up a cluster or some of its shards. A
 * shard that was given up reopens empty, and its silence about a name proves nothing.
 */
public final class Losses {
  private final ConfigView configView;

  Losses(ConfigView configView) {
    this.configView = configView;
  }

  /** Whether the seat may have had a record of the name that is gone for good. */
  public boolean mayHaveTaken(int table, int seat, String id) {
    return mayHaveTaken(table, seat, Ids.hash(id));
  }

  boolean mayHaveTaken(int table, int seat, long hash) {
    return wroteOff(table, seat, hash) || Rebuilds.keptOlder(configuration(), table, seat);
  }

  /** Whether having no record anywhere means that the id is lost. */
  public boolean isLostUnlessRecorded(int table, String id) {
    int first = configView.minted(id).map(minted -> Ids.seatOf(minted.session())).orElse(0);
    if (first != 0) {
      return configView.findChain(table, first) != null && mayHaveTaken(table, first, id);
    }
    long lostIn = entryLostIn(Key.inDirectory(table, id));
    return wasRestoredAsLost(table, id)
        || (lostIn != 0
            && configView.chains(table).stream()
                .anyMatch(chain -> lostWithItsEntry(table, chain.getSubject(), id, lostIn)));
  }

  /** Whether the seat may have had, and lost, a name whose entry was lost in that version. */
  private boolean lostWithItsEntry(int table, int seat, String id, long entryLostIn) {
    return configView.seat(seat).getJoinedVersion() < entryLostIn && wroteOff(table, seat, id);
  }

  /** Whether having no record here means that the id was lost in another group. */
  public boolean wasRestoredAsLost(int table, String id) {
    return LossRules.cover(configView, configuration().getLossRulesList(), table, id);
  }

  /** False if no seat {@link #mayHaveTaken} any record of the class. */
  public boolean mayHaveTakenAny(int table) {
    return configuration().getLossesList().stream()
            .flatMap(loss -> loss.getTablesList().stream())
            .anyMatch(lost -> lost.getTable() == table)
        || configView.chains(table).stream()
            .anyMatch(chain -> mayHaveTaken(table, chain.getSubject(), 0));
  }

  /** The same, but for older copies that were kept: there a name that nobody knows of is new. */
  public boolean wroteOff(int table, int seat, String id) {
    return wroteOff(table, seat, Ids.hash(id));
  }

  boolean wroteOff(int table, int seat, long hash) {
    return ConfigView.current(configView.chain(table, seat)).getAfterLoss()
        || ofOnlyCopy(table, seat, hash) != null
        || writtenOffIn(table, seat, hash) != 0;
  }

  /**
   * Whether the seat has lost nothing of the name after all: no holder of it was abandoned with its
   * records, and all that was given up in that shard are damaged records with other keys.
   */
  public boolean isSpared(int table, int seat, String id) {
    KeeperList current = ConfigView.current(configView.chain(table, seat));
    return !current.getAfterLoss()
        && configuration().getWriteOffsList().stream()
            .filter(each -> each.getTable() == table && each.getSubjectsList().contains(seat))
            .noneMatch(each -> gone().isAbandoned(each.getMembers(0)))
        && gone()
            .allLostOnlyOthers(
                table,
                Ids.hash(id),
                ruin ->
                    IntStream.rangeClosed(0, current.getHolderSince())
                        .allMatch(since -> isOther(ruin, seat, since, id)));
  }

  /** Whether the list's holder has lost nothing of the name, so that its lack of it is proof. */
  public boolean isSpared(int table, int seat, KeeperList list, String id) {
    return gone()
        .lostOnlyOthers(
            ConfigView.holder(list),
            table,
            Ids.hash(id),
            ruin -> isOther(ruin, seat, list.getHolderSince(), id));
  }

  /** Neither a holder's record of the name, nor the mark that would show it to be forgotten. */
  private static boolean isOther(Ruin ruin, int seat, int holderSince, String id) {
    return !Store.isKeyOf(ruin, new Key(Key.Kind.HOME, seat, holderSince, id).bytes())
        && !Store.isKeyOf(ruin, ServedShard.seatMark(seat).bytes());
  }

  /**
   * Whether a state that is still carried for the seat may stand for the object. Either it never
   * arrived; or it is an older copy like those that an operator has kept there, and no seat's
   * records are gone.
   */
  public boolean keepsCarried(int table, int seat, String id) {
    if (Rebuilds.alongHeirs(configuration(), seat).isEmpty()) {
      return configView.findChain(table, seat) != null
          && wroteOff(table, seat, id)
          && isSpared(table, seat, id);
    }
    return Rebuilds.keptOlder(configuration(), table, seat)
        && configView.chains(table).stream()
            .noneMatch(chain -> wroteOff(table, chain.getSubject(), id));
  }

  /**
   * Whether an object's latest record is a pointer with {@linkplain #keepsCarried such a state}.
   */
  public boolean isKept(int table, String id, Head latest) {
    return latest.getKind() == Head.Kind.MOVED
        && latest.getCarrying() != Head.Kind.NONE
        && keepsCarried(table, latest.getMovedTo(), id);
  }

  /** The latest version that may have lost the name's directory entry; 0 if none did. */
  public long entryLostIn(String name) {
    return configuration().getLossesCount() + configuration().getWriteOffsCount() == 0
        ? 0
        : entryLostIn(configView.slot(Ids.hash(name)), Ids.hash(name));
  }

  long entryLostIn(int slot, long hash) {
    ShardLoss loss = ofOnlyCopy(ShardId.DIRECTORY, slot, hash);
    return Math.max(
        loss == null ? 0 : loss.getVersion(), writtenOffIn(ShardId.DIRECTORY, slot, hash));
  }

  /** The latest version that may have lost any directory entry; 0 if none did. */
  public long anyEntryLostIn() {
    Stream<Long> writtenOff =
        configuration().getWriteOffsList().stream()
            .filter(each -> each.getTable() == ShardId.DIRECTORY)
            .map(WriteOff::getVersion);
    Stream<Long> onlyCopies =
        configuration().getLossesList().stream()
            .filter(
                loss ->
                    loss.getTablesList().stream()
                        .anyMatch(
                            lost ->
                                lost.getTable() == ShardId.DIRECTORY
                                    && lost.getKeptAloneCount() > 0))
            .map(ShardLoss::getVersion);
    return Stream.concat(writtenOff, onlyCopies).reduce(0L, Math::max);
  }

  /**
   * The version from which votes on the name count. A write-off voids those that survive it too:
   * too few keepers have them for every ballot to meet one, so they could contradict a later
   * choice.
   */
  public long entrySince(String name) {
    return configuration().getWriteOffsCount() == 0
        ? 0
        : writtenOffIn(ShardId.DIRECTORY, configView.slot(Ids.hash(name)), Ids.hash(name));
  }

  /**
   * The latest loss of a shard that had the only copy of the name's record; null if there is none.
   *
   * @param subject a seat; in the directory, a slot
   */
  public @Nullable ShardLoss ofOnlyCopy(int table, int subject, String id) {
    return ofOnlyCopy(table, subject, Ids.hash(id));
  }

  private @Nullable ShardLoss ofOnlyCopy(int table, int subject, long hash) {
    for (ShardLoss loss : configuration().getLossesList().reversed()) {
      for (LostShards lost : loss.getTablesList()) {
        if (lost.getTable() == table
            && lost.getKeptAloneList().contains(subject)
            && Gone.covers(loss, lost, hash)) {
          return loss;
        }
      }
    }
    return null;
  }

  /** Whether a superseded list is passed over for the name, having too few members left. */
  public boolean isWrittenOff(int table, KeeperList list, String id) {
    // With the gate shut, only the loss of an only copy is on record. Other lists wait for it.
    boolean recorded =
        Gate.isOpen(configuration()) || (table != ShardId.DIRECTORY && list.getMembersCount() == 1);
    return list.getAbandoned()
        || (recorded && gone().writesOff(table, list.getMembersList(), Ids.hash(id)));
  }

  /** Whether the cluster of a list's member has lost what it kept of the name as that member. */
  public boolean forgot(int member, int table, String id) {
    return configuration().getLossesCount() > 0
        && gone().forgot(configView.seat(member).getId(), table, Ids.hash(id));
  }

  /**
   * Whether a member must keep silent about the name, so that the others are asked instead. A lone
   * member says that it has nothing, which is known to prove nothing.
   */
  public boolean abstains(int member, int table, KeeperList list, String id) {
    return list.getMembersCount() > 1 && (gone().isAbandoned(member) || forgot(member, table, id));
  }

  /** Refuses if this cluster {@link #abstains} on the names of the shard. */
  public void requireMemory(int member, KeeperList list, ServedShard served) {
    if (list.getMembersCount() > 1
        && (gone().isAbandoned(member)
            || gone().forgotShard(member, served.table(), served.index()))) {
      throw forgotten();
    }
  }

  public static Refusal forgotten() {
    return Refusals.unavailable("a keeper of this record was abandoned, or gave its shard up");
  }

  public Gone gone() {
    return Gone.in(configuration());
  }

  private long writtenOffIn(int table, int subject, long hash) {
    for (WriteOff each : configuration().getWriteOffsList().reversed()) {
      if (each.getTable() == table
          && each.getSubjectsList().contains(subject)
          && new Gone(configuration(), each.getVersion())
              .writesOff(table, each.getMembersList(), hash)) {
        return each.getVersion();
      }
    }
    return 0;
  }

  private Configuration configuration() {
    return configView.group().configuration();
  }
}
