package io.tenure.core.record;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterOutcome;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ClusterRequestOrBuilder;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Background cluster requests travel together: those made at one time for one shard ride on the
 * first of them. They are then also done together, so they share commits, and their own cluster
 * requests a bundle. The receiver does a bundle in the gaps that its clients leave, and so sets the
 * pace.
 */
final class Bundles {
  /** How long a sweep's request may take beyond the usual, since it waits for the receiver. */
  static final int PATIENCE_MS = 10_000;

  private static final int MAX_REQUESTS = 256;

  /** A bundle or its answer is closed once it is this large. */
  private static final int FULL_BYTES = 256 << 10;

  /**
   * Bundles that wait longer pile up in the heap and lengthen collections, so senders slow down.
   */
  private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** What the commit of a parcel's item costs later, as so many bytes of state. */
  private static final int ITEM_BYTES = 256;

  /** A bundle goes under the version of its first request, so all must have the same. */
  private record Destination(
      int seat, int table, int shard, ClusterRequest.Priority priority, long version) {}

  private record Rider(ClusterRequest request, Async<ClusterAnswer> result) {}

  private final Scheduler scheduler;
  private final WorkScheduler work;
  private final ServedShards servedShards;
  private final Function<ClusterRequest, Async<ClusterAnswer>> carrier;
  private final Map<Integer, Integer> shardsBySeat = new HashMap<>();
  private Map<Destination, List<Rider>> gathered = new LinkedHashMap<>();

  Bundles(
      Scheduler scheduler,
      WorkScheduler work,
      ServedShards servedShards,
      Function<ClusterRequest, Async<ClusterAnswer>> carrier) {
    this.scheduler = scheduler;
    this.work = work;
    this.servedShards = servedShards;
    this.carrier = carrier;
  }

  /** How many shards a seat's cluster last said that it has; until then, as many as this one. */
  int shardsOf(int seat) {
    return shardsBySeat.getOrDefault(seat, servedShards.shardCount());
  }

  Async<ClusterAnswer> send(ClusterRequest request) {
    var rider = new Rider(request, new Async<>());
    if (request.getSerializedSize() >= FULL_BYTES) {
      scheduler.soon(() -> dispatch(List.of(rider)));
      return rider.result();
    }
    if (gathered.isEmpty()) {
      scheduler.soon(this::flush);
    }
    int shards = shardsOf(request.getToSeat());
    int shard = Ids.shard(Ids.hash(request.getId()), shards);
    var to =
        new Destination(
            request.getToSeat(),
            request.getTable(),
            shard,
            request.getPriority(),
            request.getVersion());
    gathered.computeIfAbsent(to, _ -> new ArrayList<>()).add(rider);
    return rider.result();
  }

  /** Does a bundle that has reached the shard of its first cluster request. */
  Async<ClusterAnswer> open(
      ServedShard served,
      ClusterRequest bundle,
      Function<ClusterRequest, Async<ClusterAnswer>> handler) {
    List<ClusterRequest> requests =
        new ArrayList<>(List.of(bundle.toBuilder().clearRiders().build()));
    requests.addAll(bundle.getRidersList());
    long cameNanos = scheduler.nowNanos();
    var gatheredBytes = new AtomicLong();
    ClusterRequest first = requests.getFirst();
    return work.startAll(
            kindOf(bundle),
            requests,
            Bundles::weight,
            TimeUnit.MILLISECONDS.toNanos(bundle.getTimeoutMs() / 2),
            request ->
                isFor(served, request)
                    ? Refusals.outcome(() -> handler.apply(request))
                        .map(
                            outcome ->
                                request.equals(first) ? outcome : ifRoom(outcome, gatheredBytes))
                    : Async.of(ClusterOutcome.getDefaultInstance()))
        .then(
            started -> {
              boolean queued = scheduler.nowNanos() - cameNanos > QUEUED_NANOS;
              return Async.all(started).map(outcomes -> answer(outcomes, queued));
            });
  }

  /** An outcome that the answer has no room for is dropped at once, and asked for again alone. */
  private static ClusterOutcome ifRoom(ClusterOutcome outcome, AtomicLong gatheredBytes) {
    return gatheredBytes.getAndAdd(outcome.getSerializedSize()) < FULL_BYTES
        ? outcome
        : ClusterOutcome.getDefaultInstance();
  }

