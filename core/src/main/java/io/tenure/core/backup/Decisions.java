package io.tenure.core.backup;

import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Rewrite;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.ObjectRef;
import java.util.ArrayList;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Has an atomic write applied before a restore replaces the object that decided it. Its other
 * objects may be left as they are, and would then take that one for lost.
 */
record Decisions(
    ConfigView configView,
    ClusterRpc rpc,
    SeatRecords records,
    BiFunction<SeatRecord, Long, Async<Done>> applyPart) {
  /** A restore's turn on a record, which may replace it. */
  <T> Async<T> enter(ServedShard served, int seat, String id, Function<SeatRecord, Async<T>> work) {
    // No lock is held while the others are asked.
    Function<SeatRecord, Async<Supplier<Async<T>>>> unlessDecided =
        record -> {
          DecidedWrite decided = decisionOf(record);
          return decided.getOthersCount() == 0
              ? work.apply(record).map(done -> () -> Async.of(done))
              : Async.of(
                  () ->
                      tell(seat, decided)
                          .then(_ -> records.enter(served, seat, id, Access.Sweep.RESTORE, work)));
        };
    return records.enter(served, seat, id, Access.Sweep.RESTORE, unlessDecided).then(Supplier::get);
  }

  /** At one of the other objects. */
  Async<?> hear(SeatRecord record, long ticket) {
    return record.head().getWrapping() == Head.Wrapping.PREPARED
        ? applyPart.apply(record, ticket)
        : record.served().confirm();
  }

  private DecidedWrite decisionOf(SeatRecord record) {
    Head head = record.head();
    if (head.getKind() != Head.Kind.HELD || head.getWrapping() != Head.Wrapping.BUSY) {
      return DecidedWrite.getDefaultInstance();
    }
    try {
      return Wrapped.parse(record.body(Memory.Use.READING)).envelope().getDecided();
    } catch (Refusal refusal) {
      if (refusal.code() == ErrorCode.OVERLOADED) {
        throw refusal;
      }
      // A restore is the way to replace a record that is damaged.
      return DecidedWrite.getDefaultInstance();
    }
  }

  private Async<?> tell(int seat, DecidedWrite decided) {
    Configuration configuration = configView.group().configuration();
    Rewrite apply =
        Rewrite.newBuilder()
            .setRestore(configuration.getRestore().getSince())
            .setApply(decided.getTicket())
            .build();
    // Each object was at the decider's seat when the write was made.
    var told = new ArrayList<Async<Head>>();
    for (ObjectRef other : decided.getOthersList()) {
      configuration.getClassesList().stream()
          .filter(type -> type.getName().equals(other.getClassName()))
          .map(ObjectClass::getTable)
          .filter(table -> !configuration.getRestore().getWholeTablesList().contains(table))
          .forEach(table -> told.add(askAlongTrail(table, seat, other.getId(), apply)));
    }
    return Async.all(told);
  }

  Async<ClusterAnswer> ask(int table, int seat, String id, Rewrite rewrite) {
    return rpc.askHolder(
        ClusterRpc.request(table, seat, id)
            .setPriority(ClusterRequest.Priority.SWEEP)
            .setRewrite(rewrite));
  }

  /** Asks each seat on an object's trail. Gives the latest head, which in mid-move is a pointer. */
  Async<Head> askAlongTrail(int table, int seat, String id, Rewrite question) {
    return askAlongTrail(table, seat, id, Head.getDefaultInstance(), question);
  }

  private Async<Head> askAlongTrail(int table, int seat, String id, Head led, Rewrite question) {
    return ask(table, seat, id, question)
        .map(ClusterAnswer::getHead)
        .then(
            head ->
                head.getKind() == Head.Kind.MOVED && head.getGeneration() > led.getGeneration()
                    ? askAlongTrail(table, head.getMovedTo(), id, head, question)
                    : Async.of(head.getGeneration() < led.getGeneration() ? led : head));
  }
}
