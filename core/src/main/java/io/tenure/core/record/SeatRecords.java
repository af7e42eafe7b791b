package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.record.MissingRecord.Loss;
import io.tenure.core.record.SeatRecord.Purpose;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives work its turn on a {@link SeatRecord}. */
public final class SeatRecords {
  /** Fills a missing record from the seat's earlier lists. */
  public interface Inheritance {
    Async<Done> inherit(SeatRecord missing, Terms terms);

    /** Whether an earlier holder has only lent the record. */
    boolean isOnLoan(SeatRecord record);

    /** Completes once such a record may be shown and changed. */
    Async<Done> beforeUse(SeatRecord borrowed);
  }

  /**
   * How to inherit a record, if it is missing.
   *
   * @param claim what to do about an owner that a retired holder still has, and for whom
   * @param onward a change that the turn would make next, which can then share the commit
   * @param verdict on a record from before a rebuild
   */
  public record Terms(Activate claim, UnaryOperator<Head> onward, Doubt.Verdict verdict) {
    public Terms(Activate claim, UnaryOperator<Head> onward) {
      this(
          claim,
          onward,
          _ -> {
            throw Refusals.superseded();
          });
    }

    public static Terms of(IfOwned ifOwned) {
      return new Terms(Activate.newBuilder().setIfOwned(ifOwned).build(), UnaryOperator.identity());
    }

    private Terms with(Doubt.Verdict reached) {
      return new Terms(claim, onward, reached);
    }
  }

  /** What to do with one item of a parcel. Says whether it is taken. */
  public interface ItemStep {
    boolean take(RecordBatch batch, SeatRecord record, Parcel.Item item);
  }

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Inheritance inheritance;
  private Consumer<SeatRecord> changeListener = record -> {};
  private Doubt.Judge judge = (_, _, _, _) -> Async.refused(Refusals.superseded());

