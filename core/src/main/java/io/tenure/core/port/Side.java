package io.tenure.core.port;

import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import io.tenure.core.wire.AvoidContact;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ContactProbe;
import io.tenure.core.wire.CopyFinished;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.Flat;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.LargeAnswer;
import io.tenure.core.wire.Muster;
import io.tenure.core.wire.PaddedProbe;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.core.wire.RoomRecall;
import io.tenure.core.wire.RoomRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardsDrained;
import io.tenure.core.wire.StillSyncing;
import java.util.Set;
import java.util.stream.Collectors;

/** Which of a host's two kinds of thread a packet is for. */
public enum Side {
  /** The controller, leases, sessions, gossip and placement. */
  CONTROL,
  /** Replicas, and all that is done with objects. */
  SHARDS;

  private static final Set<Class<? extends Message>> SHARDS_TYPES =
      Set.of(
          Flat.class,
          ShardBatch.class,
          ShardBatchAck.class,
          StillSyncing.class,
          CopyRequest.class,
          CopyFinished.class,
          RoomRequest.class,
          RoomRecall.class,
          ForwardedCall.class,
          ClusterRequest.class,
          ContactProbe.class,
          AvoidContact.class,
          ShardsDrained.class,
          PaddedProbe.class,
          Muster.class);

  private static final Set<Integer> SHARDS_TYPE_IDS =
      SHARDS_TYPES.stream()
          .map(type -> Network.typeId(Internal.getDefaultInstance(type)))
          .collect(Collectors.toUnmodifiableSet());

  /** The one that handles requests and one-way messages of the type. */
  public static Side handling(Class<? extends Message> type) {
    return SHARDS_TYPES.contains(type) ? SHARDS : CONTROL;
  }

  public static Side of(Packet packet) {
    if (packet.call() < 0) {
      return thatMade(packet.call());
    }
    return switch (packet.body()) {
      case LargeAnswer notice -> thatMade(notice.getCall());
      case RelayedPacket inner when inner.getCall() < 0 -> thatMade(inner.getCall());
      case RelayedPacket inner -> SHARDS_TYPE_IDS.contains(inner.getTypeId()) ? SHARDS : CONTROL;
      default -> handling(packet.body().getClass());
    };
  }

  /** The id of a host's call with that number, if this side makes it. */
  public long callId(long number) {
    return 2 * number + (this == SHARDS ? 1 : 0);
  }

  public static Side thatMade(long call) {
    return call % 2 == 0 ? CONTROL : SHARDS;
  }
}
