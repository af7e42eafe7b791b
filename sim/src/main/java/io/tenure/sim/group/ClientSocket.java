package io.tenure.sim.group;

import io.tenure.client.port.Connection;
import io.tenure.core.Node;
import io.tenure.core.gateway.Caller;
import io.tenure.core.gateway.HttpLease;
import io.tenure.core.gateway.SessionGateway;
import io.tenure.core.port.Address;
import io.tenure.core.port.Side;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Routes;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to a host. Like TCP it outlasts a cut, so requests may arrive long after
 * their sender gave up on them.
 */
final class ClientSocket implements Connection, Caller {
  private static final Duration RETRANSMISSION = Duration.ofMillis(400);

  private final World world;
  private final Machine<?> client;
  private final Machine<Node> host;
  private final Listener listener;
  private final BooleanSupplier likeHttp;
  private final Pipe up;
  private final Pipe down;

  /** The process that accepted the connection. */
  private @Nullable Node accepted;

  private boolean broken;
  private boolean closed;

  ClientSocket(
      World world,
      Machine<?> client,
      Machine<Node> host,
      BooleanSupplier likeHttp,
      Listener listener) {
    this.likeHttp = likeHttp;
    this.world = world;
    this.client = client;
    this.host = host;
    this.listener = listener;
    up = new Pipe(client, host);
    down = new Pipe(host, client);
    up.carry(this::accept);
  }

  @Override
  public boolean send(Request request) {
    up.carry(
        () -> {
          if (accept()) {
            submit(
                request,
                host.get().callLoops().followsAll(request) ? host.get().loops().size() - 1 : 0);
          }
        });
    return true;
  }

  /** It first passes through so many further loops. */
  private void submit(Request request, int passes) {
    if (passes > 0) {
      host.submit(Side.SHARDS, passes, () -> submit(request, passes - 1));
    } else {
      int loop = host.get().callLoops().of(request);
      host.submit(SessionGateway.sideOf(request), loop, () -> serve(request, loop));
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  @Override
  public String principal() {
    return "";
  }

  @Override
  public boolean tellWanted(Tenancy tenancy) {
    if (likeHttp.getAsBoolean()) {
      return false;
    }
    answer(Requests.notice(tenancy));
    return !closed;
  }

  @Override
  public boolean connected() {
    return open() && client.running();
  }

  @Override
  public void tellRoutes(Routes routes) {
    answer(Response.newBuilder().setRoutes(routes).build());
  }

  Machine<Node> host() {
    return host;
  }

  boolean open() {
    return !closed && !broken;
  }

  void resetIfGone(Address address) {
    if (accepted != null && host.address().equals(address)) {
      accept();
    }
  }

  /** Breaks the connection if its host's process is gone, and says whether it still stands. */
  @SuppressWarnings("ReferenceEquality") // A restarted host is another object.
  private boolean accept() {
    if (!broken && (!host.running() || (accepted != null && accepted != host.get()))) {
      broken = true;
      boolean reached = accepted != null;
      toClient(() -> listener.closed(reached ? "connection reset" : "connection refused", reached));
    } else if (!broken) {
      accepted = host.get();
    }
    return !broken;
  }

  private void serve(Request request, int loop) {
    world.trace().message(client, request);
    (loop == 0
            ? host.get().gateway(SessionGateway.sideOf(request))
            : host.get().loops().get(loop).objects().gateway())
        .handle(this, request)
        .whenDone(
            this::answer,
            refusal -> {
              throw new IllegalStateException("the gateway must answer, never refuse", refusal);
            });
  }

  private void answer(Response response) {
    toClient(
        () -> {
          world.trace().message(host, response);
          listener.received(likeHttp.getAsBoolean() ? asOverHttp(response) : response);
        });
  }

  /** Leaves the client each grant's flag to go by, as the least that HTTP asks of it. */
  private static Response asOverHttp(Response response) {
    if (!response.hasLease()) {
      return response;
    }
    Lease lease = response.getLease();
    return response.toBuilder()
        .setLease(lease.toBuilder().setTtlMs(HttpLease.ttlMs(lease)).clearStandingClasses())
        .build();
  }

  private void toClient(Runnable event) {
    down.carry(
        () ->
            client.submit(
                () -> {
                  if (!closed) {
                    event.run();
                  }
                }));
  }

  /** One direction. Whichever transmission gets through delivers the oldest frame. */
  private final class Pipe {
    private final Machine<?> from;
    private final Machine<?> to;
    private final ArrayDeque<Runnable> frames = new ArrayDeque<>();

    Pipe(Machine<?> from, Machine<?> to) {
      this.from = from;
      this.to = to;
    }

    void carry(Runnable frame) {
      frames.add(frame);
      transmit();
    }

    private void transmit() {
      world.network().stream(from, to, () -> frames.remove().run(), this::retransmit);
    }

    private void retransmit() {
      if (client.running()) {
        world.after(RETRANSMISSION, this::transmit);
      }
    }
  }
}
