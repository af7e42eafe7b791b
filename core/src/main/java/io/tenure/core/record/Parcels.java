package io.tenure.core.record;

import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.ParcelReceipt;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A parcel makes one cluster request stand for many names of one shard, which its receiver handles
 * in one step and one commit. It takes only the plain cases, and names the rest in its receipt; the
 * sender then does those alone. So every hard case has one path, not two.
 *
 * <p>Parcels travel in {@link Bundles}, like all background requests.
 */
public record Parcels(Probe probe, Memory memory, ServedShards servedShards, Bundles bundles) {
  /** Takes what it can of a parcel, and gives the ids of the rest. */
  public interface Handler {
    Async<Set<String>> open(ServedShard served, ClusterRequest request);
  }

  /** The ids that are in any of the sets. */
  public static Set<String> union(List<Set<String>> receipts) {
    var left = new HashSet<String>();
    receipts.forEach(left::addAll);
    return left;
  }

  /** Splits the parcel by the receiver's shards, which need not be as many as this cluster's. */
  Async<Set<String>> send(ClusterRequest request) {
    int shards = bundles.shardsOf(request.getToSeat());
    var byShard = new LinkedHashMap<Integer, Parcel.Builder>();
    for (Parcel.Item item : request.getParcel().getItemsList()) {
      byShard.computeIfAbsent(shardOf(item, shards), _ -> Parcel.newBuilder()).addItems(item);
    }
    if (byShard.isEmpty()) {
      return carry(request, shards);
    }
    var receipts = new ArrayList<Async<Set<String>>>();
    for (Parcel.Builder part : byShard.values()) {
      String first = part.getItems(0).getId();
      receipts.add(carry(request.toBuilder().setId(first).setParcel(part).build(), shards));
    }
    return Async.all(receipts).map(Parcels::union);
  }

  /** Gives no receipt for a parcel that was split for another number of shards. */
  Async<ClusterAnswer> open(ServedShard served, ClusterRequest request, Handler handler) {
    int shards = servedShards.shardCount();
    for (Parcel.Item item : request.getParcel().getItemsList()) {
      if (shardOf(item, shards) != served.index()) {
        return Async.of(ClusterRpc.DONE);
      }
    }
    return handler
        .open(served, request)
        .map(left -> ParcelReceipt.newBuilder().addAllLeft(left))
        .map(receipt -> ClusterAnswer.newBuilder().setReceipt(receipt).build());
  }

  private Async<Set<String>> carry(ClusterRequest request, int splitFor) {
    probe.count("parcel_sent");
    int seat = request.getToSeat();
    return memory.keepIfRoom(
        request,
        kept -> bundles.send(request).then(answer -> receipt(answer, seat, splitFor, kept)));
  }

  private Async<Set<String>> receipt(
      ClusterAnswer answer, int seat, int splitFor, @Nullable ClusterRequest kept) {
    if (answer.hasReceipt()) {
      return Async.of(Set.copyOf(answer.getReceipt().getLeftList()));
    }
    if (kept == null || bundles.shardsOf(seat) == splitFor) {
      throw Refusals.unavailable("the parcel was not opened");
    }
    probe.count("parcel_split_again");
    return send(kept);
  }

  private static int shardOf(Parcel.Item item, int shards) {
    return Ids.shard(Ids.hash(item.getId()), shards);
  }
}
