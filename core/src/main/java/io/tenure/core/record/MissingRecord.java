package io.tenure.core.record;

import static java.util.stream.Collectors.toSet;

import io.tenure.core.config.change.Gate;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Loss;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.config.change.Seats;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.RuinedRecords;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.core.wire.WriteOff;
import io.tenure.protocol.Ids;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what it proves that a seat has no record of one id. It is a pure function of the
 * configuration, and gives one {@link Loss} for a member of a list, for a list, or for the seat.
 *
 * <p>The seat's loss is never less than that of any of its lists. Safety rests on that: an heir
 * leaves a record missing where a list may have lost it, and the seat must then not call it new.
 */
public record MissingRecord(Configuration configuration, ListChain chain, long hash, KeyTest keys) {
  /** Says whether a damaged record is the id's, of that kind and under that list. */
  interface KeyTest {
    boolean matches(Ruin ruin, Key.Kind kind, int list);

    default Predicate<Ruin> upTo(Key.Kind kind, int lastList) {
      return ruin -> IntStream.rangeClosed(0, lastList).anyMatch(list -> matches(ruin, kind, list));
    }
  }

  /**
   * One give-up that touched the id's shard.
   *
   * @param ruined null if it was of the whole shard
   */
  private record GiveUp(ShardLoss change, LostShards shards, @Nullable RuinedRecords ruined) {
    /** Hosts of release 0.3.1 pass over more records, which must therefore stay in doubt. */
    boolean wasJudgedCoarsely() {
      return ruined != null && !ruined.getJudgedByName();
    }
  }

  /** The chain is that of the id's class at the seat. */
  public static MissingRecord of(Configuration configuration, ListChain chain, String id) {
    return new MissingRecord(configuration, chain, Ids.hash(id), keysOf(chain.getSubject(), id));
  }

  static KeyTest keysOf(int seat, String id) {
    return (ruin, kind, list) -> Store.isKeyOf(ruin, new Key(kind, seat, list, id).bytes());
  }

  /** Goes by what the configuration has recorded, since the lists themselves are soon dropped. */
  public Loss atSeat() {
    if (ConfigView.current(chain).getAfterLoss()) {
      return Loss.SHARD;
    }
    if (configuration.getLossesCount() + configuration.getWriteOffsCount() == 0) {
      return Loss.NOTHING;
    }
    boolean keptOlder = Rebuilds.keptOlder(configuration, chain);
    return Stream.concat(giveUps().map(this::ofOnlyCopy), writeOffs().map(this::of))
        .reduce(keptOlder ? Loss.LATEST_CHANGES : Loss.NOTHING, Loss::max);
  }

  /** A list is read from its holder or from all its standbys, whichever has lost less. */
  public Loss atList(KeeperList list) {
    if (list.getAbandoned()) {
      return Loss.SHARD;
    }
    // With the gate shut, only the loss of an only copy is on record. Other lists wait for it.
    return Gate.isOpen(configuration) || list.getMembersCount() == 1
        ? atMember(list, ConfigView.holder(list)).min(atStandbys(list))
        : Loss.NOTHING;
  }

  /** Any one of them may have had the latest change. A list with none has nothing to read there. */
  public Loss atStandbys(KeeperList list) {
    return greatest(ConfigView.standbys(list).stream().map(standby -> atMember(list, standby)));
  }

  public Loss atMember(KeeperList list, int member) {
    Gone gone = Gone.in(configuration);
    return member == ConfigView.holder(list)
        ? atHolder(gone, member, ruin -> keys.matches(ruin, Key.Kind.HOME, list.getHolderSince()))
        : atStandby(gone, member, ruin -> keys.matches(ruin, Key.Kind.COPY, list.getIndex()));
  }

  /** Whether a holder with no standbys may have lost the record in a later version. */
  public boolean onlyCopyLostAfter(long version) {
    return giveUps()
        .anyMatch(each -> each.change.getVersion() > version && ofOnlyCopy(each).isWrittenOff());
  }

  private Loss ofOnlyCopy(GiveUp giveUp) {
    if (!giveUp.shards.getKeptAloneList().contains(chain.getSubject())) {
      return Loss.NOTHING;
    }
    return giveUp.wasJudgedCoarsely() && isLostAnywhere()
        ? Loss.RECORD
        : of(giveUp, inAnyList(Key.Kind.HOME));
  }

