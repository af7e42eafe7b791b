package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Directory;
import io.tenure.core.port.Scheduler;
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
import io.tenure.protocol.wire.IfOwned;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/** What a sweep does with each record that it meets. */
public final class Chores {
  private final Atlas atlas;
  private final Courier courier;
  private final Sessions sessions;
  private final SeatRecords records;
  private final Directory directory;
  private final LooseEnds looseEnds;
  private final Throttle throttle;

  public Chores(
      Scheduler scheduler,
      Atlas atlas,
      Courier courier,
      Sessions sessions,
      SeatRecords records,
      Directory directory,
      LooseEnds looseEnds) {
    this.atlas = atlas;
    this.courier = courier;
    this.sessions = sessions;
    this.records = records;
    this.directory = directory;
    this.looseEnds = looseEnds;
    throttle = new Throttle(scheduler);
    courier.serve(
        Errand.KindCase.ADOPT,
        (desk, errand) -> records.current(desk, errand, inherited -> Async.of(Courier.DONE)));
  }

  /** Completes once the record, if a duty covers it, is safe in a later list. */
  Async<Done> passOn(Desk desk, ByteString bytes, List<Duty> duties) {
    Key key = Key.parse(bytes);
    IntSupplier size = () -> desk.primary().body(bytes).size();
    // A chain's duties come newest first, and the newest covers the records of the others.
    for (Duty duty : duties) {
      if (covers(duty, key)) {
        return switch (duty.role()) {
          case RECOMMIT -> throttle.run(size, () -> recommit(desk, key, duty));
          case BEQUEATH, STAND_IN -> throttle.run(size, () -> bequeath(desk, key));
          case REDECIDE -> redecide(desk, key);
        };
      }
    }
    return Async.DONE;
  }

  /** Removes the record if nobody can need it again, or notes a loose end in it. */
  Async<Done> tidy(Desk desk, ByteString bytes) {
    Key key = Key.parse(bytes);
    boolean garbage =
        switch (key.kind()) {
          case MARK -> !key.id().isEmpty() && sessions.live(Long.parseLong(key.id())) == null;
          case HOME -> isPassedOn(desk, key, KeeperList::getHolderSince);
          case COPY, DIRECTORY -> isPassedOn(desk, key, KeeperList::getIndex);
        };
    if (garbage) {
      return desk.pin(atlas.version())
          .then(pinned -> desk.inTurn(bytes, () -> desk.primary().remove(bytes)));
    }
    if (key.kind() == Key.Kind.HOME) {
      looseEnds.note(desk, key.subject(), key.id(), desk.read(bytes, Head.getDefaultInstance()));
    }
    return Async.DONE;
  }

  private static boolean covers(Duty duty, Key key) {
    return key.subject() == duty.subject()
        && switch (duty.role()) {
          case RECOMMIT, BEQUEATH ->
              key.kind() == Key.Kind.HOME && key.list() == duty.holderSince();
          case STAND_IN -> key.kind() == Key.Kind.COPY && key.list() == duty.index();
          case REDECIDE -> key.kind() == Key.Kind.DIRECTORY && key.list() == duty.index();
        };
  }

  private Async<Done> recommit(Desk desk, Key key, Duty duty) {
    return records.current(
        desk,
        key.subject(),
        key.id(),
        IfOwned.FAIL,
        record -> {
          Head head = record.head();
          boolean behind = head.getKind() != Head.Kind.NONE && head.getList() <= duty.index();
          return behind ? record.changeHead(head.toBuilder()) : Async.DONE;
        });
  }

  private Async<Done> bequeath(Desk desk, Key key) {
    var errand = Courier.errand(desk.table(), key.subject(), key.id());
    return courier.askHolder(errand.setAdopt(Empty.getDefaultInstance())).map(done -> Done.DONE);
  }

  private Async<Done> redecide(Desk desk, Key key) {
    DirectoryEntry entry = desk.read(key.bytes(), DirectoryEntry.getDefaultInstance());
    return entry.getFirstHome() == 0
        ? Async.DONE
        : directory.resolve(key.id(), 0).map(decided -> Done.DONE);
  }

  private boolean isPassedOn(Desk desk, Key key, ToIntFunction<KeeperList> keyedBy) {
    ListChain chain = atlas.findChain(desk.table(), key.subject());
    return chain != null
        && key.list() < keyedBy.applyAsInt(Atlas.current(chain))
        && atlas.unfinished(chain).stream().noneMatch(l -> keyedBy.applyAsInt(l) == key.list());
  }
}
