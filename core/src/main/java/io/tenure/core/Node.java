package io.tenure.core;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.Roster;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.gateway.SessionGateway;
import io.tenure.core.layout.Aftermath;
import io.tenure.core.layout.Layout;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Side;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.session.ClusterSessions;
import io.tenure.core.shard.service.ShardControl;
import io.tenure.core.shard.terms.GiveUps;
import io.tenure.core.shard.terms.Reopener;
import io.tenure.core.store.LogStore;
import io.tenure.core.view.ViewPublisher;
import io.tenure.core.work.WorkScheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One host's core: every protocol, wired together. A real host and the simulator both run this.
 *
 * <p>Its parts belong to control's thread, but for the {@link #loop} and those listed after that.
 */
public final class Node {
  private final Ports ports;

  private final Messenger messenger;

  private final ClusterController controller;
  private final GroupMember group;
  private final ClusterSessions sessions;
  private final ShardControl shards;
  private final GiveUps giveUps;
  private final Layout layout;
  private final Aftermath aftermath;
  private final ConfigView configView;
  private final SessionGateway sessionGateway;
  private final ShardLoop loop;

  /**
   * Builds the parts from the bottom up, each from those before it.
   *
   * @param seeds hosts to start from, of this cluster or any other
   */
  public Node(Ports ports, Settings settings, Map<String, String> tags, List<Address> seeds) {
    this.ports = ports;

    messenger = new Messenger(ports);

    controller = new ClusterController(ports, settings, messenger, tags, seeds);
    Roster roster = controller.roster();
    group = new GroupMember(ports, settings, messenger, controller, roster, seeds);
    sessions = new ClusterSessions(ports, settings, messenger, controller, group);
    var publisher = new ViewPublisher(ports.scheduler(), controller, roster);
    publisher.follow(group, sessions);
    shards = new ShardControl(ports, messenger, controller, roster, publisher);
    shards.receipts().onHeard(group::noteShardCommit);
    new Reopener(ports.scheduler(), controller, group, shards.map()).listen();
    giveUps = new GiveUps(ports.self().cluster(), controller, group, shards.map());
    layout = new Layout(ports, messenger, controller, roster, group, shards, publisher);
    aftermath = new Aftermath(ports, controller, group, shards.map(), sessions);
    var control = new LocalControl(controller, group, shards.map(), sessions);
    configView = new ConfigView(publisher.views(), control);
    sessionGateway = new SessionGateway(configView);
    Ports ofLoop = Objects.requireNonNull(ports.shardLoop()).get();
    loop = new ShardLoop(ofLoop, settings, this, publisher.views(), control);
  }

  /**
   * Comes after construction, since every state machine must be registered before the log is
   * applied.
   */
  public Node start() {
    controller.start();
    group.start();
    loop.start();
    return this;
  }

  public Ports ports() {
    return ports;
  }

  public Messenger messenger() {
    return messenger;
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

  public ShardControl shards() {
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

  public ConfigView configView() {
    return configView;
  }

  /** That thread's. Control's takes only the calls about sessions. */
  public Gateway gateway(Side side) {
    return side == Side.CONTROL ? sessionGateway : gateway();
  }

  public ShardLoop loop() {
    return loop;
  }

  public WorkScheduler work() {
    return loop.work();
  }

  public LogStore store() {
    return loop.store();
  }

  public ObjectService objects() {
    return loop.objects();
  }

  /** Takes any call. */
  public Gateway gateway() {
    return objects().gateway();
  }
}
