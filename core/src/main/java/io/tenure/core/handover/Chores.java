package io.tenure.core.handover;

import io.tenure.core.config.change.Loss;
import io.tenure.core.directory.EntryScan;
import io.tenure.core.directory.Keeping;
import io.tenure.core.directory.Shipper;
import io.tenure.core.record.Access;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.KeyBatch;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.store.Store;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What a sweep does with each record that it meets. */
public final class Chores {
  private final ConfigView configView;
  private final Bequests bequests;
  private final SeatRecords records;
  private final Shipper shipper;

  public Chores(ConfigView configView, Bequests bequests, SeatRecords records, Shipper shipper) {
    this.configView = configView;
    this.bequests = bequests;
    this.records = records;
    this.shipper = shipper;
  }

  /**
   * A shard that was given up cannot name its owners. So it is through only once no session of its
   * seat is left, and the list's end shows other clusters that they have all stopped.
   */
  void requireNoOwners(Cohort cohort) {
    if (cohort.withOwners().stream()
        .anyMatch(
            duty -> configView.view().sessions().mayHaveOwners(seat -> seat == duty.subject()))) {
      throw Refusals.unavailable("the owners of a lost shard's objects may not have stopped");
    }
  }

  /**
   * Tells the owners in a retired cluster that their objects are wanted. They have a minute, and
   * the handover may take longer than that to reach them.
   */
  Pass.Chore giveNotice(ServedShard served, Duty duty) {
    return new Pass.Chore() {
      @Override
      public boolean concerns(Scanned record) {
        return duty.covers(record.key()) && record.head(Head.getDefaultInstance()).getOwned();
      }

      @Override
      public Async<Done> run(Key key, int bytes) {
        return bequests.requireFree(served, key).recover(owned -> Async.DONE);
      }
    };
  }

  /** Completes once the record is safe in a later list. */
  Pass.Chore passOn(ServedShard served, List<Cohort> cohorts) {
    return new Pass.Chore() {
      @Override
      public Store.Keys scan(ServedShard shard) {
        return EntryScan.of(configView, shard);
      }

      @Override
      public boolean concerns(Scanned record) {
        return dutyFor(record.key()) != null;
      }

      @Override
      public boolean movesStates() {
        return true;
      }

      @Override
      public Async<Set<String>> runAll(List<Scanned> lot) {
        Duty duty = dutyFor(lot.getFirst().key());
        if (duty == null) {
          return Pass.Chore.super.runAll(lot);
        }
        return switch (duty.role()) {
          case RECOMMIT -> recommitAll(served, lot, duty);
          case BEQUEATH -> bequests.bequeathAll(served, lot, duty);
          case SHIP, CARRY -> shipper.shipAll(lot, duty.index());
          case STAND_IN -> Pass.Chore.super.runAll(lot);
        };
      }

      @Override
      public Async<Done> run(Key key, int bytes) {
        Duty duty = dutyFor(key);
        if (duty == null) {
          return Async.DONE; // Others have finished the list meanwhile.
        }
        return switch (duty.role()) {
          case RECOMMIT -> recommit(served, key, duty);
          case BEQUEATH, STAND_IN ->
              isWrittenOff(key, duty) ? Async.DONE : bequests.invite(served, key, duty, bytes);
          case SHIP, CARRY -> shipper.ship(served, key, duty.index());
        };
      }

      private @Nullable Duty dutyFor(Key key) {
        return Cohort.covering(cohorts, Leftovers.countedAs(configView, served, key));
      }
    };
  }

  /** Removes the record if nobody can need it again, and shows the others to the listener. */
  Pass.Chore tidy(ServedShard served, Consumer<Scanned> kept) {
    return new Pass.Chore() {
      @Override
      public boolean concerns(Scanned record) {
        boolean isGarbage = isGarbage(served, record.key());
        if (!isGarbage) {
          kept.accept(record);
        }
        return isGarbage;
      }

      @Override
      public Async<Set<String>> runAll(List<Scanned> lot) {
        return letGo(served, lot.getFirst().key())
            .then(closed -> served.withFreeKeys(batch -> removeAll(served, batch, lot)));
      }
    };
  }

