package io.tenure.core.config;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.Message;
import io.tenure.core.Settings;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.gossip.ClusterCalls;
import io.tenure.core.gossip.Contacts;
import io.tenure.core.gossip.Envoy;
import io.tenure.core.gossip.Gossip;
import io.tenure.core.gossip.Headway;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.gossip.Reach;
import io.tenure.core.gossip.SeedPoll;
import io.tenure.core.gossip.Seeds;
import io.tenure.core.path.Bypasses;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One host's part in the group: gossip, the vote and the leases, put together. Other threads read
 * its {@link GroupView}, which explains the questions that both answer.
 */
public final class GroupMember {
  private final Parts parts;
  private final Knowledge knowledge;
  private final GroupRelease release;
  private final Contacts contacts;
  private final Envoy envoy;
  private final Headway headway;
  private final Seeds seeds;
  private final VersionAcceptor acceptor;
  private final Relearning relearning;
  private final OtherEras otherEras;
  private final TermWitnesses witnesses;
  private final Rollbacks rollbacks;
  private final ColdStart coldStart;
  private final OperatorsWord word;
  private final Standing standing;
  private final Protections protections;
  private final LeaseGrantor grantor;
  private final HostLease lease;
  private final PartingLeases partings;
  private final LapsedStanding lapsed;
  private final Settlement settlement;
  private final Denials denials;
  private final GroupSurveyor surveyor;
  private final Operator operator;
  private GroupView.Held held;
  private Reach reach;
  private long reachFrom;

  /** The seeds are addresses of hosts in any cluster. */
  public GroupMember(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Controller controller,
      Roster roster,
      List<Address> seedAddresses) {
    knowledge = new Knowledge(ports, messenger);
    release = new GroupRelease(knowledge, ports.release());
    messenger.route(Bypasses.ofControl(ports, messenger, controller));
    headway = new Headway(ports.scheduler(), knowledge);
    contacts = new Contacts(ports.scheduler(), messenger, knowledge.cards());
    var gossip = new Gossip(ports, settings, messenger, controller, roster, knowledge, contacts);
    var calls =
        new ClusterCalls(ports, settings, messenger, controller, knowledge.cards(), contacts);
    seeds = new Seeds(ports, settings, controller, knowledge, contacts, gossip, seedAddresses);
    envoy =
        new Envoy(ports, settings, controller, roster, knowledge, contacts, calls, gossip, seeds);
    controller.vouchFor(seed -> knowledge.cards().groupOnceAt(seed, controller.clusterId()));

    parts =
        new Parts(
            ports, settings, messenger, controller, roster, knowledge, contacts, gossip, calls);
    acceptor = new VersionAcceptor(parts);
    protections = new Protections(parts, acceptor);
    otherEras = new OtherEras(parts);
    witnesses = new TermWitnesses(parts);
    var proposer = new VersionProposer(parts, acceptor);
    rollbacks = new Rollbacks(parts, acceptor);
    var gathered = new GatheredLeases(parts);
    lease = new HostLease(parts, acceptor, rollbacks, gathered);
    coldStart = new ColdStart(parts, lease, rollbacks);
    word = new OperatorsWord(parts, lease, rollbacks, coldStart);
    acceptor.serve(release, coldStart::checked);
    var finisher = new Finisher(parts, acceptor, proposer);
    standing = new Standing(parts, acceptor, finisher, otherEras, rollbacks, coldStart);
    partings = new PartingLeases(parts, acceptor, lease, coldStart);
    lapsed = new LapsedStanding(parts, acceptor, otherEras, coldStart);
    grantor =
        new LeaseGrantor(parts, acceptor, standing.lease(), partings, lapsed, envoy, coldStart);
    gathered.serve(grantor::renewAll);
    settlement = new Settlement(parts, acceptor, grantor);
    surveyor = new GroupSurveyor(parts, acceptor, grantor, standing.lease(), coldStart);
    var orphans = new OrphanedVotes(parts, acceptor, proposer, surveyor);
    relearning = new Relearning(parts, acceptor, otherEras, orphans);
    denials = new Denials(parts, lease, surveyor);
    var poll = new SeedPoll(messenger, controller, roster, knowledge, gossip, seedAddresses);
    operator =
        new Operator(parts, surveyor, settlement, proposer, new Belonging(parts, acceptor, poll));
    held = GroupView.Held.of(knowledge);
    reach = freezeReach();
  }

