package io.tenure.core.port;

import com.google.protobuf.Internal;
import com.google.protobuf.Message;
import io.tenure.core.wire.ContactProbe;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.ControlResults;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.wire.Countersign;
import io.tenure.core.wire.CountersignByRelay;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.HostBeatReply;
import io.tenure.core.wire.HostLeaseReplies;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.HostLeaseRequests;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.core.wire.LargeAnswer;
import io.tenure.core.wire.PartingReply;
import io.tenure.core.wire.PartingRequest;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.PathQuery;
import io.tenure.core.wire.PathReport;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.ReachQuery;
import io.tenure.core.wire.ReachReport;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.core.wire.RelayedPush;
import io.tenure.core.wire.SessionLeases;
import io.tenure.core.wire.SessionPoll;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionRenewals;
import io.tenure.core.wire.SessionTestimony;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.Lease;
import java.util.Set;
import java.util.stream.Collectors;

/** Which of two queues to a peer a packet takes. */
public enum Lane {
  /** What keeps leases and the controller alive. It never waits behind objects' states. */
  CONTROL(1),
  /** Between hosts short of CPU, a packet here may queue behind states for many turns. */
  DATA(4);

  private static final Set<Class<? extends Message>> CONTROL_TYPES =
      Set.of(
          RaftEnvelope.class,
          ControlPush.class,
          RelayedPush.class,
          ControlSubmit.class,
          ControlResults.class,
          HostBeat.class,
          HostBeatReply.class,
          HostQuery.class,
          HostReport.class,
          ReachQuery.class,
          ReachReport.class,
          CountersignRequest.class,
          Countersign.class,
          CountersignByRelay.class,
          HostLeaseRequest.class,
          HostLeaseReply.class,
          HostLeaseRequests.class,
          HostLeaseReplies.class,
          SessionRenewal.class,
          Lease.class,
          SessionRenewals.class,
          SessionLeases.class,
          SessionPoll.class,
          SessionTestimony.class,
          StandingRequest.class,
          StandingReply.class,
          PartingRequest.class,
          PartingReply.class,
          LargeAnswer.class,
          PeerComplaint.class,
          ContactProbe.class,
          PathProbe.class,
          PathQuery.class,
          PathReport.class,
          HealthProbe.class,
          HealthProbeReply.class);

  private static final Set<Integer> CONTROL_TYPE_IDS =
      CONTROL_TYPES.stream()
          .map(type -> Network.typeId(Internal.getDefaultInstance(type)))
          .collect(Collectors.toUnmodifiableSet());

  private final int graces;

  Lane(int graces) {
    this.graces = graces;
  }

  /** How many times the grace of a strained host an exchange may need. */
  public int graces() {
    return graces;
  }

  /** A packet that goes through a third host keeps its lane on both hops. */
  public static Lane of(Message body) {
    boolean control =
        body instanceof RelayedPacket relayed
            ? CONTROL_TYPE_IDS.contains(relayed.getTypeId())
            : CONTROL_TYPES.contains(body.getClass());
    return control ? CONTROL : DATA;
  }
}
