package io.tenure.sim.group;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.client.port.ClientPorts;
import io.tenure.client.port.Connection;
import io.tenure.core.Node;
import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The client's ports, made from a simulated process's. */
final class SimClientPorts implements ClientPorts, Network.Receiver {
  private final SimGroup group;
  private final Machine<?> machine;
  private final Ports ports;
  private final BooleanSupplier likeHttp;
  private final List<ClientSocket> sockets = new ArrayList<>();

  SimClientPorts(SimGroup group, Machine<?> machine, Ports ports, BooleanSupplier likeHttp) {
    this.likeHttp = likeHttp;
    this.group = group;
    this.machine = machine;
    this.ports = ports;
    ports.network().listen(this);
  }

  @Override
  public long nowNanos() {
    return ports.scheduler().nowNanos();
  }

  @Override
  public RandomGenerator random() {
    return ports.random();
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    ports.scheduler().after(delayNanos, task);
  }

  @Override
  public Connection connect(String address, Connection.Listener listener) {
    Machine<Node> host = group.answering(new Address(address));
    var socket = new ClientSocket(group.world(), machine, host, likeHttp, listener);
    sockets.removeIf(earlier -> !earlier.open());
    sockets.add(socket);
    group.dialled(socket);
    return socket;
  }

  @Override
  public void disconnected(Address address) {
    sockets.forEach(socket -> socket.resetIfGone(address));
  }

  @Override
  public @Nullable Parser<? extends Message> parser(int typeId) {
    return null;
  }

  @Override
  public void receive(Peer from, Packet packet) {
    throw new IllegalStateException("a client takes no packets");
  }
}
