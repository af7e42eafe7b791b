package io.tenure.host.api;

import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Origins;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.http.Call;
import io.tenure.protocol.Repeats;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;

/** Passes a game server's HTTP calls through the gateway that the binary protocol uses. */
record GameCalls(Gateway gateway) {
  /** Hears that an object is wanted only when it renews. */
  private record HttpCaller(String principal) implements Caller {
    @Override
    public boolean tellWanted(Tenancy tenancy) {
      return false;
    }
  }

  Async<Response> send(Call call, Request.Builder request) {
    if (Requests.isSessionless(request)) {
      requireNamedGroup(call);
    }
    boolean posts = request.hasPost();
    return gateway
        .handle(new HttpCaller(call.principal()), request.setId(1).build())
        .map(
            response -> {
              if (response.hasFailure()) {
                throw new Refusal(
                    posts ? Repeats.ofPost(response.getFailure()) : response.getFailure());
              }
              return response;
            });
  }

  /** For a call that no session ties to its group. */
  static void requireNamedGroup(Call call) {
    if (call.exposed() && call.group() == null) {
      throw new Refusal(ErrorCode.INVALID, Origins.UNNAMED);
    }
  }

  /** JSON numbers are exact only to 53 bits in many languages, so these travel as text. */
  static long unsigned(String name, String decimal) {
    try {
      return Long.parseUnsignedLong(decimal);
    } catch (NumberFormatException malformed) {
      throw new Refusal(ErrorCode.INVALID, name + " must be a whole number from 0 to 2^64-1");
    }
  }
}