  /** Costs little, as it shares with the last one all that is large. */
  public GroupView view() {
    if (reachFrom != parts.clusterId()) {
      reach = freezeReach();
    }
    return new GroupView(
        parts.ports().self().cluster(),
        release.least(),
        release.leastJoined(),
        held,
        seat(),
        lease.deadlines(),
        protections.knownFromNanos(),
        reach);
  }

  /** Told when the {@link #view} may have changed, but for what the controller's log changes. */
  public void onViewChange(Runnable listener) {
    Runnable reachChanged =
        () -> {
          reach = freezeReach();
          listener.run();
        };
    knowledge
        .held()
        .onChange(
            () -> {
              held = GroupView.Held.of(knowledge);
              reachChanged.run();
            });
    knowledge.onNews(
        news -> {
          if (news.getFactsCount() > 0) {
            held = GroupView.Held.of(knowledge);
          }
          reachChanged.run();
        });
    contacts.onChange(reachChanged);
    // Which is also often enough for a shunned contact to be tried again.
    lease.onRenewal(reachChanged);
  }

  private Reach freezeReach() {
    reachFrom = parts.clusterId();
    return new Reach(reachFrom, parts.ports().self().address(), knowledge, contacts, headway);
  }

  public void start() {
    parts.gossip().start();
    envoy.start();
    seeds.start();
    lease.start();
    settlement.start();
    parts.scheduler().every(parts.renewalNanos(), this::tick);
  }

  public Operator operator() {
    return operator;
  }

  /** Whether the controller was rebuilt, and has yet to ask the other clusters what it forgot. */
  public boolean abstains() {
    return acceptor.abstains();
  }

  /** On a rebuilt controller's leader: what it waits for before it votes again; null if nothing. */
  public @Nullable String whyAbstaining() {
    return relearning.obstacle();
  }

  /** Has a rebuilt controller vote again without the clusters that do not answer. Names them. */
  public Async<List<String>> ignoreSilentClusters() {
    return Async.attempt(relearning::ignoreSilent);
  }

  public OperatorsWord coldStart() {
    return word;
  }

  /** On a voter: some shard of this cluster has committed. */
  public void noteShardCommit() {
    rollbacks.noteShardCommit();
  }

  public OtherEras otherEras() {
    return otherEras;
  }

  public TermWitnesses witnesses() {
    return witnesses;
  }

  /** Whether no host is active with a version before this host's, as far as this host knows. */
  public boolean settled() {
    return settlement.settled();
  }

  public Configuration configuration() {
    return knowledge.held().get();
  }

  /** Called after the configuration, or the set of finished lists, changes. */
  public void onChange(Runnable listener) {
    knowledge.held().onChange(listener);
    knowledge.onNews(
        news -> {
          if (news.getFactsCount() > 0) {
            parts.scheduler().soon(listener);
          }
        });
  }

  /** Completes once this host has synced the version, or is refused after a short while. */
  public Async<Done> catchUp(long version) {
    return acceptor.catchUp(version);
  }

  /** Whether the joined clusters, asked now, show that no later version has been made. */
  public Async<Boolean> isLatest(long version) {
    return surveyor.holdsLatest().map(latest -> latest && parts.held().version() == version);
  }

  /**
   * Passes a refusal on, at once unless it {@link Refusal#restsOn} a version. That one is passed on
   * only if the cluster's controller, asked now, has no later version; else {@code UNAVAILABLE} is.
   */
  public void confirm(Refusal refusal, Consumer<Refusal> send) {
    denials.confirm(refusal, send);
  }

  /**
   * On the controller's leader: the tables that this cluster can save in, with these classes
   * applied.
   */
  public void reportSavingTables(Function<List<ObjectClass>, Async<List<Integer>>> tables) {
    surveyor.reportSavingTables(tables);
  }

