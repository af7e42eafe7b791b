package io.tenure.core;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.Roster;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.layout.Aftermath;
import io.tenure.core.layout.Layout;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.session.ClusterSessions;
import io.tenure.core.shard.service.ShardService;
import io.tenure.core.shard.terms.GiveUps;
import io.tenure.core.shard.terms.Reopener;
import io.tenure.core.store.LogStore;
import io.tenure.core.view.ViewPublisher;
import io.tenure.core.work.WorkScheduler;
import java.util.List;
import java.util.Map;

/** One host's core: every protocol, wired together. A real host and the simulator both run this. */
public final class Node {
  private final Ports ports;

  private final Messenger messenger;
  private final WorkScheduler work;
  private final ClusterController controller;
  private final GroupMember group;
  private final ClusterSessions sessions;
  private final LogStore store;
  private final ShardService shards;
  private final GiveUps giveUps;
  private final Layout layout;
  private final Aftermath aftermath;
  private final ObjectService objects;

  /**
   * Builds the parts from the bottom up, each from those before it.
   *
   * @param seeds hosts to start from, of this cluster or any other
   */
  public Node(Ports ports, Settings settings, Map<String, String> tags, List<Address> seeds) {
    this.ports = ports;

    messenger = new Messenger(ports);
    work = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
    controller = new ClusterController(ports, settings, messenger, tags, seeds);
    Roster roster = controller.roster();
    group = new GroupMember(ports, settings, messenger, controller, roster, seeds);
    sessions = new ClusterSessions(ports, settings, messenger, controller, group);
    var publisher = new ViewPublisher(ports.scheduler(), controller, roster);
    publisher.follow(group, sessions);
    store = new LogStore(ports, work, controller::noteLostReplicas);
    controller.onUpgrade(() -> store.noteFloor(controller.leastRelease()));
    shards = new ShardService(ports, messenger, work, controller, roster, publisher, store);
    shards.receipts().onHeard(group::noteShardCommit);
    new Reopener(ports.scheduler(), controller, group, shards.map()).listen();
    giveUps = new GiveUps(ports.self().cluster(), controller, group, shards.map());
    layout =
        new Layout(
            ports,
            messenger,
            work.memory(),
            store,
            controller,
            roster,
            group,
            shards,
            shards.map(),
            shards.health());
    shards.setPolicy(layout.hostPolicy());
    aftermath = new Aftermath(ports, controller, group, shards.map(), sessions);
    objects =
        new ObjectService(
            ports,
            settings,
            messenger,
            work,
            publisher.views(),
            new LocalControl(controller, group, shards.map(), sessions),
            controller,
            roster,
            group,
            shards,
            layout);
  }

  /**
   * Comes after construction, since every state machine must be registered before the log is
   * applied.
   */
  public Node start() {
    controller.start();
    group.start();
    shards.start();
    objects.start();
    return this;
  }

  public Ports ports() {
    return ports;
  }

  public Messenger messenger() {
    return messenger;
  }

  public WorkScheduler work() {
    return work;
  }

  public ClusterController controller() {
    return controller;
  }

  public Roster roster() {
    return controller.roster();
  }

  public GroupMember group() {
    return group;
  }

  public ClusterSessions sessions() {
    return sessions;
  }

  public LogStore store() {
    return store;
  }

  public ShardService shards() {
    return shards;
  }

  public GiveUps giveUps() {
    return giveUps;
  }

  public Layout layout() {
    return layout;
  }

  public Aftermath aftermath() {
    return aftermath;
  }

  public ObjectService objects() {
    return objects;
  }

  public Gateway gateway() {
    return objects.gateway();
  }
}
