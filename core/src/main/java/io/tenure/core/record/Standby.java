package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.SendStamp;
import io.tenure.core.wire.ShardMark;
import io.tenure.core.wire.StandbyCopy;
import java.util.Comparator;
import java.util.List;

/** This cluster as the keeper of other clusters' {@code survive: cluster} records. */
public final class Standby {
  private static final Comparator<SendStamp> SEND_ORDER =
      Comparator.comparingLong(SendStamp::getTerm).thenComparingLong(SendStamp::getCount);

  private final Atlas atlas;

  public Standby(Atlas atlas) {
    this.atlas = atlas;
  }

  public void serve(Courier courier) {
    courier.serve(Errand.KindCase.COPY, this::keep);
    courier.serve(Errand.KindCase.PURGE, this::purge);
    courier.serve(
        Errand.KindCase.CHECK_OPEN,
        (desk, errand) -> desk.confirm().map(done -> requireOpen(desk, errand)));
  }

  /** From now on the shard acknowledges no copy for this list of the seat, or an earlier one. */
  public static Async<Done> seal(Desk desk, int seat, int index) {
    return desk.raise(
        Desk.seatMark(seat), mark -> mark.setOpenFrom(Math.max(mark.getOpenFrom(), index + 1)));
  }

  private Async<ErrandAnswer> keep(Desk desk, Errand errand) {
    ByteString key = key(errand);
    StandbyCopy copy = errand.getCopy();
    return desk.inTurn(
        key,
        () -> {
          requireOpen(desk, errand);
          Head kept = desk.read(key, Head.getDefaultInstance());
          if (kept.getSequence() > copy.getHead().getSequence()
              || (kept.getKind() == Head.Kind.NONE && mayBePurged(desk, errand))) {
            throw Refusals.unavailable("the copy was overtaken on its way");
          }
          // A repeat is committed again: the first try may have reached too few replicas to count.
          Async<Done> saved = desk.commit(key, copy.getHead(), copy.getBody());
          // A seal that was under way commits first, and whoever made it may have missed this copy.
          return saved.map(done -> requireOpen(desk, errand));
        });
  }

  /**
   * With no tombstone left to outrank it, a late copy is told by having been sent before a purge.
   */
  private boolean mayBePurged(Desk desk, Errand errand) {
    ShardMark mark = desk.mark(Desk.seatMark(errand.getSubject()));
    return atlas.minted(errand.getId()).isPresent()
        && mark.getFinishedBelow() == errand.getList()
        && precedesPurge(mark.getPurgesList(), errand.getCopy().getStamp());
  }

  private static boolean precedesPurge(List<SendStamp> purges, SendStamp stamp) {
    return purges.stream()
        .anyMatch(p -> p.getShard() == stamp.getShard() && SEND_ORDER.compare(stamp, p) <= 0);
  }

  private Async<ErrandAnswer> purge(Desk desk, Errand errand) {
    ByteString key = key(errand);
    return desk.inTurn(
        key,
        () -> {
          requireOpen(desk, errand);
          return desk.raise(Desk.seatMark(errand.getSubject()), mark -> notePurge(mark, errand))
              .then(
                  noted ->
                      desk.primary().head(key) == null
                          ? desk.confirm()
                          : desk.primary().remove(key))
              .map(removed -> requireOpen(desk, errand));
        });
  }

  private static ShardMark.Builder notePurge(ShardMark.Builder mark, Errand errand) {
    if (errand.getList() > mark.getFinishedBelow()) {
      mark.setFinishedBelow(errand.getList()).clearPurges();
    }
    SendStamp stamp = errand.getPurge();
    if (errand.getList() < mark.getFinishedBelow() || precedesPurge(mark.getPurgesList(), stamp)) {
      return mark;
    }
    List<SendStamp> others =
        mark.getPurgesList().stream().filter(p -> p.getShard() != stamp.getShard()).toList();
    return mark.clearPurges().addAllPurges(others).addPurges(stamp);
  }

  private ErrandAnswer requireOpen(Desk desk, Errand errand) {
    var chain = atlas.chain(errand.getTable(), errand.getSubject());
    var list = Atlas.list(chain, errand.getList());
    ShardMark mark = desk.mark(Desk.seatMark(errand.getSubject()));
    if (list == null
        || errand.getList() < Math.max(mark.getOpenFrom(), mark.getFinishedBelow())
        || atlas.group().finished(chain, list)) {
      throw Refusals.unavailable("the object's records have been handed over");
    }
    atlas.losses().requireMemory(errand.getToSeat(), list, desk);
    return Courier.DONE;
  }

  private static ByteString key(Errand errand) {
    return new Key(Key.Kind.COPY, errand.getSubject(), errand.getList(), errand.getId()).bytes();
  }
}
