package io.tenure.core.gateway;

import io.tenure.core.port.Address;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Request;

/**
 * Chooses the shard loop for a call, on any thread. It is only a shortcut: every loop takes every
 * call, and passes on those about another's shards.
 */
public record CallLoops(ConfigView configView, int count) {
  /**
   * Whether the call should wait until every loop has taken its connection's earlier ones. See
   * {@link SessionGateway#sideOf}.
   */
  public boolean followsAll(Request request) {
    return count > 1
        && (request.hasCloseSession() || request.getCallCase() == Request.CallCase.CALL_NOT_SET);
  }

  public int of(Request request) {
    try {
      return count == 1
          ? 0
          : switch (request.getCallCase()) {
            case OPEN_SESSION, RENEW, CLOSE_SESSION, ROUTES, CALL_NOT_SET -> 0;
            case POST -> of(request.getPost().getTo().getId());
            case LOOK -> of(request.getLook().getId());
            default -> of(Target.of(request, configView).id());
          };
    } catch (Refusal repeatedByTheLoop) {
      return 0;
    }
  }

  public int of(String id) {
    return Address.loopOf(Ids.shard(Ids.hash(id), configView.view().shardCount()), count);
  }
}
