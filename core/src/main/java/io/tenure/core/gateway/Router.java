package io.tenure.core.gateway;

import io.tenure.core.port.Peer;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.work.Timings;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;

/** Finds the shard of a call, and passes the call on if another host serves that. */
record Router(
    ConfigView configView,
    ServedShards servedShards,
    Origins origins,
    Forwarders forwarders,
    Intake intake) {

  /** A client behind another host hears that an object is wanted when it renews its session. */
  record Forwarded(Peer by, String principal) implements Caller {
    @Override
    public boolean tellWanted(Tenancy tenancy) {
      return false;
    }
  }

  ShardId shardOf(Request request, Target target) {
    origins.requireOwn(target.session());
    if (Target.isClaim(request) && !request.getActivate().getWithdraw()) {
      configView.requireJoined();
    }
    ObjectClass type = configView.objectClass(target.className());
    return servedShards.shardOf(type.getTable(), Ids.hash(target.id()));
  }

  /** Whether the caller's routes are later than this host's view. */
  boolean isBehind(Request request) {
    return request.getRoutesPosition() > configView.view().position();
  }

  Async<Done> catchUp(Request request) {
    return configView.control().catchUp(request.getRoutesPosition()).recover(_ -> Async.DONE);
  }

  Async<Response.Builder> forward(ShardId shard, Caller caller, Request request) {
    var onward = request.toBuilder().setRoutesPosition(configView.view().position());
    if (Target.isBarredByClosing(request) && configView.objectClass(shard.table()).getClosed()) {
      onward.setClosedInVersion(configView.version());
    }
    var call = ForwardedCall.newBuilder().setRequest(onward).setPrincipal(caller.principal());
    int timeoutMs =
        Timings.FORWARD_MS
            + Target.waitMs(request.getActivate())
            + Requests.waitMs(request.getDue());
    return servedShards
        .forward(shard, caller instanceof Forwarded, call.build(), Response.class, timeoutMs)
        .map(Response::toBuilder)
        .recover(refusal -> Async.of(Response.newBuilder().setFailure(refusal.failure())))
        .map(response -> response.setMisrouted(true));
  }
}
