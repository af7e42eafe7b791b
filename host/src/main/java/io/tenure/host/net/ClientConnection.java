package io.tenure.host.net;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.Reply;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import io.tenure.protocol.wire.Tenancy;
import java.util.IdentityHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One game server's connection, in the format of client.proto. It is read and written on the {@link
 * ClientListener}'s loop; {@link Caller}'s and {@link Reply}'s methods are called on the core's.
 */
final class ClientConnection extends Framed {
  static final String FORMAT = "TNC1";
  private static final int MAX_OPEN_REQUESTS = 65_536;
  private static final int SMALL_ANSWER_BYTES = 1 << 10;
  private static final int IDLE_SECONDS = 3600;

  /**
   * Of all connections' requests, on their way to a core that is busy. Renewals always pass, and so
   * do the pings that go before them.
   */
  private static final int MAX_UNTAKEN_BYTES = 16 << 20;

  /**
   * Unknown fields could nest just as deep as a parser allows, and no other host could then read a
   * message that had the request inside it.
   */
  private static final Parser<Request> KNOWN_FIELDS =
      DiscardUnknownFieldsParser.wrap(Request.parser());

  private static final int MAX_BYTES_BESIDE_STATE = 4 << 10;

  /** A client that leaves this much unread is not read from until it catches up. */
  private static final WriteBufferWaterMark UNREAD = new WriteBufferWaterMark(4 << 20, 16 << 20);

  private final Entrances entrances;
  private final IdentityHashMap<Entrance, Door> doors = new IdentityHashMap<>(2);
  private final Outbox outbox;
  private final RequestLimiter limiter;
  private final Channel channel;
  private final String principal;
  private int openRequests;

  ClientConnection(
      Entrances entrances,
      RequestLimiter limiter,
      Outbox outbox,
      Channel channel,
      String principal) {
    this.entrances = entrances;
    this.outbox = outbox;
    this.channel = channel;
    this.principal = principal;
    this.limiter = limiter;
  }

  static Response failure(long id, Refusal refusal) {
    return Response.newBuilder().setId(id).setFailure(refusal.failure()).build();
  }

  void start() {
    channel.config().setWriteBufferWaterMark(UNREAD);
    channel
        .pipeline()
        .addLast(new ReadTimeoutHandler(IDLE_SECONDS), Unread.timeout(outbox::isFull), limiter);
    install(channel.pipeline(), Limits.FRAME_BYTES);
    outbox.attach(channel);
  }

  @Override
  void read(ByteBuf frame) throws InvalidProtocolBufferException {
    limiter.completed();
    Request request = outbox.scratch().parse(KNOWN_FIELDS, frame);
    if (request.getCallCase() == Request.CallCase.CALL_NOT_SET) {
      // Only its unknown fields tell a later release's call from a ping.
      request = outbox.scratch().parse(Request.parser(), frame);
    }
    serve(request, frame.readableBytes());
  }