  /** On the controller's leader: the tables with a shard that is lost, and not yet given up. */
  public void reportLostTables(Supplier<List<Integer>> tables) {
    surveyor.reportLostTables(tables);
  }

  public long heldForNanos(long version) {
    return knowledge.held().heldForNanos(version);
  }

  public Release leastRelease() {
    return release.least();
  }

  public @Nullable Seat seat() {
    return lease.seat();
  }

  /** Whether this host may grant: its cluster is joined, and its lease and the standing hold. */
  public boolean active() {
    return lease.active();
  }

  /** Completes once there is no such doubt, or is soon refused with it. */
  public Async<Done> disksChecked() {
    return coldStart.checked();
  }

  /**
   * Why this host cannot be sure that its cluster's disks are the latest, as a clause; null if it
   * is. Until then its records and sessions may be old ones.
   */
  public @Nullable String doubtAboutDisks() {
    return lease.disks().doubt();
  }

  public String whyInactive() {
    return view().whyInactive(parts.nowNanos());
  }

  /** How much standing this host can vouch for on behalf of a seat; 0 if none. */
  public long standingLeftNanos(int seat) {
    return lease.standingLeftNanos(seat);
  }

  /** The same for its owners, who have longer if the seat was retired while it answered. */
  public long owningLeftNanos(int seat) {
    return lease.owningLeftNanos(seat);
  }

  public boolean hasParted(int seat) {
    return lease.hasParted(seat);
  }

  /** The classes whose owners need standing, for a lease to list. */
  public List<ObjectClass> standingClasses() {
    return protections.classes();
  }

  /** Until the isolation limit past the last standing; 0 while the disks are in doubt. */
  public long savingLeftNanos() {
    return lease.savingLeftNanos();
  }

  public boolean maySave() {
    return lease.deadlines().maySave(parts.nowNanos());
  }

  public @Nullable Address contact(Seat seat) {
    return seat.getClusterId() == parts.clusterId()
        ? parts.ports().self().address()
        : contacts.forTraffic(seat.getClusterId());
  }

  /**
   * Calls any host of the seat's cluster, and more if that is slow, so it must be safe to repeat.
   */
  public <R extends Message> Async<R> call(
      Seat seat, Message request, Class<R> reply, long timeoutNanos) {
    return call(seat.getClusterId(), request, reply, timeoutNanos);
  }

  /** The same for any {@link KnownCluster}. */
  public <R extends Message> Async<R> call(
      long cluster, Message request, Class<R> reply, long timeoutNanos) {
    return parts.calls().ask(cluster, request, reply, timeoutNanos);
  }

  public List<KnownCluster> knownClusters() {
    return KnownCluster.all(configuration(), knowledge.cards());
  }

  /** Reports whether a call through a contact was answered, so that a silent one is passed over. */
  public void contacted(Seat seat, Address contact, boolean answered) {
    contacts.contacted(seat.getClusterId(), contact, answered);
  }

  public boolean seemsDark(Seat seat) {
    return contacts.seemsDark(seat.getClusterId());
  }

  public long roundTripNanos(Seat seat) {
    return MICROSECONDS.toNanos(
        knowledge.cards().roundTripMicros(parts.clusterId(), seat.getClusterId()));
  }

  /** Spreads the facts to every host, where each lasts until the configuration drops its list. */
  public void announce(List<Drained> facts) {
    parts.gossip().publish(knowledge.news().addAllFacts(facts).build());
  }

  /** On the controller's leader: tells every host that this cluster's handover is getting on. */
  public void announceHeadway() {
    envoy.noteHeadway();
  }

  /** Says that the archive has every change of this cluster, which was retired by that version. */
  public void announceArchived(long version) {
    envoy.noteArchived(version);
  }

  public boolean finished(ListChain chain, KeeperList list) {
    return knowledge.facts().finished(chain, list);
  }

  private void tick() {
    if (parts.controller().leading()) {
      acceptor.keepUp();
      relearning.review();
      standing.renew();
      rollbacks.tick(coldStart.isOpen());
      partings.tick();
      lapsed.review();
      witnesses.review();
      settlement.review();
      grantor.forgetExpired();
    }
  }
}
