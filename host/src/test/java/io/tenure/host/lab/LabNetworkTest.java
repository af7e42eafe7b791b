package io.tenure.host.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LabNetworkTest {
  private static final Peer SELF = peer("use", "h1");
  private static final Peer NEAR = peer("use", "h2");
  private static final Peer FAR = peer("deu", "h1");
  private static final Packet PACKET = new Packet(0, 0, 0, 0, Empty.getDefaultInstance());

  /** What lies on both sides of the lab's network, and its clock. */
  private static final class Bench implements Network, Network.Receiver, Scheduler {
    final List<String> events = new ArrayList<>();
    final TreeMap<Long, Runnable> timers = new TreeMap<>();
    final LabNetwork lab;
    Receiver socket;
    long now;

    Bench(Map<String, Duration> delays, Cut... cuts) {
      var conditions = new LabConditions(delays, List.of(cuts), false, null);
      lab =
          new LabNetwork(
              this, this, SELF, conditions, new LabNetwork.Partitions(conditions, new Router()));
      lab.listen(this);
    }

    void runTimers() {
      while (!timers.isEmpty()) {
        now = timers.firstKey();
        timers.remove(now).run();
      }
    }

    @Override
    public void send(Address to, Packet packet) {
      events.add("sent to " + to);
    }

    @Override
    public void listen(Receiver receiver) {
      socket = receiver;
    }

    @Override
    public Parser<? extends Message> parser(int typeId) {
      return Empty.parser();
    }

    @Override
    public void receive(Peer from, Packet packet) {
      events.add("heard " + from + " at " + now);
    }

    @Override
    public void disconnected(Address address) {
      events.add("lost " + address + " at " + now);
    }

    @Override
    public long nowNanos() {
      return now;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public Timer after(long delayNanos, Runnable task) {
      timers.put(now + delayNanos, task);
      return () -> timers.values().remove(task);
    }

    @Override
    public void soon(Runnable task) {
      after(0, task);
    }
  }

  @Test
  void newsFromAnotherClusterArrivesLateAndInOrder() {
    var bench = new Bench(Map.of("deu", Duration.ofNanos(50)));
    bench.socket.receive(FAR, PACKET);
    bench.now = 10;
    bench.socket.disconnected(FAR.address());
    bench.socket.receive(NEAR, PACKET);
    bench.runTimers();
    assertThat(bench.events)
        .containsExactly("heard use/h2 at 10", "heard deu/h1 at 50", "lost deu-h1 at 60");
  }

  @Test
  void aOneWayCutHidesPacketsAndResetsInThatDirectionOnly() {
    var bench =
        new Bench(
            Map.of(),
            new Cut(List.of("deu"), List.of("use")),
            new Cut(List.of("use/h1"), List.of("use/h2")));
    for (Peer peer : List.of(FAR, NEAR)) {
      bench.socket.receive(peer, PACKET);
      bench.socket.disconnected(peer.address());
      bench.lab.send(peer.address(), PACKET);
    }
    assertThat(bench.events)
        .containsExactly("sent to deu-h1", "heard use/h2 at 0", "lost use-h2 at 0");
  }

  private static Peer peer(String cluster, String name) {
    return new Peer(cluster, name, 1, new Address(cluster + "-" + name));
  }
}
