package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.OtherEraReply;
import io.tenure.core.wire.OtherEraRequest;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds hosts that were declared lost but run on. They still ask the other clusters for standing,
 * so those can tell a rebuilt controller that it would be a second cluster. Those that reach no
 * cluster that answers look like hosts that are off, so they are outwaited unless an operator says
 * that they are.
 */
public final class OtherEras {
  private record Asker(String cluster, long era) {}

  private final Parts parts;
  private final Map<Asker, Long> heardNanos = new HashMap<>();

  /**
   * By the era of a rebuild: when this host first knew that its lost hosts get no more standing.
   */
  private final Map<Long, Long> shutOutNanos = new HashMap<>();

  OtherEras(Parts parts) {
    this.parts = parts;
    parts
        .calls()
        .serveAtLeader(
            OtherEraRequest.class, OtherEraReply.class, OtherEraRequest::getTo, this::answer);
  }

  /** On the leader: a controller has asked for standing. */
  void heard(String cluster, long era) {
    heardNanos.put(new Asker(cluster, era), parts.nowNanos());
  }

  /** The clusters that have lately heard from this one's controller of another era. */
  Async<List<String>> stillHeardBy(Configuration base) {
    return Async.each(parts.witnesses(base), this::ask)
        .map(answers -> answers.stream().flatMap(List::stream).toList());
  }

  /**
   * Refused while the lost hosts could get standing from clusters that lack this host's version.
   */
  public Async<Done> requireNoStanding(PendingRebuild rebuild) {
    if (rebuild.getSwitchedOff()) {
      return Async.DONE;
    }
    Configuration held = parts.held().get();
    var unaware = new TreeSet<>(Seats.clusters(held.getSeatsList()));
    unaware.remove(parts.clusterId());
    Function<Long, Async<Boolean>> ask =
        id ->
            parts
                .survey(id)
                .map(reply -> reply.getVersion() >= held.getVersion() && unaware.remove(id));
    return Async.each(Seats.clusters(parts.witnesses(held)), id -> ask.apply(id).orElse(false))
        .map(
            _ -> {
              if (Seats.couldStand(held, parts.clusterId(), unaware, rebuild.getKnownVersion())) {
                throw maySave("for ever, as too few other clusters can deny them standing");
              }
              return Done.DONE;
            });
  }

  /** For a rebuild that is on record: refused while the lost hosts may save for their owners. */
  public Async<Done> requireOutwaited(PendingRebuild rebuild) {
    if (rebuild.getSwitchedOff() || !Seats.everJoined(parts.held().get(), parts.clusterId())) {
      return Async.DONE;
    }
    Long since = shutOutNanos.get(rebuild.getEra());
    if (since == null) {
      return requireNoStanding(rebuild)
          .then(
              _ -> {
                shutOutNanos.put(rebuild.getEra(), parts.nowNanos());
                return requireOutwaited(rebuild);
              });
    }
    Duration limit = parts.settings().standing().plus(parts.settings().isolationLimit());
    var left = Duration.ofNanos(since + Settings.outwaitNanos(limit) - parts.nowNanos());
    return left.isPositive()
        ? Async.refused(maySave("for another %d s".formatted(left.toSeconds() + 1)))
        : Async.DONE;
  }

  private static Refusal maySave(String howLong) {
    return new Refusal(
        ErrorCode.CHANGE_PENDING,
        ("if the lost hosts are only cut off, they may go on saving %s. Once you know that they are off,"
                + " `tenure cluster recover --switched-off` ends this wait")
            .formatted(howLong));
  }

  private Async<List<String>> ask(Seat seat) {
    var request =
        OtherEraRequest.newBuilder()
            .setTo(seat.getClusterId())
            .setCluster(parts.ports().self().cluster())
            .setEra(parts.controller().era());
    return parts
        .calls()
        .call(seat.getClusterId(), request.build(), OtherEraReply.class)
        .map(reply -> reply.getHeard() ? List.of(seat.getCluster()) : List.<String>of())
        .orElse(List.of());
  }

  /** On the leader: whether any controller of that name may have standing from this host. */
  boolean heardLatelyFrom(String cluster) {
    return lately().anyMatch(by -> by.cluster().equals(cluster));
  }

  private Stream<Asker> lately() {
    long outwait = Settings.outwaitNanos(parts.settings().standing());
    heardNanos.values().removeIf(at -> parts.nowNanos() - at > outwait);
    return heardNanos.keySet().stream();
  }

  private Async<OtherEraReply> answer(OtherEraRequest request) {
    boolean heard =
        lately()
            .anyMatch(
                by -> by.cluster().equals(request.getCluster()) && by.era() != request.getEra());
    return Async.of(OtherEraReply.newBuilder().setHeard(heard).build());
  }
}