  private void serve(Request request, int bytes) {
    Entrance entrance = entrances.of(request);
    Refusal refusal = objection(entrance, request, bytes);
    if (refusal != null) {
      outbox.add(failure(request.getId(), refusal));
      return;
    }
    openRequests++;
    var call = new Call(doors.computeIfAbsent(entrance, Door::new), request);
    if (entrances.choice().followsAll(request)) {
      entrances.afterEveryLoop(() -> entrance.requests().pass(bytes, call));
    } else {
      entrance.requests().pass(bytes, call);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Refusal parting =
        switch (cause) {
          case Refusal refusal -> refusal;
          case TooLongFrameException _ ->
              new Refusal(
                  ErrorCode.TOO_LARGE, "a frame may have at most " + Limits.FRAME_BYTES + " bytes");
          case InvalidProtocolBufferException _ ->
              new Refusal(ErrorCode.INVALID, "a frame is not a Request: " + cause.getMessage());
          case ReadTimeoutException _ ->
              new Refusal(ErrorCode.UNAVAILABLE, "the connection was idle for an hour");
          default -> null;
        };
    if (parting != null) {
      outbox.add(failure(0, parting));
      outbox.flush();
    }
    super.exceptionCaught(context, parting == null ? cause : parting);
  }

  private @Nullable Refusal objection(Entrance entrance, Request request, int bytes) {
    if (openRequests >= MAX_OPEN_REQUESTS || outbox.isFull()) {
      return new Refusal(
          ErrorCode.OVERLOADED, "too many requests or unread answers on one connection", 200);
    }
    boolean ping = request.getCallCase() == Request.CallCase.CALL_NOT_SET;
    if (!ping && !request.hasRenew() && entrance.requests().untakenBytes() > MAX_UNTAKEN_BYTES) {
      return new Refusal(ErrorCode.OVERLOADED, "this host is far behind with its requests", 200);
    }
    if (bytes - Requests.stateBytes(request) > MAX_BYTES_BESIDE_STATE) {
      return new Refusal(
          ErrorCode.TOO_LARGE,
          "beside its state a request has at most 4 KiB, and an id or a label 256 bytes");
    }
    // A later release's call must not be taken for a ping, and so be answered as done.
    if (ping && !request.getUnknownFields().isEmpty()) {
      return new Refusal(
          ErrorCode.INVALID,
          Requests.UNKNOWN_CALL + " in field " + request.getUnknownFields().asMap().keySet());
    }
    return null;
  }

  /** This connection, as one of the core's threads tells it things. */
  private final class Door implements Caller {
    private final Entrance entrance;

    Door(Entrance entrance) {
      this.entrance = entrance;
    }

    @Override
    public String principal() {
      return principal;
    }

    @Override
    public boolean tellWanted(Tenancy tenancy) {
      if (!channel.isActive() || outbox.isFull()) {
        return false;
      }
      entrance.answers().pass(0, () -> outbox.add(Requests.notice(tenancy)));
      return true;
    }

    @Override
    public boolean connected() {
      return channel.isActive();
    }

    @Override
    public void tellRoutes(Routes routes) {
      if (!outbox.isFull()) {
        entrance
            .answers()
            .pass(
                routes.getSerializedSize(),
                () -> outbox.add(Response.newBuilder().setRoutes(routes).build()));
      }
    }
  }

  /** Runs twice: on the core's loop to begin, and on the connection's to send its answer. */
  private final class Call implements Runnable, Reply {
    private final Entrance entrance;
    private final Door door;
    private final boolean onlyReads;
    private @Nullable Request request;
    private @Nullable Response response;
    private Response.AnswerCase usual = Response.AnswerCase.ANSWER_NOT_SET;
    private long id;
    private @Nullable Grant grant;
    private long version;
    private boolean relaxed;
    private int accountedBytes;
    private @Nullable Permit permit;

    Call(Door door, Request request) {
      this.door = door;
      entrance = door.entrance;
      this.request = request;
      onlyReads = Requests.onlyReads(request);
    }

    @Override
    public void run() {
      Request asked = request;
      if (asked != null) {
        request = null;
        entrance.gateway().handle(door, asked, this);
        return;
      }
      if (accountedBytes > 0) {
        outbox.account(-accountedBytes);
      }
      openRequests--;
      var answers = new FlatAnswers(outbox);
      switch (usual) {
        case GRANT -> answers.granted(id, Objects.requireNonNull(grant));
        case WRITTEN -> answers.written(id, version, relaxed);
        case DONE -> answers.done(id);
        default -> answers.respond(Objects.requireNonNull(response));
      }
      if (permit != null) {
        entrance.requests().pass(0, permit::close);
      }
    }

    @Override
    public void respond(Response answer) {
      response = answer;
      passBack(answer.getId(), Response.AnswerCase.ANSWER_NOT_SET, answer.getSerializedSize());
    }

    @Override
    public void granted(long id, Grant grant) {
      this.grant = grant;
      passBack(id, Response.AnswerCase.GRANT, grant.getSerializedSize());
    }

    @Override
    public void written(long id, long version, boolean relaxed) {
      this.version = version;
      this.relaxed = relaxed;
      passBack(id, Response.AnswerCase.WRITTEN, 0);
    }

    @Override
    public void done(long id) {
      passBack(id, Response.AnswerCase.DONE, 0);
    }

    private void passBack(long id, Response.AnswerCase usual, int bytes) {
      if (bytes > SMALL_ANSWER_BYTES) {
        try {
          takeRoom(bytes);
        } catch (Refusal full) {
          grant = null;
          respond(failure(id, Unread.dropped(onlyReads, full.reason())));
          return;
        }
      }
      this.id = id;
      this.usual = usual;
      entrance.answers().pass(accountedBytes, this);
    }

    private void takeRoom(int bytes) {
      if (!outbox.hasRoomFor(bytes)) {
        throw new Refusal(ErrorCode.OVERLOADED, "earlier ones are still unread");
      }
      if (Memory.isLarge(bytes)) {
        Permit sending = entrance.memory().permit(Memory.Use.SENDING);
        sending.take(bytes);
        permit = sending;
      }
      accountedBytes = bytes;
      outbox.account(bytes);
    }
  }
}
