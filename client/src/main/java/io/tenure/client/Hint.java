package io.tenure.client;

import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.function.Consumer;

/** A call that only makes a later one faster. It is never repeated, as that would add to a rush. */
final class Hint extends Call {
  private final Request.Builder request;
  private final Consumer<Response> onVerdict;

  Hint(Session session, ObjectName name, Request.Builder request, Consumer<Response> onVerdict) {
    super(session, name, session.context().deadline());
    this.request = request;
    this.onVerdict = onVerdict;
  }

  @Override
  Request.Builder request() {
    return request;
  }

  @Override
  boolean needed() {
    return false;
  }

  @Override
  void finish(Response verdict) {
    onVerdict.accept(verdict);
  }
}
