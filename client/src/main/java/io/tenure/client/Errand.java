package io.tenure.client;

import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/** A post, look or update: a call about an object that the client need not own. */
final class Errand extends Call {
  private final SessionKeeper keeper;
  private final Request.Builder request;
  private final Callback<Response> callback;

  private Errand(
      Session session,
      ObjectRef name,
      long deadline,
      Request.Builder request,
      Callback<Response> callback) {
    super(session, new ObjectName(name.getClassName(), name.getId()), deadline);
    keeper = session.keeper();
    this.request = request;
    this.callback = callback;
  }

  static void run(
      SessionKeeper keeper,
      long deadline,
      ObjectRef name,
      Request.Builder request,
      Callback<Response> callback) {
    keeper.withSession(
        deadline,
        Callback.of(
            session -> new Errand(session, name, deadline, request, callback).start(),
            callback::failed));
  }

  @Override
  Request.Builder request() {
    return request;
  }

  /** An update that stopped with the session would stay unknown, though it needs none. */
  @Override
  boolean needed() {
    return request.hasUpdate() ? !keeper.closed() : super.needed();
  }

  @Override
  void finish(Response verdict) {
    if (verdict.hasFailure()) {
      callback.failed(verdict.getFailure());
    } else {
      callback.done(verdict);
    }
  }
}
