package io.tenure.host.monitor;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.TopReply;
import io.tenure.core.wire.TopRequest;
import io.tenure.host.json.Json;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Joins what each host of a cluster has seen. */
public final class ClusterTop {
  public static final int KEPT_SECONDS = 60 * LastHour.MINUTES;

  private static final long HOST_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long CLUSTER_NANOS = 2 * HOST_NANOS;

  /** Of all the hosts' minutes, only so many of the worst are passed on. */
  private static final int MOST_MINUTES = 1_000;

  /** A save waits for up to so many syncs in a row. */
  private static final int SYNCS_IN_A_SAVE = 8;

  /** For hosts' clocks to differ. */
  private static final long SLACK_MS = 2_000;

  private final Node node;
  private final List<Spotlight> spotlights;

  /** Made before the node starts, as it answers other hosts too. */
  public ClusterTop(Node node, List<Spotlight> spotlights) {
    this.node = node;
    this.spotlights = spotlights;
    node.messenger()
        .serve(
            TopRequest.class,
            Messenger.Scope.GROUP,
            (_, asked) ->
                (asked.getAll() ? ofAll(asked.getSpanMs()) : own(asked.getSpanMs()))
                    .map(ClusterTop::encode));
  }

  public Async<Top> own(long spanMs) {
    return node.readLoops(loop -> spotlights.get(node.loops().indexOf(loop)).top(spanMs))
        .map(tops -> tops.size() == 1 ? tops.getFirst() : join(tops));
  }

  public Async<Top> of(String cluster, long spanMs) {
    if (cluster.equals(node.ports().self().cluster())) {
      return ofAll(spanMs);
    }
    List<Seat> joined = Seats.joined(node.group().configuration());
    Seat seat = joined.stream().filter(s -> s.getCluster().equals(cluster)).findAny().orElse(null);
    if (seat == null || !node.group().leastRelease().atLeast(Release.V0_5)) {
      throw new Refusal(
          ErrorCode.INVALID,
          seat == null
              ? "%s is not among the joined clusters, %s; ask one of its own hosts"
                  .formatted(cluster, Seats.listed(joined))
              : "until the whole group is upgraded, ask a host of " + cluster);
    }
    var request = TopRequest.newBuilder().setSpanMs(spanMs).setAll(true).build();
    return node.group().call(seat, request, TopReply.class, CLUSTER_NANOS).map(ClusterTop::decode);
  }

  public Async<Top> ofAll(long spanMs) {
    List<Roster.Host> hosts = node.roster().hosts();
    return hosts.isEmpty()
        ? own(spanMs)
        : Async.all(hosts.stream().map(host -> ask(host, spanMs)).toList()).map(ClusterTop::join);
  }

  private Async<Top> ask(Roster.Host host, long spanMs) {
    String name = host.peer().name();
    var silence =
        new Top(node.ports().self().cluster(), List.of(), List.of(), List.of(), List.of(name));
    if (!host.up() || !node.roster().release(name).atLeast(Release.V0_5)) {
      return Async.of(silence);
    }
    var request = TopRequest.newBuilder().setSpanMs(spanMs).build();
    return node.messenger()
        .call(host.peer().address(), request, TopReply.class, HOST_NANOS)
        .map(ClusterTop::decode)
        .recover(_ -> Async.of(silence));
  }

  static Top join(List<Top> tops) {
    var calls = new TreeMap<String, Long>();
    tops.forEach(top -> top.hottest().forEach(h -> calls.merge(h.object(), h.calls(), Long::sum)));
    List<Top.Minute> minutes = tops.stream().flatMap(top -> top.hosts().stream()).toList();
    return new Top(
        tops.getFirst().cluster(),
        HotObjects.hottestOf(calls),
        LastHour.worstOf(tops.stream().flatMap(top -> top.slowest().stream())).stream()
            .map(call -> call.because(causeOf(call, minutes)))
            .toList(),
        minutes.stream()
            .sorted(
                Comparator.comparingDouble(
                    (Top.Minute each) -> -Math.max(each.longestSyncMs(), each.longestPauseMs())))
            .limit(MOST_MINUTES)
            .toList(),
        tops.stream().flatMap(top -> top.silent().stream()).toList());
  }

  private static @Nullable String causeOf(Top.Slow call, List<Top.Minute> minutes) {
    if (!List.of(Top.Stage.DISK, Top.Stage.REPLICA, Top.Stage.PRIMARY).contains(call.stage())) {
      return null;
    }
    double paused = longestDuring(call, minutes, Top.Minute::longestPauseMs);
    double synced = longestDuring(call, minutes, Top.Minute::longestSyncMs);
    // A minute's figures cannot say which of the two this call met, so it names both.
    var causes = new ArrayList<String>();
    if (synced >= call.stageMs() / SYNCS_IN_A_SAVE) {
      causes.add(String.format(Locale.ROOT, "its disk took up to %.0f ms to sync", synced));
    }
    if (call.stage() != Top.Stage.DISK && paused >= call.stageMs() / 2 && paused > synced) {
      causes.add(String.format(Locale.ROOT, "it stood still for %.0f ms", paused));
    }
    return causes.isEmpty() ? null : String.join(", and ", causes);
  }

  private static double longestDuring(
      Top.Slow call, List<Top.Minute> minutes, ToDoubleFunction<Top.Minute> figure) {
    return minutes.stream()
        .filter(each -> each.host().equals(call.awaited()))
        .filter(each -> each.beganMs() < call.endedMs() + SLACK_MS + call.totalMs())
        .filter(
            each ->
                each.beganMs() + LastHour.MINUTE_MS > call.endedMs() - SLACK_MS - call.totalMs())
        .mapToDouble(figure)
        .max()
        .orElse(0);
  }

  private static TopReply encode(Top top) {
    return TopReply.newBuilder().setJson(ByteString.copyFrom(Json.write(top))).build();
  }

  private static Top decode(TopReply reply) {
    return Json.ofPeer(reply.getJson().toByteArray(), Top.class);
  }
}
