package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.ownership.Owners;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.Standby;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Recall;
import io.tenure.protocol.wire.IfOwned;

/** This cluster as a member of a superseded list, answering the {@link Heir}. */
public final class Predecessor {
  private final Atlas atlas;
  private final SeatRecords records;
  private final Owners owners;

  public Predecessor(Atlas atlas, SeatRecords records, Owners owners) {
    this.atlas = atlas;
    this.records = records;
    this.owners = owners;
  }

  public void serve(Courier courier) {
    courier.serve(Errand.KindCase.RECALL, this::asHolder);
    courier.serve(Errand.KindCase.RECALL_COPY, this::asStandby);
  }

  private Async<ErrandAnswer> asHolder(Desk desk, Errand errand) {
    Recall recall = errand.getRecall();
    int since = recalled(desk, errand, recall).getHolderSince();
    var key = new Key(Key.Kind.HOME, errand.getSubject(), since, errand.getId());
    // Once the shard is pinned, no primary of it will grant or move this record again.
    return desk.pin(atlas.version())
        .then(
            pinned ->
                records.left(
                    desk,
                    key,
                    record ->
                        giveUp(record, errand, recall)
                            .map(done -> answer(desk, errand, record.head(), record.body()))));
  }

  private Async<Done> giveUp(SeatRecord record, Errand errand, Recall recall) {
    recalled(record.desk(), errand, recall);
    Head head = record.head();
    if (head.getKind() == Head.Kind.NONE) {
      return record.desk().confirm();
    }
    KeeperList changedIn = Atlas.list(record.chain(), head.getList());
    boolean ownerHasStopped =
        recall.getOutwaited() && changedIn != null && changedIn.getMembersCount() > 1;
    if (!ownerHasStopped) {
      IfOwned urgency = recall.getIfOwned() == IfOwned.TAKE ? IfOwned.TAKE : IfOwned.WAIT;
      Refusal owned = owners.obstacle(record, urgency);
      if (owned != null) {
        return record.desk().refuse(owned);
      }
    }
    int reader = Atlas.current(record.chain()).getHolderSince();
    Head.Builder given = head.toBuilder().clearOwned();
    if (!head.getReadByList().contains(reader)) {
      given.addReadBy(reader);
    }
    return record.changeAtHome(given.build());
  }

  private Async<ErrandAnswer> asStandby(Desk desk, Errand errand) {
    Recall recall = errand.getRecallCopy();
    int index = recalled(desk, errand, recall).getIndex();
    ByteString key = new Key(Key.Kind.COPY, errand.getSubject(), index, errand.getId()).bytes();
    return Standby.seal(desk, errand.getSubject(), index)
        .then(
            closed ->
                desk.inTurn(
                    key,
                    () -> {
                      recalled(desk, errand, recall);
                      Head head = desk.read(key, Head.getDefaultInstance());
                      ErrandAnswer answer = answer(desk, errand, head, desk.primary().body(key));
                      return desk.confirm().map(confirmed -> answer);
                    }));
  }

  /** Only the current holder is answered: for an earlier one, the records may already be gone. */
  private KeeperList recalled(Desk desk, Errand errand, Recall recall) {
    ListChain chain = atlas.chain(errand.getTable(), errand.getSubject());
    KeeperList list = Atlas.list(chain, recall.getIndex());
    if (list == null || Atlas.current(chain).getIndex() != errand.getList()) {
      throw Refusals.superseded();
    }
    atlas.losses().requireMemory(errand.getToSeat(), list, desk);
    return list;
  }

  private static ErrandAnswer answer(Desk desk, Errand errand, Head head, ByteString body) {
    return ErrandAnswer.newBuilder()
        .setHead(head)
        .setBody(body)
        .setFinishedBelow(desk.mark(Desk.seatMark(errand.getSubject())).getFinishedBelow())
        .build();
  }
}
