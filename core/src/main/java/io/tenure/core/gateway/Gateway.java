package io.tenure.core.gateway;

import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/** Where every client call enters the core, from a socket, HTTP or the simulator. */
public interface Gateway {
  void handle(Caller caller, Request request, Reply reply);

  /** Never refused: a failure is a response too. */
  default Async<Response> handle(Caller caller, Request request) {
    var response = new Async<Response>();
    handle(caller, request, response::complete);
    return response;
  }
}