  public SeatRecords(ConfigView configView, ClusterRpc rpc, Inheritance inheritance) {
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

  /**
   * For the seat's present holder. The record is the true one: inherited if need be, and committed
   * at home and on a standby, if its list has any.
   *
   * @param ifOwned what to do about an owner that a retired holder still has
   */
  public <T> Async<T> current(
      ServedShard served,
      int seat,
      String id,
      IfOwned ifOwned,
      Function<SeatRecord, Async<T>> work) {
    return current(served, seat, id, Terms.of(ifOwned), work);
  }

  /** The same, for work that has more to say about inheriting. */
  public <T> Async<T> current(
      ServedShard served, int seat, String id, Terms terms, Function<SeatRecord, Async<T>> work) {
    return current(served, seat, id, terms, Purpose.OTHER_CALL, work);
  }

  /**
   * For a survey, which sees for itself whatever a seat's lack of a record may hide.
   *
   * @param asItIs for a judge, who would wait for itself: shows a record in doubt, which is then
   *     not inherited. Null to have the verdict
   */
  public <T> Async<T> surveyed(
      ServedShard served,
      int seat,
      String id,
      Function<SeatRecord, Async<T>> work,
      @Nullable Function<Head, T> asItIs) {
    Terms terms = Terms.of(IfOwned.FAIL);
    return unlessInDoubt(
        doubt -> doubt.candidate().getKind() != Head.Kind.NONE,
        verdict -> inherited(served, seat, id, terms.with(verdict), Purpose.OTHER_CALL, work),
        doubt ->
            asItIs != null
                ? Async.of(asItIs.apply(doubt.candidate()))
                : current(served, seat, id, terms, work));
  }

  /** The true record, for a sweep. */
  public <T> Async<T> inBackground(
      ServedShard served, int seat, String id, Function<SeatRecord, Async<T>> work) {
    return current(served, seat, id, Terms.of(IfOwned.FAIL), Purpose.BACKGROUND, work);
  }

  /** The true record, for a restore. An object's state may be damaged, or not yet at a standby. */
  public <T> Async<T> toRestore(
      ServedShard served, int seat, String id, Function<SeatRecord, Async<T>> work) {
    return current(served, seat, id, Terms.of(IfOwned.FAIL), Purpose.RESTORE, work);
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
    return served.withFreeKeys(
        keys -> work.apply(new RecordBatch(configView, rpc, served, keys, changeListener)));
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

  private <T> Async<T> current(
      ServedShard served,
      int seat,
      String id,
      Terms terms,
      Purpose purpose,
      Function<SeatRecord, Async<T>> work) {
    if (configView.group().configuration().getRebuildsCount() == 0) {
      return inherited(served, seat, id, terms, purpose, work);
    }
    Function<Doubt.Verdict, Async<T>> turn =
        verdict -> inherited(served, seat, id, terms.with(verdict), purpose, work);
    return unlessInDoubt(
        _ -> true, turn, met -> judge.hear(served.table(), seat, id, met).then(turn));
  }

  /** Takes a turn that ends, having changed nothing, if it meets a doubt that matters. */
  private static <T> Async<T> unlessInDoubt(
      Predicate<Doubt> matters,
      Function<Doubt.Verdict, Async<T>> turn,
      Function<Doubt, Async<T>> instead) {
    var met = new ArrayList<Doubt>(0);
    Doubt.Verdict none =
        doubt -> {
          if (!matters.test(doubt)) {
            return doubt.candidate();
          }
          met.add(doubt);
          throw Refusals.superseded();
        };
    return turn.apply(none)
        .recover(refusal -> met.isEmpty() ? Async.refused(refusal) : instead.apply(met.getFirst()));
  }

  private <T> Async<T> inherited(
      ServedShard served,
      int seat,
      String id,
      Terms terms,
      Purpose purpose,
      Function<SeatRecord, Async<T>> work) {
    int since = holderSince(served, seat);
    return inTurn(
        served,
        new Key(Key.Kind.HOME, seat, since, id),
        purpose,
        record -> {
          boolean missing = record.head().getKind() == Head.Kind.NONE;
          Async<Done> ready =
              missing && since > 0
                  ? Refusals.harmless(inheritance.inherit(record, terms))
                  : settled(record, purpose).then(_ -> madeOurs(record, purpose));
          return ready.then(
              done -> {
                record.list();
                return work.apply(record);
              });
        });
  }

  /** A restore's record may be damaged, which cannot be amended. */
  private Async<Done> madeOurs(SeatRecord record, Purpose purpose) {
    if (!inheritance.isOnLoan(record)) {
      return Async.DONE;
    }
    return Refusals.harmless(
        inheritance
            .beforeUse(record)
            .then(
                _ ->
                    purpose == Purpose.RESTORE
                        ? Async.DONE
                        : record.changeAtHome(
                            record.head().toBuilder().clearBorrowedFrom().build())));
  }

  /** A restore replaces any object that it meets, or commits it again. */
  private static Async<Done> settled(SeatRecord record, Purpose purpose) {
    return purpose == Purpose.RESTORE
        ? record.settle()
        : Custody.secureIfShort(record).then(_ -> record.settle());
  }

  /** The true record of the name that a cluster request is about, waiting for no owner. */
  public <T> Async<T> current(
      ServedShard served, ClusterRequest request, Function<SeatRecord, Async<T>> work) {
    return current(served, request.getSubject(), request.getId(), IfOwned.FAIL, work);
  }

  /** For an owner's calls. Objects are granted only by a seat's first holder, retired or not. */
  public <T> Async<T> granted(
      ServedShard served, int seat, String id, Function<SeatRecord, Async<T>> work) {
    // The shard's disk may have turned up after all, but the heir will not ask it about owners.
    if (configView.losses().forgot(seat, served.table(), id) && !isStillAsked(served, seat, id)) {
      throw new Refusal(ErrorCode.STALE_EPOCH, "the object's shard was lost and given up");
    }
    return inTurn(
        served,
        new Key(Key.Kind.HOME, seat, 0, id),
        Purpose.OWNER,
        record -> record.settle().then(done -> work.apply(record)));
  }

  /** Whether the seat has lost only damaged records, and has no standby to speak for it. */
  private boolean isStillAsked(ServedShard served, int seat, String id) {
    KeeperList list = ConfigView.lastOfHolder(configView.chain(served.table(), seat), 0);
    return list != null
        && list.getMembersCount() == 1
        && configView.losses().missing(served.table(), seat, id).atList(list) != Loss.SHARD;
  }

  /** For a holder that has been superseded: the record just as it lies here. */
  public <T> Async<T> left(ServedShard served, Key key, Function<SeatRecord, Async<T>> work) {
    return inTurn(served, key, Purpose.OTHER_CALL, work);
  }

  /** The result is handed out as soon as it is known, though the turn may last a little longer. */
  private <T> Async<T> inTurn(
      ServedShard served, Key key, Purpose purpose, Function<SeatRecord, Async<T>> work) {
    ByteString bytes = key.bytes();
    return served.lock(
        bytes,
        () -> {
          SeatRecord record;
          try {
            record = new SeatRecord(configView, rpc, served, key, bytes, purpose);
          } catch (Refusal unreadable) {
            served.unlock(bytes);
            return Async.refused(unreadable);
          }
          Async<T> outcome = Async.attempt(() -> work.apply(record));
          outcome.always(
              () -> {
                if (record.lastChange().isDone()) {
                  endTurn(record, bytes);
                } else {
                  record.lastChange().always(() -> endTurn(record, bytes));
                }
              });
          return outcome;
        });
  }

  private void endTurn(SeatRecord record, ByteString key) {
    record.close().always(() -> record.served().unlock(key));
    if (record.wasChanged()) {
      changeListener.accept(record);
    }
  }
}
