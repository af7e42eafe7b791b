package io.tenure.host.lab;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.gateway.Gateway;
import io.tenure.core.port.Address;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.net.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a lab's host slow on demand. Until then, what it wraps works as usual. */
public final class Sickness {
  private static final Logger LOG = LoggerFactory.getLogger(Sickness.class);

  private final Map<Loop, Ailments> byLoop = new LinkedHashMap<>();

  private record Ailments(DelayLine sends, DelayLine syncs, Brake brake) {
    void set(Slowness slowness) {
      sends.delay(MILLISECONDS.toNanos(slowness.lateMs()));
      syncs.delay(MILLISECONDS.toNanos(slowness.diskMs()));
      brake.set(slowness);
    }
  }

  /** A loop may be listed twice. */
  public Sickness(List<Loop> loops, Router router) {
    for (Loop loop : loops) {
      byLoop.put(
          loop, new Ailments(new DelayLine(loop, 0), new DelayLine(loop, 0), new Brake(loop)));
    }
    router.post(
        "/v1/lab/slow",
        Role.OPERATOR,
        Slowness.class,
        (_, slowness) -> {
          set(slowness);
          return Async.DONE;
        });
  }

  private void set(Slowness slowness) {
    LOG.info("The lab has set {}", slowness);
    byLoop.forEach((loop, ailments) -> loop.execute(() -> ailments.set(slowness)));
  }

  private Ailments of(Loop loop) {
    return Objects.requireNonNull(byLoop.get(loop));
  }

  public Disk afflict(Loop loop, Disk disk) {
    return new SlowDisk(disk, of(loop).syncs());
  }

  public Network afflict(Loop loop, Network network) {
    DelayLine sends = of(loop).sends();
    return new Network() {
      @Override
      public void send(Address to, Packet packet) {
        sends.add(() -> network.send(to, packet));
      }

      @Override
      public void sendFlat(Address to, Packet stamps, byte[] bytes, int offset, int length) {
        if (sends.passesAtOnce()) {
          network.sendFlat(to, stamps, bytes, offset, length);
        } else {
          Network.super.sendFlat(to, stamps, bytes, offset, length);
        }
      }

      @Override
      public boolean isStalled(Address to) {
        return network.isStalled(to);
      }

      @Override
      public boolean mayBeAt(Peer peer, Address alias) {
        return network.mayBeAt(peer, alias);
      }

      @Override
      public void listen(Receiver receiver) {
        network.listen(receiver);
      }
    };
  }

  public Gateway afflict(Loop loop, Gateway gateway) {
    DelayLine sends = of(loop).sends();
    return (caller, request, reply) ->
        gateway.handle(
            caller,
            request,
            sends.passesAtOnce() ? reply : answer -> sends.add(() -> reply.respond(answer)));
  }
}
