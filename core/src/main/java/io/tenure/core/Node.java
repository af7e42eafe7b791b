package io.tenure.core;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.Roster;
import io.tenure.core.gateway.CallLoops;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.gateway.SessionGateway;
import io.tenure.core.layout.Aftermath;
import io.tenure.core.layout.Layout;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.session.ClusterSessions;
import io.tenure.core.shard.Loops;
import io.tenure.core.shard.service.ShardControl;
import io.tenure.core.shard.terms.GiveUps;
import io.tenure.core.shard.terms.Reopener;
import io.tenure.core.store.LogStore;
import io.tenure.core.store.Logs;
import io.tenure.core.view.ViewPublisher;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One host's core: every protocol, wired together. A real host and the simulator both run this.
 *
 * <p>Its parts belong to control's thread, but for the {@link #loops} and those listed after that.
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
  private final Logs logs;
  private final List<ShardLoop> loops = new ArrayList<>();
  private final Async<Done> metOlderHost = new Async<>();

  /** With one shard loop, unless the folder has more. */
  public Node(Ports ports, Settings settings, Map<String, String> tags, List<Address> seeds) {
    this(ports, settings, tags, seeds, 1);
  }

  /**
   * Builds the parts from the bottom up, each from those before it.
   *
   * @param seeds hosts to start from, of this cluster or any other
   * @param loopsIfNew how many shard loops an empty folder gets. Any other keeps its count
   */
  public Node(
      Ports ports,
      Settings settings,
      Map<String, String> givenTags,
      List<Address> seeds,
      int loopsIfNew) {
    this.ports = ports;
    logs = Logs.in(ports.disk(), loopsIfNew);
    var tags = new TreeMap<>(givenTags);
    tags.compute(Loops.TAG, (_, _) -> logs.count() == 1 ? null : Integer.toString(logs.count()));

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
    var toSelf = new Hop(ports.scheduler(), ports.scheduler());
    var control = new RemoteControl(publisher.views(), toSelf, this, sessions);
    configView = new ConfigView(publisher.views(), control);
    sessionGateway = new SessionGateway(configView);
    logs.tidy(ports.disk());
    while (loops.size() < logs.count()) {
      Ports ofLoop = Objects.requireNonNull(ports.shardLoop()).get();
      loops.add(new ShardLoop(ofLoop, settings, this, publisher.views(), logs));
    }
    controller.onUpgrade(this::followReleases);
    roster.onChange(this::followReleases);
  }

  private void followReleases() {
    if (controller.leastRelease().atLeast(Release.V0_5)) {
      Logs.allowRedeal(ports.disk());
    } else if (loops.size() > 1
        && !metOlderHost.isDone()
        && roster().admitted()
        && roster().hosts().stream()
            .anyMatch(host -> !roster().release(host.peer().name()).atLeast(Release.V0_5))) {
      metOlderHost.complete(Done.DONE);
    }
  }

  /**
   * Completes if this host has several loops, and its cluster has a host of 0.4.1. It then serves
   * no shard until it is started with one.
   */
  public Async<Done> metOlderHost() {
    return metOlderHost;
  }

  /**
   * Comes after construction, since every state machine must be registered before the log is
   * applied.
   */
  public Node start() {
    controller.start();
    group.start();
    loops.forEach(ShardLoop::start);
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

  public CallLoops callLoops() {
    return new CallLoops(configView, logs.count());
  }

  /** Has every shard loop answer a question. */
  public <T> Async<List<T>> readLoops(Function<ShardLoop, T> question) {
    return Async.all(loops.stream().map(loop -> loop.read(() -> question.apply(loop))).toList());
  }

  public List<ShardLoop> loops() {
    return loops;
  }

  /** The first, which also does the work that belongs to no shard. The parts below are its own. */
  public ShardLoop loop() {
    return loops.getFirst();
  }

  public WorkScheduler work() {
    return loop().work();
  }

  public LogStore store() {
    return loop().store();
  }

  public ObjectService objects() {
    return loop().objects();
  }

  /** Takes any call. */
  public Gateway gateway() {
    return objects().gateway();
  }
}
