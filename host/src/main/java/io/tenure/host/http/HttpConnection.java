package io.tenure.host.http;

import static java.util.stream.Collectors.joining;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tenure.core.gateway.Origins;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.net.RequestLimiter;
import io.tenure.host.net.Unread;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;

/** One HTTP/1.1 connection. Its requests are carried out and answered one at a time, in order. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  /** Longer than any call may wait for its answer. */
  private static final int IDLE_SECONDS = 300;

  private static final int MAX_WAITING = 128;

  private static final long LINGER_NANOS = 60_000_000_000L;

  private final Loop loop;
  private final Router router;
  private final Access access;
  private final Handlers.Choice handlers;
  private final Channel channel;
  private final Listener listener;
  private final RequestLimiter limiter;
  private final ArrayDeque<FullHttpRequest> waiting = new ArrayDeque<>(2);
  private boolean busy;
  private boolean sending;
  private boolean admitted;
  private boolean overrun;

  /** The caller has shut down its sending side, and may still be listening. */
  private boolean halfClosed;

  private HttpConnection(
      Loop loop, Router router, Guard guard, Handlers.Choice handlers, Channel channel) {
    super(false);
    this.loop = loop;
    this.router = router;
    this.handlers = handlers;
    this.channel = channel;
    access = new Access(guard, channel);
    listener = Listener.of(channel);
    limiter = listener.limiter(loop, guard);
  }

  public static void setUp(
      Loop loop, Router router, Guard guard, Handlers.Choice handlers, Channel channel) {
    var connection = new HttpConnection(loop, router, guard, handlers, channel);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    guard.accepted(channel);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_SECONDS),
            Unread.timeout(() -> connection.sending),
            connection.limiter,
            // Past a depth of its own, the codec would close the connection without a word.
            new HttpServerCodec(new HttpDecoderConfig(), Integer.MAX_VALUE),
            new BodyLimit(),
            connection);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (overrun) {
      limiter.completed();
      request.release();
      return;
    }
    if (waiting.size() >= MAX_WAITING) {
      overrun = true;
      String reason =
          "at most "
              + MAX_WAITING
              + " requests may wait on one connection; this and later ones were not run";
      request.setDecoderResult(DecoderResult.failure(new Refusal(ErrorCode.OVERLOADED, reason)));
      HttpUtil.setKeepAlive(request, false);
    }
    waiting.add(request);
    next();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    waiting.forEach(FullHttpRequest::release);
    waiting.clear();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    } else if (event instanceof ChannelInputShutdownEvent) {
      halfClosed = true;
      if (!busy || ((DuplexChannel) channel).isOutputShutdown()) {
        context.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // While a call is open, its caller would take the refusal for that call's answer.
    if (cause instanceof Refusal refusal && !busy) {
      busy = true;
      send(Answers.refusing(refusal), false);
    } else {
      context.close();
    }
  }

  private void next() {
    if (!busy && !waiting.isEmpty()) {
      busy = true;
      limiter.completed();
      FullHttpRequest request = waiting.remove();
      Throwable fault = request.decoderResult().cause();
      boolean keep = HttpUtil.isKeepAlive(request) && (fault == null || fault instanceof Refusal);
      loop.guard(
          () -> {
            try {
              carryOut(request, keep);
            } catch (Refusal refusal) {
              send(Answers.refusing(refusal), keep && admitted);
            }
          });
      request.release();
    }
    // Netty closes a connection that is asked to read past its end.
    channel.config().setAutoRead(waiting.isEmpty() && !halfClosed);
  }

  private void carryOut(FullHttpRequest request, boolean mayKeep) {
    admitted = admitted || listener.hasRoom();
    boolean keepAlive = mayKeep && admitted;
    Throwable fault = request.decoderResult().cause();
    if (fault != null) {
      throw fault instanceof Refusal refusal
          ? refusal
          : new Refusal(ErrorCode.INVALID, "malformed HTTP: " + fault.getMessage());
    }
    Target target = Target.parse(request.uri());
    List<Router.Match> matches = router.matching(target.segments());
    for (Router.Match match : matches) {
      Router.Route route = match.route();
      if (route.method().equals(request.method().name())) {
        // A health check that failed at a full port would have a sound host restarted.
        if (!admitted && route.role() != Role.PUBLIC) {
          listener.requireRoom();
        }
        String principal = access.admit(request, route.role());
        var call = new Call(match.parts(), target.parameters(), principal, access.isExposed());
        byte[] body = ByteBufUtil.getBytes(request.content());
        Handlers thread =
            handlers.of(route.side(), route.byObject() ? match.parts().get("id") : null);
        Supplier<Async<?>> handler = route.reader().read(call, body);
        // A refusal tells the host's own group, which is not for a caller with no certificate.
        boolean isChecked =
            call.group() == null
                ? call.exposed() && route.needsGroup()
                : route.role() != Role.PUBLIC;
        var naming = new Origins.Naming(call.group(), route.role() != Role.GAME_SERVER);
        thread.run(
            body.length,
            isChecked ? thread.onlyIn(naming, handler) : handler,
            response -> send(response, keepAlive));
        return;
      }
    }
    send(noRoute(request, matches), keepAlive);
  }

  /** Never {@code NOT_FOUND}, which a client would take to be said of its object. */
  private static FullHttpResponse noRoute(FullHttpRequest request, List<Router.Match> matches) {
    String allowed = matches.stream().map(match -> match.route().method()).collect(joining(", "));
    String reason =
        matches.isEmpty() ? "there is no call at " + request.uri() : "this call takes " + allowed;
    FullHttpResponse response = Answers.refusing(new Refusal(ErrorCode.INVALID, reason));
    if (matches.isEmpty()) {
      return response.setStatus(HttpResponseStatus.NOT_FOUND);
    }
    response.headers().set(HttpHeaderNames.ALLOW, allowed);
    return response.setStatus(HttpResponseStatus.METHOD_NOT_ALLOWED);
  }

  private Async<Done> send(FullHttpResponse response, boolean keepAlive) {
    var sent = new Async<Done>();
    sending = true;
    response.headers().set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
    channel
        .writeAndFlush(response)
        .addListener(
            written -> {
              sending = false;
              sent.complete(Done.DONE);
              if (!keepAlive && overrun && !halfClosed && written.isSuccess()) {
                closeOnceDrained();
              } else if (!keepAlive || !written.isSuccess() || (halfClosed && waiting.isEmpty())) {
                channel.close();
              } else if (waiting.isEmpty()) {
                busy = false;
              } else {
                // Not from here, or a long line of refused requests would recurse.
                loop.soon(this::resume);
              }
            });
    return sent;
  }

  /** A close with requests unread is a reset, which destroys the answers still on their way. */
  private void closeOnceDrained() {
    ((DuplexChannel) channel).shutdownOutput();
    channel.config().setAutoRead(true);
    loop.after(LINGER_NANOS, channel::close);
  }

  private void resume() {
    busy = false;
    next();
  }
}
