package io.tenure.core.move;

import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.port.Probe;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Fetch;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.protocol.wire.IfOwned;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The receiver's side of a move. An object only ever arrives as the answer to a call made from
 * here. So no late message can bring back a deleted one, and its tombstone need not be kept.
 */
public final class Arrivals {
  private final Probe probe;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Hints hints;
  private final Salvage salvage;
  private final Map<Name, Calls> expected = new HashMap<>();

  private record Name(int table, String id) {}

  /** The open calls for a name, none of which began under an earlier configuration. */
  private record Calls(int count, long version) {
    Calls plus(int more) {
      return new Calls(count + more, version);
    }
  }

  public Arrivals(
      Probe probe,
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Hints hints,
      Salvage salvage) {
    this.probe = probe;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.hints = hints;
    this.salvage = salvage;
    rpc.serve(
        ClusterRequest.KindCase.COLLECT_FROM,
        (served, request) ->
            collect(served, request.getSubject(), request.getId(), request.getCollectFrom())
                .map(done -> ClusterRpc.DONE));
  }

  /** Whether a call that could bring the object here is open, so that its tombstone must stay. */
  public boolean isExpected(ServedShard served, String id) {
    return expected.containsKey(new Name(served.table(), id));
  }

  /** The table's names that calls of an earlier configuration may still bring here. */
  public List<String> expectedSinceBefore(ServedShard served, long version) {
    return expected.entrySet().stream()
        .filter(
            open -> open.getKey().table() == served.table() && open.getValue().version() < version)
        .map(open -> open.getKey().id())
        .toList();
  }

  <T> Async<T> expecting(ServedShard served, String id, Supplier<Async<T>> calls) {
    var name = new Name(served.table(), id);
    expected.merge(name, new Calls(1, configView.version()), (open, one) -> open.plus(1));
    Async<T> result = Async.attempt(calls);
    result.always(
        () ->
            expected.computeIfPresent(
                name, (same, open) -> open.count() == 1 ? null : open.plus(-1)));
    return result;
  }

  /** Finishes a move whose claimant gave up: fetches what a seat is carrying for {@code seat}. */
  Async<Done> collect(ServedShard served, int seat, String id, int carrier) {
    var fence = EraFence.begin(configView);
    var request =
        fence.request(served.table(), carrier, id).setFetch(Fetch.newBuilder().setForSeat(seat));
    return expecting(
        served,
        id,
        () ->
            rpc.askHolder(request)
                .then(
                    answer -> {
                      Transfer transfer = Transfer.in(answer, carrier, seat);
                      return transfer == null
                          ? Async.DONE
                          : collected(served, seat, id, transfer, fence);
                    }));
  }

  /** Where older copies were kept, only {@link Salvage} can tell that it has not gone on. */
  private Async<Done> collected(
      ServedShard served, int seat, String id, Transfer transfer, EraFence fence) {
    Supplier<Async<Done>> install =
        () ->
            records.enter(
                served, seat, id, Access.CURRENT, record -> installLate(record, transfer, fence));
    ClusterRequest about = fence.request(served.table(), seat, id).build();
    if (!salvage.mayKeep(served, about)) {
      return install.get();
    }
    return install.get().recover(_ -> salvage.locate(served, about).then(_ -> install.get()));
  }

  /** Whether this cluster is the seat's present holder. */
  boolean holds(int table, int seat) {
    ListChain chain = configView.findChain(table, seat);
    return chain != null && configView.isOurs(ConfigView.holder(ConfigView.current(chain)));
  }

  /**
   * Whether the seat's objects were here when this cluster was rebuilt. They come to its new seat
   * even while nothing can be saved, so that they are granted before any host is replaced.
   */
  boolean holdsSinceARebuild(int table, int seat) {
    return holds(table, seat)
        && !Rebuilds.along(configView.group().configuration(), configView.chain(table, seat))
            .isEmpty();
  }

  /**
   * Installs such an object with no owner, on the members that the shard has. Its carrier is not
   * told, and so keeps the state until it has had it collected.
   */
  Async<Done> installUnsaved(
      ServedShard served, int seat, String id, Transfer transfer, EraFence fence) {
    return records.enter(
        served,
        seat,
        id,
        Access.Current.of(IfOwned.FAIL, fence),
        record ->
            transfer.isNewerThan(record.head())
                ? record.changeAsCopy(transfer.head().toBuilder(), transfer.state())
                : Async.DONE);
  }

  /**
   * Once the object is safe here, lets the carrier drop the state and points the directory here.
   */
  void announce(SeatRecord record, int carrier) {
    record.lastChange().whenDone(safe -> tell(record, carrier), unsure -> {});
  }

  private void tell(SeatRecord record, int carrier) {
    int table = record.served().table();
    Head head = record.head();
    rpc.askHolder(
        ClusterRpc.request(table, carrier, record.id()).setReceived(head.getGeneration()));
    // A hint at another seat of this cluster already leads here, so this one can wait.
    if (!holds(table, carrier)) {
      hints.tellNow(record);
    }
  }

  private Async<Done> installLate(SeatRecord record, Transfer transfer, EraFence fence) {
    if (transfer.isNewerThan(record.head())) {
      probe.count("move_collected_late");
    }
    return install(record, transfer, fence);
  }

  /** Installs an object with no owner, unless the record already has it. */
  Async<Done> install(SeatRecord record, Transfer transfer, EraFence fence) {
    fence.check();
    if (record.afterLoss() && transfer.isNewerThan(record.head())) {
      throw Refusals.unavailable("records that were lost may have had a later state");
    }
    Async<Done> installed =
        transfer.isNewerThan(record.head())
            ? record.change(transfer.head().toBuilder(), transfer.state())
            : Custody.secure(record);
    installed.whenDone(done -> announce(record, transfer.from()), refused -> {});
    return installed;
  }
}