  /** The copy that one standby has left may be older than the one that is gone. */
  private boolean isWrittenOff(Key key, Duty duty) {
    KeeperList list = ConfigView.list(configView.chain(duty.table(), duty.subject()), duty.index());
    return duty.role() == Duty.Role.STAND_IN
        && list != null
        && configView.losses().missing(duty.table(), duty.subject(), key.id()).atList(list)
            == Loss.SHARD;
  }

  /** Must be done before any record of the key's list is removed. */
  private Async<Done> letGo(ServedShard served, Key key) {
    if (!isGarbage(served, key)) {
      throw Refusals.superseded();
    }
    return served
        .pin(configView.version())
        .then(
            pinned ->
                key.kind() == Key.Kind.DIRECTORY
                    ? Keeping.close(configView, served, key)
                    : Async.DONE);
  }

  private Async<Set<String>> removeAll(ServedShard served, KeyBatch batch, List<Scanned> lot) {
    var left = new HashSet<String>();
    // A directory slot may have come back to this cluster meanwhile. A list's records are garbage
    // together, and a session that has ended stays so.
    if (isGarbage(served, lot.getFirst().key())) {
      for (Scanned record : lot) {
        if (batch.take(record.front().key())) {
          batch.remove(record.front().key());
        } else {
          left.add(record.key().id());
        }
      }
    }
    return batch.commit().map(removed -> left);
  }

  private boolean isGarbage(ServedShard served, Key key) {
    return switch (key.kind()) {
      case MARK ->
          !key.id().isEmpty()
              && configView.view().sessions().live(Long.parseLong(key.id())) == null;
      case HOME ->
          isPassedOn(
              served, Leftovers.countedAs(configView, served, key), KeeperList::getHolderSince);
      case COPY -> isPassedOn(served, key, KeeperList::getIndex);
      case BEFORE_IMAGE -> !served.isNeededByBackup(key);
      case KEPT -> !served.isNeededByFeed(key);
      case DIRECTORY ->
          Keeping.isOver(configView, key.subject(), key.list()) && !served.isNeededByBackup(key);
    };
  }

  private Async<Done> recommit(ServedShard served, Key key, Duty duty) {
    return records
        .enter(
            served,
            key.subject(),
            key.id(),
            Access.Sweep.ORDINARY,
            record -> {
              Head head = record.head();
              Async<Done> commit =
                  isBehind(head, duty) ? record.changeHead(head.toBuilder()) : Async.DONE;
              return commit.map(_ -> head);
            })
        .then(head -> noteOwners(served, List.of(head)));
  }

  private Async<Set<String>> recommitAll(ServedShard served, List<Scanned> lot, Duty duty) {
    var met = new ArrayList<Head>();
    return records
        .inBatch(
            served,
            batch -> {
              for (Scanned each : lot) {
                batch.offer(
                    each.key(),
                    record -> {
                      Head head = record.head();
                      met.add(head);
                      if (isBehind(head, duty)) {
                        batch.changeHead(record, head.toBuilder());
                        return true;
                      }
                      return head.getKind() != Head.Kind.NONE && !head.getUnconfirmed();
                    });
              }
              return batch.commit();
            })
        .then(left -> noteOwners(served, met).map(_ -> left));
  }

  /** Their grants may be from before the class was protected. */
  private Async<Done> noteOwners(ServedShard served, List<Head> heads) {
    return configView
        .control()
        .sessions()
        .noteOwners(
            served.table(),
            heads.stream().filter(Head::getOwned).map(Head::getSession).distinct().toList());
  }

  private static boolean isBehind(Head head, Duty duty) {
    return head.getKind() != Head.Kind.NONE && head.getList() <= duty.index();
  }

  private boolean isPassedOn(ServedShard served, Key key, ToIntFunction<KeeperList> keyedBy) {
    ListChain chain = configView.findChain(served.table(), key.subject());
    return chain != null
        && key.list() < keyedBy.applyAsInt(ConfigView.current(chain))
        && configView.unfinished(chain).stream()
            .noneMatch(l -> keyedBy.applyAsInt(l) == key.list());
  }
}
