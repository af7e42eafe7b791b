package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.StandbyCopy;
import io.tenure.protocol.wire.Patch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A change to a record at its holder, checked and ready to commit. All take one path, alone or in a
 * {@link RecordBatch}: here first, and then on a standby. So the holder alone always has the latest
 * record, and a sequence number never stands for two different ones.
 *
 * @param stored what the shard commits
 * @param copied the body for the standbys; null if they need not hear of the change
 * @param patch which may go in place of that body
 */
record RecordChange(
    SeatRecord record,
    Head next,
    Change.Single stored,
    @Nullable ByteString copied,
    @Nullable Patch patch) {
  RecordChange {
    record.requireSound(next);
  }

  /**
   * Follows the changes' commit at home. They were numbered at one time, and so for one list.
   *
   * @param asParcel or else there is one change, and its copy may be urgent
   * @return the ids that the first standby to answer did not take
   */
  static Async<Set<String>> finish(List<RecordChange> changes, boolean asParcel) {
    var copies = new ArrayList<RecordChange>(changes.size());
    // What waits for a standby must not keep the states.
    var sent = new ArrayList<SeatRecord>(changes.size());
    for (RecordChange change : changes) {
      change.record.committed(change.next);
      if (change.copied != null) {
        copies.add(change);
        sent.add(change.record);
      }
    }
    if (copies.isEmpty()) {
      return Async.of(Set.of());
    }
    RecordChange first = copies.getFirst();
    Function<Integer, Async<Set<String>>> send = asParcel ? parcel(copies) : first.alone();
    var receipts = new ArrayList<Async<Set<String>>>(2);
    first.record.standbys(first.next.getList()).forEach(seat -> receipts.add(send.apply(seat)));
    Async<Set<String>> missed =
        receipts.size() == 1 ? receipts.getFirst() : Async.all(receipts).map(Parcels::union);
    sent.forEach(record -> record.willBeOnEveryStandby(unlessLeft(missed, record.id())));
    return Async.first(1, receipts)
        .map(
            receipt -> {
              Set<String> left = receipt.getFirst();
              for (SeatRecord record : sent) {
                if (!left.contains(record.id())) {
                  record.confirmed();
                }
              }
              return left;
            });
  }

  private ByteString body() {
    return Objects.requireNonNull(copied);
  }

  private static Async<Done> unlessLeft(Async<Set<String>> missed, String id) {
    return missed.then(
        left ->
            left.contains(id)
                ? Async.refused(Refusals.unavailable("a standby left the copy"))
                : Async.DONE);
  }

  private Function<Integer, Async<Set<String>>> alone() {
    ClusterRequest.Builder request = record.copy(next, body()).setList(next.getList());
    ClusterRpc rpc = record.rpc();
    return seat ->
        (patch == null
                ? rpc.ask(seat, request)
                : CopyPatches.send(rpc, seat, request.build(), patch))
            .map(_ -> Set.of());
  }

  private static Function<Integer, Async<Set<String>>> parcel(List<RecordChange> copies) {
    SeatRecord first = copies.getFirst().record;
    ClusterRequest.Builder request =
        first
            .request()
            .setList(first.head().getList())
            .setCopy(StandbyCopy.newBuilder().setStamp(first.served().nextStamp()));
    Parcel.Builder parcel = request.getParcelBuilder();
    for (RecordChange copy : copies) {
      parcel.addItemsBuilder().setId(copy.record.id()).setHead(copy.next).setBody(copy.body());
    }
    return seat -> first.rpc().sendParcel(seat, request);
  }
}
