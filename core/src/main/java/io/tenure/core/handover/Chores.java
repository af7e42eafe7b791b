package io.tenure.core.handover;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Carrier;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Key;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.protocol.wire.Empty;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What a sweep does with each record that it meets. */
public final class Chores {
  private final Atlas atlas;
  private final Courier courier;
  private final Sessions sessions;
  private final SeatRecords records;
  private final Carrier carrier;
  private final LooseEnds looseEnds;

  public Chores(
      Atlas atlas,
      Courier courier,
      Sessions sessions,
      SeatRecords records,
      Carrier carrier,
      LooseEnds looseEnds) {
    this.atlas = atlas;
    this.courier = courier;
    this.sessions = sessions;
    this.records = records;
    this.carrier = carrier;
    this.looseEnds = looseEnds;

    courier.serve(
        Errand.KindCase.ADOPT,
        (desk, errand) ->
            records.inBackground(
                desk, errand.getSubject(), errand.getId(), inherited -> Async.of(Courier.DONE)));
  }

  /** Completes once the record is safe in a later list. */
  Pass.Chore passOn(Desk desk, List<Duty> duties) {
    return new Pass.Chore() {
      @Override
      public boolean concerns(Key key) {
        return covering(key) != null;
      }

      @Override
      public int bytes(Key key) {
        return key.kind() == Key.Kind.DIRECTORY ? 0 : desk.primary().body(key.bytes()).size();
      }

      @Override
      public Async<Done> run(Key key, int bytes) {
        Duty duty = requireNonNull(covering(key));
        return switch (duty.role()) {
          case RECOMMIT -> recommit(desk, key, duty);
          case BEQUEATH, STAND_IN -> bequeath(desk, key, bytes);
          case CARRY ->
              carrier.carry(key.id(), desk.read(key.bytes(), DirectoryEntry.getDefaultInstance()));
        };
      }

      // A chain's duties come newest first, and the newest covers the records of the others.
      private @Nullable Duty covering(Key key) {
        for (Duty duty : duties) {
          if (duty.covers(key)) {
            return duty;
          }
        }
        return null;
      }
    };
  }

  /** Removes the record if nobody can need it again, or notes a loose end in it. */
  Pass.Chore tidy(Desk desk) {
    return new Pass.Chore() {
      @Override
      public boolean concerns(Key key) {
        return key.kind() == Key.Kind.HOME || isGarbage(desk, key);
      }

      @Override
      public Async<Done> run(Key key, int bytes) {
        ByteString stored = key.bytes();
        if (isGarbage(desk, key)) {
          return desk.pin(atlas.version())
              .then(pinned -> desk.inTurn(stored, () -> desk.primary().remove(stored)));
        }
        if (key.kind() == Key.Kind.HOME) {
          looseEnds.note(
              desk, key.subject(), key.id(), desk.read(stored, Head.getDefaultInstance()));
        }
        return Async.DONE;
      }
    };
  }

  private boolean isGarbage(Desk desk, Key key) {
    return switch (key.kind()) {
      case MARK -> !key.id().isEmpty() && sessions.live(Long.parseLong(key.id())) == null;
      case HOME -> isPassedOn(desk, key, KeeperList::getHolderSince);
      case COPY, DIRECTORY -> isPassedOn(desk, key, KeeperList::getIndex);
    };
  }

  private Async<Done> recommit(Desk desk, Key key, Duty duty) {
    return records.inBackground(
        desk,
        key.subject(),
        key.id(),
        record -> {
          Head head = record.head();
          boolean behind = head.getKind() != Head.Kind.NONE && head.getList() <= duty.index();
          return behind ? record.changeHead(head.toBuilder()) : Async.DONE;
        });
  }

  private Async<Done> bequeath(Desk desk, Key key, int bytes) {
    var errand =
        Courier.errand(desk.table(), key.subject(), key.id())
            .setPriority(Errand.Priority.SWEEP)
            .setToFetch(bytes);
    return courier.askHolder(errand.setAdopt(Empty.getDefaultInstance())).map(done -> Done.DONE);
  }

  private boolean isPassedOn(Desk desk, Key key, ToIntFunction<KeeperList> keyedBy) {
    ListChain chain = atlas.findChain(desk.table(), key.subject());
    return chain != null
        && key.list() < keyedBy.applyAsInt(Atlas.current(chain))
        && atlas.unfinished(chain).stream().noneMatch(l -> keyedBy.applyAsInt(l) == key.list());
  }
}