  /** Whether the request waits until its receiver has time. */
  static boolean isPatient(ClusterRequestOrBuilder request) {
    return kindOf(request) != Work.URGENT;
  }

  private static Work kindOf(ClusterRequestOrBuilder request) {
    return switch (request.getPriority()) {
      case SWEEP -> Work.HANDOVER;
      case IMPORT -> Work.BULK;
      // A follow-up's sender holds a key's lock, for which a client may be waiting.
      case FOLLOW_UP, FOREGROUND, UNRECOGNIZED -> Work.URGENT;
    };
  }

  private static int weight(ClusterRequest request) {
    return request.getSerializedSize()
        + request.getToFetch()
        + ITEM_BYTES * request.getParcel().getItemsCount();
  }

  private boolean isFor(ServedShard served, ClusterRequest request) {
    return servedShards.shardOf(served.table(), Ids.hash(request.getId())).index()
        == served.index();
  }

  private ClusterAnswer answer(List<ClusterOutcome> outcomes, boolean queued) {
    var answer =
        ClusterAnswer.newBuilder()
            .setShards(servedShards.shardCount())
            .setHasClients(work.hasClients())
            .setQueued(queued);
    int bytes = 0;
    for (int i = 0; i < outcomes.size() && bytes < FULL_BYTES; i++) {
      answer.addOutcomes(outcomes.get(i));
      bytes += outcomes.get(i).getSerializedSize();
    }
    return answer.build();
  }

  private void flush() {
    Map<Destination, List<Rider>> ready = gathered;
    gathered = new LinkedHashMap<>();
    for (List<Rider> riders : ready.values()) {
      int from = 0;
      int bytes = 0;
      for (int end = 1; end <= riders.size(); end++) {
        bytes += riders.get(end - 1).request().getSerializedSize();
        if (end == riders.size() || end - from == MAX_REQUESTS || bytes >= FULL_BYTES) {
          dispatch(riders.subList(from, end));
          from = end;
          bytes = 0;
        }
      }
    }
  }

  private void dispatch(List<Rider> riders) {
    ClusterRequest.Builder bundle = riders.getFirst().request().toBuilder();
    // The first request is always answered, so it is not kept: it may be a large one.
    Async<ClusterAnswer> first = riders.getFirst().result();
    List<Rider> others = List.copyOf(riders.subList(1, riders.size()));
    others.forEach(rider -> bundle.addRiders(rider.request()));
    int seat = bundle.getToSeat();
    Work kind = isPatient(bundle) ? kindOf(bundle) : Work.HANDOVER;
    Async.attempt(() -> carrier.apply(bundle.build()))
        .whenDone(
            answer -> {
              long began = scheduler.freshNanos();
              shardsBySeat.put(seat, answer.getShards());
              if (answer.getHasClients()) {
                work.noteClientsAfar(answer.getQueued());
              }
              handOut(first, others, answer.getOutcomesList());
              work.charge(kind, scheduler.freshNanos() - began);
            },
            refusal -> {
              first.refuse(refusal);
              others.forEach(rider -> rider.result().refuse(refusal));
            });
  }

  /** Any request but the first may have to go alone. */
  private void handOut(
      Async<ClusterAnswer> first, List<Rider> others, List<ClusterOutcome> outcomes) {
    if (outcomes.isEmpty() || !settle(first, outcomes.getFirst())) {
      first.refuse(Refusals.unavailable("the request was not reached in time"));
    }
    for (int i = 0; i < others.size(); i++) {
      if (i + 1 >= outcomes.size() || !settle(others.get(i).result(), outcomes.get(i + 1))) {
        dispatch(List.of(others.get(i)));
      }
    }
  }

  /** False if the request was not done. */
  private static boolean settle(Async<ClusterAnswer> result, ClusterOutcome outcome) {
    if (outcome.hasAnswer()) {
      result.complete(outcome.getAnswer());
    } else if (outcome.hasFailure()) {
      result.refuse(new Refusal(outcome.getFailure()));
    }
    return result.isDone();
  }
}
