package io.tenure.host.status;

import com.google.protobuf.ByteString;
import io.tenure.core.Node;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.handover.HandoverTally.Progress;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.port.Address;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ClusterDescription;
import io.tenure.core.wire.DescribeCluster;
import io.tenure.host.json.Json;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Describes this cluster to whoever asks, and asks other clusters to describe themselves. */
final class Describer {
  private static final long LEADER_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CLUSTER_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** What only a cluster's own hosts know. {@code notes} says why a part is missing. */
  record Inside(
      ClusterController.Status controller,
      @Nullable LayoutStatus layout,
      List<Progress> handover,
      List<String> notes) {

    static Inside unknown(List<String> notes) {
      return new Inside(ClusterController.Status.UNKNOWN, null, List.of(), notes);
    }
  }

  private final Node node;
  private @Nullable Async<Inside> next;

  Describer(Node node) {
    this.node = node;
  }

  /** Once, before the node starts. */
  void serve() {
    node.messenger()
        .serve(
            DescribeCluster.class,
            Messenger.Scope.GROUP,
            (_, request) ->
                (request.getForwarded() ? asKnownHere() : own()).map(Describer::encode));
  }

  /** As its leader knows it, since only the leader follows the handover. Never refused. */
  Async<Inside> own() {
    Address leader = node.controller().leader();
    return leader == null || node.controller().leading()
        ? asKnownHere()
        : ask(leader, true, LEADER_NANOS).recover(_ -> asKnownHere());
  }

  /** Never refused. */
  Async<Inside> of(long cluster) {
    if (cluster == node.controller().clusterId()) {
      return own();
    }
    return node.group()
        .call(
            cluster, DescribeCluster.getDefaultInstance(), ClusterDescription.class, CLUSTER_NANOS)
        .map(Describer::decode)
        .map(inside -> requireOf(cluster, inside))
        .recover(
            refusal -> Async.of(Inside.unknown(List.of("gave no details: " + refusal.reason()))));
  }

  private static Inside requireOf(long cluster, Inside inside) {
    String answered = inside.controller().clusterId();
    if (answered != null && !answered.equals(ClusterController.idText(cluster))) {
      throw Refusals.unavailable("its address now belongs to another cluster");
    }
    return inside;
  }

  private Async<Inside> ask(Address host, boolean forwarded, long timeoutNanos) {
    var request = DescribeCluster.newBuilder().setForwarded(forwarded).build();
    return node.messenger()
        .call(host, request, ClusterDescription.class, timeoutNanos)
        .map(Describer::decode);
  }

  /**
   * Counting every shard takes the thread that renews leases, so callers share a count. None gets
   * one that began before it asked.
   */
  private Async<Inside> asKnownHere() {
    if (next == null) {
      next = Delays.after(node.ports().scheduler(), GATHER_NANOS).then(_ -> count());
    }
    return next;
  }

  private Async<Inside> count() {
    next = null;
    return Async.attempt(() -> node.layout().status())
        .handle(
            layout -> inside(layout, List.of()),
            refusal -> inside(null, List.of("its shards are not shown: " + refusal.reason())));
  }

  private Async<Inside> inside(@Nullable LayoutStatus layout, List<String> notes) {
    return node.loop()
        .read(node.objects()::handoverProgress)
        .map(handover -> new Inside(node.controller().status(), layout, handover, notes));
  }

  private static ClusterDescription encode(Inside inside) {
    return ClusterDescription.newBuilder().setJson(ByteString.copyFrom(Json.write(inside))).build();
  }

  private static Inside decode(ClusterDescription description) {
    return Json.ofPeer(description.getJson().toByteArray(), Inside.class);
  }
}
