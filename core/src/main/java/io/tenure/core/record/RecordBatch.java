package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.StandbyCopy;
import io.tenure.core.work.Memory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Changes many of one seat's records at their holder, as {@link SeatRecord} does one: here first,
 * in one commit, and then on a standby, in one parcel.
 */
public final class RecordBatch {
  private record Change(SeatRecord record, Head next, ByteString body) {}

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final ServedShard served;
  private final KeyBatch keys;
  private final Consumer<SeatRecord> changeListener;
  private final List<Change> changes = new ArrayList<>();
  private final Set<String> left = new HashSet<>();

  RecordBatch(
      ConfigView configView,
      ClusterRpc rpc,
      ServedShard served,
      KeyBatch keys,
      Consumer<SeatRecord> changeListener) {
    this.configView = configView;
    this.rpc = rpc;
    this.served = served;
    this.keys = keys;
    this.changeListener = changeListener;
  }

  /**
   * Has the step look at a record, and change it through this batch. The record is left to be done
   * alone if it is in use, or if the step says no or is refused.
   */
  public void offer(Key key, Predicate<SeatRecord> step) {
    ByteString bytes = key.bytes();
    try {
      if (keys.take(bytes)) {
        var record = new SeatRecord(configView, rpc, served, key, bytes, Access.Sweep.ORDINARY);
        keys.onRelease(record::dropBody);
        if (step.test(record)) {
          return;
        }
      }
    } catch (Refusal notNow) {
      // Alone, it meets the same refusal and holds up no other.
    }
    left.add(key.id());
  }

  /** As {@link SeatRecord#changeAtHome}. */
  public void changeAtHome(SeatRecord record, Head next) {
    keys.amend(record.keyBytes(), next);
  }

  /** As {@link SeatRecord#change}. */
  public void change(SeatRecord record, Head.Builder draft, ByteString body) {
    Head next = record.number(draft);
    keys.put(record.keyBytes(), next, body);
    changes.add(new Change(record, next, body));
  }

  /** As {@link SeatRecord#changeHead}, for a record that exists. */
  public void changeHead(SeatRecord record, Head.Builder draft) {
    Head next = record.number(draft);
    ByteString body = next.getUnconfirmed() ? record.body(Memory.Use.LEAVING) : ByteString.EMPTY;
    keys.amend(record.keyBytes(), next);
    changes.add(new Change(record, next, body));
  }

  /** Gives the ids that are left. Every other change is then everywhere that it must be. */
  public Async<Set<String>> commit() {
    return finish(keys.commit());
  }

  /** The same, for changes that nobody waits for. */
  public Async<Set<String>> commitPatiently() {
    return finish(keys.commit(true));
  }

  /** As {@link #commit}, and with no change it confirms what was read. */
  Async<Set<String>> commitOrConfirm() {
    return finish(keys.commitOrConfirm());
  }

  private Async<Set<String>> finish(Async<Done> committed) {
    return committed
        .then(
            atHome -> {
              for (Change change : changes) {
                change.record().committed(change.next());
              }
              // All were numbered at one time, and so for one list.
              Async<Done> confirmed =
                  changes.isEmpty() || !changes.getFirst().next().getUnconfirmed()
                      ? Async.DONE
                      : Async.attempt(() -> copyToStandbys(changes.getFirst()))
                          .then(this::noteConfirmed);
              changes.forEach(change -> changeListener.accept(change.record()));
              return confirmed;
            })
        .map(done -> left);
  }

  private Async<Set<String>> copyToStandbys(Change first) {
    int index = first.next().getList();
    KeeperList list = ConfigView.list(first.record().chain(), index);
    if (list == null) {
      throw Refusals.superseded();
    }
    var parcel = Parcel.newBuilder();
    for (Change change : changes) {
      parcel.addItems(
          Parcel.Item.newBuilder()
              .setId(change.record().id())
              .setHead(change.next())
              .setBody(change.body()));
    }
    ClusterRequest.Builder request =
        first
            .record()
            .request()
            .setList(index)
            .setCopy(StandbyCopy.newBuilder().setStamp(served.nextStamp()))
            .setParcel(parcel);
    List<Async<Set<String>>> copies =
        ConfigView.standbys(list).stream().map(seat -> rpc.sendParcel(seat, request)).toList();
    Async<List<Set<String>>> answers = Async.all(copies);
    for (Change change : changes) {
      String id = change.record().id();
      change
          .record()
          .willBeOnEveryStandby(
              answers.then(
                  all ->
                      all.stream().anyMatch(notCopied -> notCopied.contains(id))
                          ? Async.refused(Refusals.unavailable("a standby left the copy"))
                          : Async.DONE));
    }
    return Async.first(1, copies).map(List::getFirst);
  }

  private Async<Done> noteConfirmed(Set<String> notCopied) {
    left.addAll(notCopied);
    for (Change change : changes) {
      if (!notCopied.contains(change.record().id())) {
        keys.amend(change.record().keyBytes(), change.record().confirmed(change.next()));
      }
    }
    return keys.commit();
  }
}
