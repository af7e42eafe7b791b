package io.tenure.core.handover;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.ownership.Owners;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.Key;
import io.tenure.core.record.Parcels;
import io.tenure.core.record.RecordBatch;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Bequest;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Parcel;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.IfOwned;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Has a seat's present holder adopt the records of a superseded list. A retired holder sends its
 * free records unasked, in parcels. For any other the {@link Heir} is only invited to recall it.
 */
public final class Bequests {
  private record Taker(int table, int seat, int list) {}

  private final Settings settings;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Owners owners;
  private final Heir heir;
  private final Lending lending;

  /**
   * The lists whose holder took the last parcel that it was offered. A record that was sent, and
   * not just lent, cannot be trusted again if that holder is abandoned. So any other is sent an
   * empty parcel first.
   */
  private final Set<Taker> taking = new HashSet<>();

  public Bequests(
      Settings settings,
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Owners owners,
      Heir heir,
      Lending lending) {
    this.settings = settings;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.owners = owners;
    this.heir = heir;
    this.lending = lending;
    configView
        .views()
        .onListsChange(
            () ->
                taking.removeIf(
                    t ->
                        configView.findChain(t.table, t.seat) == null
                            || current(t.table, t.seat).getIndex() != t.list));
    rpc.serve(ClusterRequest.KindCase.ADOPT, this::adopt);
    rpc.serveParcels(ClusterRequest.KindCase.ADOPT, this::adoptAll);
  }

  /** Gives the ids that are left. The present holder has each of the others, or a later record. */
  Async<Set<String>> bequeathAll(ServedShard served, List<Scanned> lot, Duty duty) {
    // A rebuilt holder has only candidates, which the heir must look into one by one. So it must
    // where standbys would answer for a shard that was given up.
    if (Rebuilds.of(configView.group().configuration(), duty.member()) != null
        || (!duty.alone()
            && configView
                .losses()
                .gone()
                .gaveUp(duty.member(), served.table(), Part.shard(served.index()))
                .isWrittenOff())) {
      return Async.of(lot.stream().map(each -> each.key().id()).collect(Collectors.toSet()));
    }
    KeeperList to = current(served.table(), duty.subject());
    var taker = new Taker(served.table(), duty.subject(), to.getIndex());
    ClusterRequest.Builder request = invitation(served, lot.getFirst().key(), duty);
    Parcel.Builder parcel = Parcel.newBuilder();
    Supplier<Async<Set<String>>> send =
        () -> {
          Async<Set<String>> sent =
              rpc.sendParcel(ConfigView.holder(to), request.setParcel(parcel));
          sent.whenDone(left -> taking.add(taker), refusal -> taking.remove(taker));
          return sent;
        };
    return (taking.contains(taker) ? Async.DONE : send.get())
        // Once the shard is pinned, no primary of it will grant or move these records again.
        .then(answered -> served.pin(configView.version()))
        .then(pinned -> pack(served, lot, duty, taker, parcel))
        .then(
            kept ->
                parcel.getItemsCount() == 0
                    ? Async.of(kept)
                    : send.get().map(left -> Parcels.union(List.of(kept, left))));
  }

  /** Completes once the seat's present holder has the record, or a later one. */
  Async<Done> invite(ServedShard served, Key key, Duty duty, int bytes) {
    // Until its owners may have been outwaited, the heir would only come back to be refused.
    boolean ownersCount =
        key.kind() == Key.Kind.HOME
            && Heir.standingLeftNanos(configView, settings, configView.seat(duty.member())) > 0;
    return (ownersCount ? requireFree(served, key) : Async.DONE)
        .then(free -> rpc.askHolder(invitation(served, key, duty).setToFetch(bytes)))
        .map(adopted -> Done.DONE);
  }

  /** An owner is told that its object is wanted. */
  Async<Done> requireFree(ServedShard served, Key key) {
    return records.enter(served, key, this::requireFree);
  }

  private Async<Done> requireFree(SeatRecord record) {
    Refusal owned = owners.obstacle(record, IfOwned.WAIT);
    return owned == null ? Async.DONE : Async.refused(owned);
  }

  private ClusterRequest.Builder invitation(ServedShard served, Key key, Duty duty) {
    return ClusterRpc.request(served.table(), key.subject(), key.id())
        .setList(current(served.table(), key.subject()).getIndex())
        .setPriority(ClusterRequest.Priority.SWEEP)
        .setAdopt(Bequest.newBuilder().setHolderSince(duty.holderSince()));
  }

  /** Does what a recall would for each free record. Gives the ids of those that stay out. */
  private Async<Set<String>> pack(
      ServedShard served, List<Scanned> lot, Duty duty, Taker taker, Parcel.Builder parcel) {
    KeeperList from = ConfigView.list(configView.chain(taker.table, taker.seat), duty.index());
    if (from == null || current(taker.table, taker.seat).getIndex() != taker.list) {
      throw Refusals.superseded();
    }
    configView.losses().requireMemory(duty.member(), from, served);
    boolean lends = lending.applies(configView.chain(taker.table, taker.seat), from);
    return records.inBatch(
        served,
        batch -> {
          lot.forEach(
              each -> batch.offer(each.key(), record -> pack(batch, record, lends, parcel)));
          return batch.commit();
        });
  }

  private boolean pack(RecordBatch batch, SeatRecord record, boolean lends, Parcel.Builder parcel) {
    if (record.head().getKind() == Head.Kind.NONE || owners.of(record) != null) {
      return false;
    }
    Parcel.Item.Builder item = Parcel.Item.newBuilder().setId(record.id());
    Head head = record.head();
    int reader = ConfigView.current(record.chain()).getHolderSince();
    // An heir that has read the record most likely has it, so its state is not sent again.
    if (!head.getReadByList().contains(reader) && !head.getLentToList().contains(reader)) {
      Head given =
          lends
              ? head.toBuilder().clearOwned().addLentTo(reader).build()
              : Predecessor.given(record);
      item.setHead(given).setBody(record.body(Memory.Use.LEAVING));
      batch.changeAtHome(record, given);
    }
    parcel.addItems(item);
    return true;
  }

  private Async<ClusterAnswer> adopt(ServedShard served, ClusterRequest request) {
    return records.enter(
        served,
        request,
        Access.Sweep.ORDINARY,
        inherited -> Custody.secure(inherited).map(secure -> ClusterRpc.DONE));
  }

  private Async<Set<String>> adoptAll(ServedShard served, ClusterRequest request) {
    // The old holder has noted whom it gave the records to, so no other may take them.
    if (request.getList() != current(served.table(), request.getSubject()).getIndex()) {
      throw Refusals.superseded();
    }
    int from = request.getAdopt().getHolderSince();
    return records.open(
        served,
        request,
        (batch, record, item) ->
            record.head().getKind() == Head.Kind.NONE
                ? item.hasHead() && heir.accept(batch, record, from, item)
                : Custody.isSecure(record));
  }

  private KeeperList current(int table, int seat) {
    return ConfigView.current(configView.chain(table, seat));
  }
}
