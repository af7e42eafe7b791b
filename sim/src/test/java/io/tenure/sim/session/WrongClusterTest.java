package io.tenure.sim.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Origin;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimGroup;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What hosts do for a client that has come to the wrong place, and checks nothing. */
class WrongClusterTest {
  @Test
  void aPingIsAnsweredWithTheGroupAndTheCluster() {
    SimGroup group = SimGroup.serving(1, List.of("use"));
    Lease lease = open(group);
    Origin origin = ask(group, "use", Request.newBuilder()).getOrigin();
    assertThat(origin.getCluster()).isEqualTo("use");
    assertThat(lease.getMintPrefix()).startsWith("~" + origin.getGroup() + "-");
    assertThat(lease.getApiLevel()).isEqualTo(4);
  }

  @Test
  void anotherClusterDoesNotCallASessionExpired() {
    SimGroup group = SimGroup.serving(1, List.of("use", "deu"));
    long session = open(group).getSession();
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    var read =
        Request.newBuilder()
            .setRead(Hold.newBuilder().setClassName("inventory").setId("p").setSession(session));
    var close = Request.newBuilder().setCloseSession(renew.getRenew());
    for (Request.Builder call : List.of(renew, read, close)) {
      assertThat(ask(group, "deu", call).getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void groupsThatAreFoundedAlikeDealOutSessionIdsThatAreFarApart() {
    long[] positions =
        LongStream.of(1, 2)
            .map(seed -> Ids.positionOf(open(SimGroup.serving(seed, List.of("use"))).getSession()))
            .toArray();
    assertThat(Math.abs(positions[0] - positions[1])).isGreaterThan(1_000_000);
  }

  private static Lease open(SimGroup group) {
    var open = Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    return ask(group, "use", open).getLease();
  }

  private static Response ask(SimGroup group, String cluster, Request.Builder request) {
    return group.world().await(group.client("use").raw(group.hosts(cluster).getFirst(), request));
  }
}
