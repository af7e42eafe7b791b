package io.tenure.core.gateway;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;

/**
 * Answers the calls about sessions, and pings. Control has one too, so that a lease need not wait
 * for the shard loop, nor hold it up.
 */
public final class SessionGateway implements Gateway {

  private final ConfigView configView;
  private final ClosableSessions sessions;
  private final Origins origins;

  public SessionGateway(ConfigView configView) {
    this.configView = configView;
    sessions = new ClosableSessions(configView);
    origins = new Origins(configView::group);
  }

  /**
   * The thread that a connection's call is best given to. A close is not for control, as it would
   * overtake its connection's last saves; nor is a ping, which should find out a shard loop that
   * stands still.
   */
  public static Side sideOf(Request request) {
    return request.hasRenew() || request.hasOpenSession() ? Side.CONTROL : Side.SHARDS;
  }

  @Override
  public void handle(Caller caller, Request request, Reply reply) {
    Dispatcher.answer(configView, request, reply, () -> perform(caller, request));
  }

  private Async<Response.Builder> perform(Caller caller, Request request) {
    String principal = caller.principal();
    return switch (request.getCallCase()) {
      case OPEN_SESSION ->
          sessions.open(request.getOpenSession().getLabel(), principal).map(this::leased);
      case RENEW -> {
        origins.requireOwn(request.getRenew().getSession());
        yield sessions.renew(request.getRenew().getSession(), principal).map(this::leased);
      }
      case CLOSE_SESSION -> {
        long session = request.getCloseSession().getSession();
        origins.requireOwn(session);
        yield sessions.close(session, principal).map(_ -> done());
      }
      default -> Async.of(done().setOrigin(origins.own()).setPadding(padding(request)));
    };
  }

  private static ByteString padding(Request ping) {
    return ByteString.copyFrom(
        new byte[Math.clamp(ping.getAnswerPadding(), 0, Limits.PADDING_BYTES)]);
  }

  private static Response.Builder done() {
    return Response.newBuilder().setDone(Empty.getDefaultInstance());
  }

  private Response.Builder leased(Lease lease) {

    return Response.newBuilder()
        .setLease(
            lease.toBuilder()
                .setApiLevel(
                    configView.groupRuns(Release.V0_5)
                        ? Requests.LEVEL_OF_0_5
                        : Requests.TRANSFERS_LEVEL)
                .setPosition(configView.view().position())
                .setMintPrefix(configView.mintPrefix(lease.getSession())));
  }
}
