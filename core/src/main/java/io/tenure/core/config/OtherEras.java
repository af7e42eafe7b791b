package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.OtherEraReply;
import io.tenure.core.wire.OtherEraRequest;
import io.tenure.core.wire.Seat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds hosts that were declared lost but run on. They still ask the other clusters for standing,
 * so those can tell a rebuilt controller that it would be a second cluster.
 */
final class OtherEras {
  private record Asker(String cluster, long era) {}

  private final Parts parts;
  private final Map<Asker, Long> heardNanos = new HashMap<>();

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
    return Async.all(parts.witnesses(base).stream().map(this::ask).toList())
        .map(answers -> answers.stream().flatMap(List::stream).toList());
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
        .handle(
            reply -> Async.of(reply.getHeard() ? List.of(seat.getCluster()) : List.of()),
            silence -> Async.of(List.of()));
  }

  private Async<OtherEraReply> answer(OtherEraRequest request) {
    long outwait = Settings.outwaitNanos(parts.settings().standing());
    heardNanos.values().removeIf(at -> parts.nowNanos() - at > outwait);
    boolean heard =
        heardNanos.keySet().stream()
            .anyMatch(
                by -> by.cluster().equals(request.getCluster()) && by.era() != request.getEra());
    return Async.of(OtherEraReply.newBuilder().setHeard(heard).build());
  }
}
