package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Loss;
import io.tenure.core.controller.Countersigns;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives work its turn on a {@link SeatRecord}. */
public final class SeatRecords {
  /** Fills a missing record from the seat's earlier lists. */
  public interface Inheritance {
    /** Gives the doubt that the verdict has left open, if any; nothing is inherited then. */
    Async<Optional<Doubt>> inherit(SeatRecord missing, Access.Current terms, Doubt.Verdict verdict);

    /** Whether an earlier holder has only lent the record. */
    boolean isOnLoan(SeatRecord record);

    /** Completes once such a record may be shown and changed. */
    Async<Done> beforeUse(SeatRecord borrowed);
  }

  /** What to do with one item of a parcel. Says whether it is taken. */
  public interface ItemStep {
    boolean take(RecordBatch batch, SeatRecord record, Parcel.Item item);
  }

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Inheritance inheritance;
  private final Countersigns countersigns;
  private Consumer<SeatRecord> changeListener = record -> {};
  private Doubt.Judge judge = (_, _, _, _) -> Async.refused(Refusals.superseded());

  public SeatRecords(
      ConfigView configView, ClusterRpc rpc, Inheritance inheritance, Countersigns countersigns) {
    this.countersigns = countersigns;
    this.configView = configView;
    this.rpc = rpc;
    this.inheritance = inheritance;
  }

  /** The judge asks the seats, which is the business of a later layer. */
  public void settleDoubtsWith(Doubt.Judge seats) {
    judge = seats;
  }

  /** Told of each record after a turn that changed more than its owner. */
  public void onChange(Consumer<SeatRecord> listener) {
    changeListener = changeListener.andThen(listener);
  }

  /** Runs the work in a turn on one seat's record of a name, with the checks of its access. */
  public <T> Async<T> enter(
      ServedShard served, int seat, String id, Access access, Function<SeatRecord, Async<T>> work) {
    return new RecordTurn<>(this, served, seat, id, access, work).begin(countersigns);
  }

  /** Null unless a turn on the record can be {@linkplain QuickTurn quick}. */
  public <T> @Nullable QuickTurn<T> enterQuickly(ServedShard served, int seat, String id) {
    return QuickTurn.open(configView, countersigns, served, seat, id);
  }

  /** See {@link Countersigns#asksFirst}. */
  public boolean asksVotersFirst() {
    return countersigns.asksFirst();
  }

  /** Runs the work on the record that a cluster request is about. */
  public <T> Async<T> enter(
      ServedShard served,
      ClusterRequest request,
      Access access,
      Function<SeatRecord, Async<T>> work) {
    return enter(served, request.getSubject(), request.getId(), access, work);
  }

  /** The same, on a record that a scan has met, just as it lies. */
  public <T> Async<T> enter(ServedShard served, Key key, Function<SeatRecord, Async<T>> work) {
    return enter(served, key.subject(), key.id(), new Access.Left(key.list()), work);
  }

  /**
   * The turn's answer waits until the voters, asked beside its work, have said that this host was
   * not declared lost. Its lease cannot say so, as its clocks may have stood still.
   *
   * @param ifUnsigned what a success becomes if they do not
   */
  public void countersign(SeatRecord record, ErrorCode ifUnsigned) {
    record.await(new Signature(countersigns.signature(), ifUnsigned));
  }

  /**
   * Refuses unless the seat could save an object that arrived now, as far as this host knows. A
   * move is never undone, so one that was sent all the same would be trapped.
   */
  public void requireRoom(ServedShard served, int seat) {
    served.primary().requireRules();
    rpc.requireStandby(ConfigView.current(configView.chain(served.table(), seat)));
  }

  /** Completes once a standby of the seat, if it has any, has said that it could save it too. */
  public Async<Done> askForRoom(ServedShard served, int seat, String id) {
    KeeperList list = ConfigView.current(configView.chain(served.table(), seat));
    ClusterRequest.Builder request =
        ClusterRpc.request(served.table(), seat, id)
            .setList(list.getIndex())
            .setCheckOpen(Empty.getDefaultInstance())
            .setForSaving(true);
    List<Async<ClusterAnswer>> answers =
        ConfigView.standbys(list).stream().map(standby -> rpc.ask(standby, request)).toList();
    return Async.first(Math.min(1, answers.size()), answers)
        .handle(
            room -> Async.DONE,
            refusal -> {
              throw Refusals.unavailable(
                  "no standby cluster could keep the object: " + refusal.reason());
            });
  }

  /** One turn on many records of a seat, just as they lie here. */
  public <T> Async<T> inBatch(ServedShard served, Function<RecordBatch, Async<T>> work) {
    return served.withFreeKeys(keys -> work.apply(new RecordBatch(this, served, keys)));
  }

  /**
   * For the seat's present holder: offers the record of each of a parcel's items to the step, and
   * gives the ids that are left. A missing record has not been inherited.
   */
  public Async<Set<String>> open(ServedShard served, ClusterRequest request, ItemStep step) {
    int seat = request.getSubject();
    int since = holderSince(served, seat);
    return inBatch(
        served,
        batch -> {
          for (Parcel.Item item : request.getParcel().getItemsList()) {
            batch.offer(
                new Key(Key.Kind.HOME, seat, since, item.getId()),
                record -> step.take(batch, record, item));
          }
          return batch.commitOrConfirm();
        });
  }

  /**
   * The list that this cluster's keys of a seat's records name; refuses unless it is the holder.
   */
  private int holderSince(ServedShard served, int seat) {
    KeeperList list = ConfigView.current(configView.chain(served.table(), seat));
    if (!configView.isOurs(ConfigView.holder(list))) {
      throw Refusals.superseded();
    }
    return list.getHolderSince();
  }

  Key keyFor(ServedShard served, int seat, String id, Access access) {
    int since =
        switch (access) {
          case Access.Left left -> left.holderSince();
          case Access.Owner _ -> firstHolder(served, seat, id);
          case Access.Current _, Access.Step _, Access.Sweep _, Access.Look _ ->
              holderSince(served, seat);
        };
    return new Key(Key.Kind.HOME, seat, since, id);
  }

  private int firstHolder(ServedShard served, int seat, String id) {
    // The shard's disk may have turned up after all, but the heir will not ask it about owners.
    if (configView.losses().forgot(seat, served.table(), id) && !isStillAsked(served, seat, id)) {
      throw new Refusal(ErrorCode.STALE_EPOCH, "the object's shard was lost and given up");
    }
    return 0;
  }

  /** Whether the seat has lost only damaged records, and has no standby to speak for it. */
  private boolean isStillAsked(ServedShard served, int seat, String id) {
    KeeperList list = ConfigView.lastOfHolder(configView.chain(served.table(), seat), 0);
    return list != null
        && list.getMembersCount() == 1
        && configView.losses().missing(served.table(), seat, id).atList(list) != Loss.SHARD;
  }

  SeatRecord read(ServedShard served, Key key, ByteString keyBytes, Access access) {
    return new SeatRecord(configView, rpc, served, key, keyBytes, access);
  }

  Countersigns countersigns() {
    return countersigns;
  }

  Inheritance inheritance() {
    return inheritance;
  }

  Doubt.Judge judge() {
    return judge;
  }

  void changed(SeatRecord record) {
    changeListener.accept(record);
  }
}
