package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Carrier;
import io.tenure.core.directory.Keeping;
import io.tenure.core.directory.Shipper;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import java.util.List;
import java.util.function.ToIntFunction;

/** What a sweep does with each record that it meets. */
public final class Chores {
  private final ConfigView configView;
  private final Bequests bequests;
  private final Sessions sessions;
  private final SeatRecords records;
  private final Carrier carrier;
  private final Shipper shipper;
  private final LooseEnds looseEnds;

  public Chores(
      ConfigView configView,
      ClusterRpc rpc,
      Sessions sessions,
      SeatRecords records,
      Carrier carrier,
      Shipper shipper,
      LooseEnds looseEnds) {
    this.configView = configView;
    bequests = new Bequests(configView, rpc, records);
    this.sessions = sessions;
    this.records = records;
    this.carrier = carrier;
    this.shipper = shipper;
    this.looseEnds = looseEnds;
  }

  /** Completes once the record is safe in a later list. */
  Pass.Chore passOn(ServedShard served, List<Cohort> cohorts) {
    return new Pass.Chore() {
      @Override
      public boolean concerns(Key key) {
        return Cohort.covering(cohorts, key) != null;
      }

      @Override
      public int bytes(Key key) {
        return key.kind() == Key.Kind.DIRECTORY ? 0 : served.primary().body(key.bytes()).size();
      }

      @Override
      public Async<Done> run(Key key, int bytes) {
        Duty duty = Cohort.covering(cohorts, key);
        if (duty == null) {
          return Async.DONE; // Others have finished the list meanwhile.
        }
        return switch (duty.role()) {
          case RECOMMIT -> recommit(served, key, duty);
          case BEQUEATH, STAND_IN -> bequests.bequeath(served, key, duty, bytes);
          case SHIP -> shipper.ship(key, entry(served, key), duty.index());
          case CARRY -> carrier.carry(key.id(), entry(served, key));
        };
      }
    };
  }

  /** Removes the record if nobody can need it again, or notes a loose end in it. */
  Pass.Chore tidy(ServedShard served) {
    return new Pass.Chore() {
      @Override
      public boolean concerns(Key key) {
        return key.kind() == Key.Kind.HOME || isGarbage(served, key);
      }

      @Override
      public Async<Done> run(Key key, int bytes) {
        ByteString stored = key.bytes();
        if (isGarbage(served, key)) {
          return served
              .pin(configView.version())
              .then(
                  pinned ->
                      key.kind() == Key.Kind.DIRECTORY
                          ? Keeping.close(configView, served, key)
                          : Async.DONE)
              .then(closed -> served.withKeyLock(stored, () -> removeIfStillGarbage(served, key)));
        }
        if (key.kind() == Key.Kind.HOME) {
          looseEnds.note(
              served, key.subject(), key.id(), served.read(stored, Head.getDefaultInstance()));
        }
        return Async.DONE;
      }
    };
  }

  private static DirectoryEntry entry(ServedShard served, Key key) {
    return served.read(key.bytes(), DirectoryEntry.getDefaultInstance());
  }

  /** A directory slot may have come back to this cluster meanwhile. */
  private Async<Done> removeIfStillGarbage(ServedShard served, Key key) {
    return isGarbage(served, key) ? served.remove(key.bytes()) : Async.DONE;
  }

  private boolean isGarbage(ServedShard served, Key key) {
    return switch (key.kind()) {
      case MARK -> !key.id().isEmpty() && sessions.live(Long.parseLong(key.id())) == null;
      case HOME -> isPassedOn(served, key, KeeperList::getHolderSince);
      case COPY -> isPassedOn(served, key, KeeperList::getIndex);
      case BEFORE_IMAGE -> !served.isNeededByBackup(key);
      case DIRECTORY -> Keeping.isOver(configView, key.subject(), key.list());
    };
  }

  private Async<Done> recommit(ServedShard served, Key key, Duty duty) {
    return records.inBackground(
        served,
        key.subject(),
        key.id(),
        null,
        record -> {
          Head head = record.head();
          boolean behind = head.getKind() != Head.Kind.NONE && head.getList() <= duty.index();
          return behind ? record.changeHead(head.toBuilder()) : Async.DONE;
        });
  }

  private boolean isPassedOn(ServedShard served, Key key, ToIntFunction<KeeperList> keyedBy) {
    ListChain chain = configView.findChain(served.table(), key.subject());
    return chain != null
        && key.list() < keyedBy.applyAsInt(ConfigView.current(chain))
        && configView.unfinished(chain).stream()
            .noneMatch(l -> keyedBy.applyAsInt(l) == key.list());
  }
}
