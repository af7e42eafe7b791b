package io.tenure.core.record;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.ErrandOutcome;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Background errands travel together: those made at one time for one shard ride on the first of
 * them. They are then also done together, so they share commits, and their own errands a bundle.
 * Both ends pay for a bundle at their {@link Pace}.
 */
final class Bundles {
  private static final int MAX_ERRANDS = 64;

  /** A bundle or its answer is closed once it is this large. */
  private static final int FULL_BYTES = 256 << 10;

  private record Destination(int seat, int table, int shard, Errand.Priority priority) {}

  private record Rider(Errand errand, Async<ErrandAnswer> result) {}

  private final Scheduler scheduler;
  private final Pace pace;
  private final Desks desks;
  private final Function<Errand, Async<ErrandAnswer>> carrier;
  private final Map<Integer, Integer> shardsBySeat = new HashMap<>();
  private Map<Destination, List<Rider>> gathered = new LinkedHashMap<>();

  Bundles(
      Scheduler scheduler, Pace pace, Desks desks, Function<Errand, Async<ErrandAnswer>> carrier) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.desks = desks;
    this.carrier = carrier;
  }

  Async<ErrandAnswer> send(Errand errand) {
    if (gathered.isEmpty()) {
      scheduler.soon(this::flush);
    }
    int shards = shardsBySeat.getOrDefault(errand.getToSeat(), desks.shardCount());
    int shard = Ids.shard(Ids.hash(errand.getId()), shards);
    var to = new Destination(errand.getToSeat(), errand.getTable(), shard, errand.getPriority());
    var rider = new Rider(errand, new Async<>());
    gathered.computeIfAbsent(to, _ -> new ArrayList<>()).add(rider);
    return rider.result();
  }

  /** Does a bundle that has reached the shard of its first errand. */
  Async<ErrandAnswer> open(Desk desk, Errand bundle, Function<Errand, Async<ErrandAnswer>> work) {
    if (bundle.getPriority() == Errand.Priority.SWEEP) {
      return pace.admit(() -> doAll(desk, bundle, work)).map(ErrandAnswer.Builder::build);
    }
    var answer = new Async<ErrandAnswer.Builder>();
    pace.atOnce(() -> doAll(desk, bundle, work).forwardTo(answer));
    return answer.map(
        all -> all.setRestMs((int) TimeUnit.NANOSECONDS.toMillis(pace.debtNanos())).build());
  }

  private void flush() {
    Map<Destination, List<Rider>> ready = gathered;
    gathered = new LinkedHashMap<>();
    for (List<Rider> riders : ready.values()) {
      int from = 0;
      int bytes = 0;
      for (int end = 1; end <= riders.size(); end++) {
        bytes += riders.get(end - 1).errand().getSerializedSize();
        if (end == riders.size() || end - from == MAX_ERRANDS || bytes >= FULL_BYTES) {
          dispatch(riders.subList(from, end));
          from = end;
          bytes = 0;
        }
      }
    }
  }

  private void dispatch(List<Rider> riders) {
    Errand.Builder bundle = riders.getFirst().errand().toBuilder();
    for (Rider rider : riders.subList(1, riders.size())) {
      bundle.addRiders(rider.errand());
      bundle.setVersion(Math.max(bundle.getVersion(), rider.errand().getVersion()));
    }
    pace.chargeStep();
    Async.attempt(() -> carrier.apply(bundle.build()))
        .whenDone(
            answer -> pace.finish(() -> handOut(riders, answer)),
            refusal -> riders.forEach(rider -> rider.result().refuse(refusal)));
  }

  /**
   * The first errand is always answered, if only as a plain one; any other may have to go alone.
   */
  private void handOut(List<Rider> riders, ErrandAnswer answer) {
    pace.holdOff(TimeUnit.MILLISECONDS.toNanos(answer.getRestMs()));
    List<ErrandOutcome> outcomes = answer.getOutcomesList();
    if (outcomes.isEmpty()) {
      outcomes = List.of(ErrandOutcome.newBuilder().setAnswer(answer).build());
    } else {
      shardsBySeat.put(riders.getFirst().errand().getToSeat(), answer.getShards());
    }
    for (int i = 0; i < riders.size(); i++) {
      Rider rider = riders.get(i);
      var outcome = i < outcomes.size() ? outcomes.get(i) : ErrandOutcome.getDefaultInstance();
      switch (outcome.getKindCase()) {
        case ANSWER -> rider.result().complete(outcome.getAnswer());
        case FAILURE -> rider.result().refuse(new Refusal(outcome.getFailure()));
        case KIND_NOT_SET -> dispatch(List.of(rider));
      }
    }
  }

  private Async<ErrandAnswer.Builder> doAll(
      Desk desk, Errand bundle, Function<Errand, Async<ErrandAnswer>> work) {
    var outcomes = new ArrayList<>(List.of(outcome(bundle, work)));
    long toFetch = bundle.getToFetch();
    for (Errand rider : bundle.getRidersList()) {
      toFetch += rider.getToFetch();
      boolean here = desks.shardOf(desk.table(), Ids.hash(rider.getId())).index() == desk.index();
      outcomes.add(here ? outcome(rider, work) : Async.of(ErrandOutcome.getDefaultInstance()));
    }
    pace.chargeBytes(bundle.getSerializedSize() + toFetch);
    return Async.all(outcomes)
        .map(
            all -> {
              var answer = ErrandAnswer.newBuilder().setShards(desks.shardCount());
              int bytes = 0;
              for (int i = 0; i < all.size() && bytes < FULL_BYTES; i++) {
                answer.addOutcomes(all.get(i));
                bytes += all.get(i).getSerializedSize();
              }
              return answer;
            });
  }

  private static Async<ErrandOutcome> outcome(
      Errand errand, Function<Errand, Async<ErrandAnswer>> work) {
    return Refusals.harmless(Async.attempt(() -> work.apply(errand)))
        .handle(
            answer -> Async.of(ErrandOutcome.newBuilder().setAnswer(answer).build()),
            refusal -> Async.of(ErrandOutcome.newBuilder().setFailure(refusal.failure()).build()));
  }
}
