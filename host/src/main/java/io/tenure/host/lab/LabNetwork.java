package io.tenure.host.lab;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.core.port.Address;
import io.tenure.core.port.Lane;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays and drops packets on top of a real network. Packets are delayed where they arrive, so they
 * still arrive after their sender dies. A cut is as silent as a real partition: across it, not even
 * a refused connection is reported.
 */
public final class LabNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(LabNetwork.class);

  /** The body of {@code POST /v1/lab/cuts}, which replaces the cuts in force. */
  public record Cuts(List<Cut> cuts) {}

  /** What a host's threads share: the cuts in force, and whom they have heard at each address. */
  public static final class Partitions {
    private final Map<Address, Peer> heardFrom = new ConcurrentHashMap<>();
    private volatile List<Cut> cuts;

    public Partitions(LabConditions conditions, Router router) {
      cuts = conditions.cuts();
      router.post(
          "/v1/lab/cuts",
          Role.OPERATOR,
          Cuts.class,
          (_, body) -> {
            cuts = body.cuts();
            LOG.info("The lab's cuts are now {}", cuts);
            return Async.DONE;
          });
    }
  }

  private final Network real;
  private final Peer self;
  private final Map<String, DelayLine> lines = new HashMap<>();
  private final Partitions shared;

  public LabNetwork(
      Network real, Scheduler scheduler, Peer self, LabConditions conditions, Partitions shared) {
    this.real = real;
    this.self = self;
    this.shared = shared;
    conditions
        .delays()
        .forEach((cluster, delay) -> lines.put(cluster, new DelayLine(scheduler, delay.toNanos())));
  }

  /** The sender drops too, since a paused receiver has not heard of the cut. */
  @Override
  public void send(Address to, Packet packet) {
    Peer receiver = shared.cuts.isEmpty() ? null : shared.heardFrom.get(to);
    if (receiver == null || passes(self, receiver)) {
      real.send(to, packet);
    }
  }

  @Override
  public void sendFlat(Address to, Packet stamps, byte[] bytes, int offset, int length) {
    if (shared.cuts.isEmpty()) {
      real.sendFlat(to, stamps, bytes, offset, length);
    } else {
      Network.super.sendFlat(to, stamps, bytes, offset, length);
    }
  }

  @Override
  public boolean isStalled(Address to) {
    return real.isStalled(to);
  }

  @Override
  public boolean mayBeAt(Peer peer, Address alias) {
    return real.mayBeAt(peer, alias);
  }

  @Override
  public void listen(Receiver core) {
    real.listen(
        new Receiver() {
          @Override
          public @Nullable Parser<? extends Message> parser(int typeId) {
            return core.parser(typeId);
          }

          @Override
          public void receive(Peer from, Packet packet) {
            shared.heardFrom.put(from.address(), from);
            carry(from, () -> core.receive(from, packet));
          }

          @Override
          public void receiveFlat(Peer from, Packet stamps, byte[] bytes, int offset, int length) {
            if (shared.cuts.isEmpty() && !lines.containsKey(from.cluster())) {
              shared.heardFrom.put(from.address(), from);
              core.receiveFlat(from, stamps, bytes, offset, length);
            } else {
              Receiver.super.receiveFlat(from, stamps, bytes, offset, length);
            }
          }

          @Override
          public void interrupted(Address address, Lane lane) {
            core.interrupted(address, lane);
          }

          @Override
          public void disconnected(Address address) {
            Peer from = shared.heardFrom.get(address);
            if (from != null) {
              carry(from, () -> core.disconnected(address));
            } else {
              core.disconnected(address);
            }
          }
        });
  }

  private void carry(Peer from, Runnable arrival) {
    if (passes(from, self)) {
      DelayLine line = lines.get(from.cluster());
      if (line == null) {
        arrival.run();
      } else {
        line.add(arrival);
      }
    }
  }

  private boolean passes(Peer sender, Peer receiver) {
    return shared.cuts.isEmpty()
        || shared.cuts.stream().noneMatch(cut -> cut.blocks(sender, receiver));
  }
}
