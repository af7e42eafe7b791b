package io.tenure.core.port;

import com.google.protobuf.Message;
import io.tenure.core.wire.ContactProbe;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.ControlResults;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.HostBeatReply;
import io.tenure.core.wire.HostLeaseReply;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.SessionPoll;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionTestimony;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.Lease;
import java.util.Set;

/** Which of two queues to a peer a packet takes. */
public enum Lane {
  /** What keeps leases and the controller alive. It never waits behind objects' states. */
  CONTROL(1),
  /** Between hosts short of CPU, a packet here may queue behind states for many turns. */
  DATA(4);

  private static final Set<Class<?>> CONTROL_TYPES =
      Set.of(
          RaftEnvelope.class,
          ControlPush.class,
          ControlSubmit.class,
          ControlResults.class,
          HostBeat.class,
          HostBeatReply.class,
          HostQuery.class,
          HostReport.class,
          HostLeaseRequest.class,
          HostLeaseReply.class,
          SessionRenewal.class,
          Lease.class,
          SessionPoll.class,
          SessionTestimony.class,
          StandingRequest.class,
          StandingReply.class,
          PeerComplaint.class,
          ContactProbe.class,
          HealthProbe.class,
          HealthProbeReply.class);

  private final int graces;

  Lane(int graces) {
    this.graces = graces;
  }

  /** How many times the grace of a strained host an exchange may need. */
  public int graces() {
    return graces;
  }

  public static Lane of(Message body) {
    return CONTROL_TYPES.contains(body.getClass()) ? CONTROL : DATA;
  }
}
