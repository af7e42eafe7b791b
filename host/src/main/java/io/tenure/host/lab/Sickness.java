package io.tenure.host.lab;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.gateway.Gateway;
import io.tenure.core.port.Address;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.rpc.Async;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.net.Loop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a lab's host slow on demand. Until then, what it wraps works as usual. */
public final class Sickness {
  private static final Logger LOG = LoggerFactory.getLogger(Sickness.class);

  private final DelayLine sends;
  private final DelayLine syncs;
  private final Map<Loop, Brake> brakes = new LinkedHashMap<>();

  /** The two loops may be the same. */
  public Sickness(Loop core, Loop clients, Router router) {
    sends = new DelayLine(core, 0);
    syncs = new DelayLine(core, 0);
    List.of(core, clients).forEach(loop -> brakes.put(loop, new Brake(loop)));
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
    sends.delay(MILLISECONDS.toNanos(slowness.lateMs()));
    syncs.delay(MILLISECONDS.toNanos(slowness.diskMs()));
    brakes.forEach((loop, brake) -> loop.execute(() -> brake.set(slowness)));
  }

  public Disk afflict(Disk disk) {
    return new SlowDisk(disk, syncs);
  }

  public Network afflict(Network network) {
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
      public void listen(Receiver receiver) {
        network.listen(receiver);
      }
    };
  }

  public Gateway afflict(Gateway gateway) {
    return (caller, request, reply) ->
        gateway.handle(
            caller,
            request,
            sends.passesAtOnce() ? reply : answer -> sends.add(() -> reply.respond(answer)));
  }
}