  private boolean isLostAnywhere() {
    return giveUps().anyMatch(each -> of(each, inAnyList(Key.Kind.HOME)).isWrittenOff())
        || writeOffs().anyMatch(each -> Gone.in(configuration).isAbandoned(each.getMembers(0)));
  }

  private Loss of(WriteOff list) {
    var gone = new Gone(configuration, list.getVersion());
    Stream<Loss> atStandbys =
        list.getMembersList().stream()
            .skip(1)
            .map(standby -> atStandby(gone, standby, inAnyList(Key.Kind.COPY)));
    return atHolder(gone, list.getMembers(0), inAnyList(Key.Kind.HOME)).min(greatest(atStandbys));
  }

  private Loss atHolder(Gone gone, int member, Predicate<Ruin> isItsRecord) {
    if (gone.isAbandoned(member)) {
      return Loss.SHARD;
    }
    return giveUps()
        .filter(each -> gone.concerns(each.change, member))
        .map(each -> of(each, isItsRecord))
        .reduce(
            gone.isOlder(member, chain.getTable()) ? Loss.LATEST_CHANGES : Loss.NOTHING, Loss::max);
  }

  private Loss atStandby(Gone gone, int member, Predicate<Ruin> isItsCopy) {
    // An operator's word for older copies covers that cluster's own objects, and no other's.
    if (gone.isOlder(member, chain.getTable())) {
      return Loss.SHARD;
    }
    boolean coarse =
        giveUps().anyMatch(each -> gone.concerns(each.change, member) && each.wasJudgedCoarsely());
    return atHolder(gone, member, coarse ? _ -> true : isItsCopy);
  }

  private Loss of(GiveUp giveUp, Predicate<Ruin> isItsRecord) {
    RuinedRecords ruined = giveUp.ruined;
    if (ruined == null) {
      return Loss.SHARD;
    }
    List<Ruin> digests = ruined.getDigestsList();
    boolean allAreKnown =
        digests.stream()
            .map(Ruin::getPosition)
            .collect(toSet())
            .containsAll(ruined.getPositionsList());
    // The seat's mark stands for every id that was deleted and forgotten.
    Predicate<Ruin> isMark =
        ruin ->
            mayHaveEarlierHolder(giveUp)
                && Store.isKeyOf(ruin, ServedShard.seatMark(chain.getSubject()).bytes());
    return allAreKnown && digests.stream().noneMatch(isItsRecord.or(isMark))
        ? Loss.NOTHING
        : Loss.RECORD;
  }

  /** Only such a one can bring back an id that this one forgot. A seat that ends had none. */
  private boolean mayHaveEarlierHolder(GiveUp giveUp) {
    Seat seat = Seats.byId(configuration, chain.getSubject());
    boolean endedTheSeat =
        seat.getClusterId() == giveUp.change.getClusterId()
            && seat.getRemovedVersion() == giveUp.change.getVersion();
    return !endedTheSeat && !giveUp.shards.getHeldWholeList().contains(seat.getId());
  }

  private static Loss greatest(Stream<Loss> atStandbys) {
    return atStandbys.reduce(Loss::max).orElse(Loss.SHARD);
  }

  /** What is on record does not say which of the seat's lists it was. */
  private Predicate<Ruin> inAnyList(Key.Kind kind) {
    return keys.upTo(kind, ConfigView.current(chain).getIndex());
  }

  private Stream<WriteOff> writeOffs() {
    return configuration.getWriteOffsList().stream()
        .filter(each -> each.getTable() == chain.getTable())
        .filter(each -> each.getSubjectsList().contains(chain.getSubject()));
  }

  private Stream<GiveUp> giveUps() {
    return configuration.getLossesList().stream()
        .flatMap(
            change ->
                change.getTablesList().stream()
                    .filter(shards -> shards.getTable() == chain.getTable())
                    .filter(shards -> Gone.covers(change, shards, hash))
                    .map(shards -> new GiveUp(change, shards, ruinedIn(change, shards))));
  }

  private @Nullable RuinedRecords ruinedIn(ShardLoss change, LostShards shards) {
    int index = Ids.shard(hash, change.getShardCount());
    return shards.getRuinedList().stream()
        .filter(ruined -> ruined.getIndex() == index)
        .findAny()
        .orElse(null);
  }
}
