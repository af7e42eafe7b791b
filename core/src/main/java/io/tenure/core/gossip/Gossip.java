package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Handovers;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.GossipDigest;
import io.tenure.core.wire.GossipNews;
import io.tenure.core.wire.GossipReply;
import io.tenure.core.wire.HostList;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads {@link Knowledge}. News is passed on as it arrives: by its source to a few hosts of every
 * cluster, and by each host to its neighbours. Comparing digests at each interval is the repair.
 */
public final class Gossip {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long CARD_BATCH_NANOS = MILLISECONDS.toNanos(50);

  /** Lists finish by the dozen, and each fact would otherwise flood the group by itself. */
  private static final long FACT_GAP_NANOS = MILLISECONDS.toNanos(250);

  private static final int DOORS_TOLD = 3;

  private final Ports ports;
  private final Settings settings;
  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;
  private final Knowledge knowledge;
  private final HeldConfiguration held;
  private final Contacts contacts;
  private final GossipPeers neighbours;
  private final HostLists hostLists;
  private final Coalesced forwardNow;
  private final Coalesced forwardCards;

  private Consumer<Configuration> firstSight = configuration -> {};
  private Consumer<String> calledBy = cluster -> {};
  private GossipNews.Builder unsent = GossipNews.newBuilder();
  private @Nullable Peer ahead;
  private boolean pulling;
  private boolean factsJustSent;

  public Gossip(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Controller controller,
      Roster roster,
      Knowledge knowledge,
      Contacts contacts) {
    this.ports = ports;
    this.settings = settings;
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.knowledge = knowledge;
    this.contacts = contacts;
    held = knowledge.held();
    neighbours = new GossipPeers(roster, ports.self());
    hostLists = new HostLists(roster);
    forwardNow = new Coalesced(ports.scheduler(), 0, this::forward);
    forwardCards = new Coalesced(ports.scheduler(), CARD_BATCH_NANOS, this::forward);

    messenger.serve(GossipDigest.class, Messenger.Scope.GROUP, this::answer);
    messenger.on(GossipNews.class, Messenger.Scope.GROUP, (from, news) -> receive(news));
    messenger.screenOtherClusters(
        packet ->
            isForAnyCluster(packet.body())
                ? null
                : knowledge.cards().whyRefused(packet.clusterId()));
    messenger.onNewerVersion(this::sawNewer);
    if (settings.forwardOnReceipt()) {
      held.onChange(() -> queue(GossipNews.newBuilder().setConfiguration(held.get()).build()));
      knowledge.onNews(this::queue);
    }
  }

  public void start() {
    long interval = settings.gossipInterval().toNanos();
    ports
        .scheduler()
        .after(
            ports.random().nextLong(interval),
            () -> ports.scheduler().every(interval, this::compareWithNeighbour));
  }

  /** Told of a configuration while this host has none, since joining a group is not its choice. */
  public void onFirstSight(Consumer<Configuration> listener) {
    firstSight = listener;
  }

  /** Told the cluster of each host that compares its digest with this one's. */
  void onCall(Consumer<String> listener) {
    calledBy = listener;
  }

  /**
   * Whether a cluster is retired, needless and dark, and so is not dialled. If it comes back, it
   * calls the joined ones. While one of those is dark too, this host's version may be outdated.
   */
  public boolean isSwitchedOff(long cluster) {
    if (!contacts.seemsDark(cluster) || !Seats.everJoined(held.get(), cluster)) {
      return false;
    }
    Set<Long> needed = Handovers.needed(held.get(), knowledge.facts()::finished);
    return needed.contains(controller.clusterId())
        && needed.stream().noneMatch(contacts::seemsDark);
  }

  /** Spreads news of which this host is the source. */
  public void publish(GossipNews news) {
    absorb(news);
    if (settings.forwardOnReceipt()) {
      for (ClusterCard card : knowledge.cards().all()) {
        if (card.getId() != controller.clusterId()
            && knowledge.cards().whyRefused(card.getId()) == null
            && !isSwitchedOff(card.getId())) {
          GossipNews addressed = news.toBuilder().setTo(card.getId()).build();
          contacts.doors(card.getId()).stream()
              .limit(DOORS_TOLD)
              .forEach(door -> messenger.send(door, addressed));
        }
      }
    }
  }

  /** Takes in news that came by another way than gossip. */
  public void absorb(GossipNews news) {
    if (news.hasConfiguration() && held.received(1)) {
      held.adopt(news.getConfiguration());
    } else if (news.hasConfiguration()) {
      firstSight.accept(news.getConfiguration());
    }
    knowledge.absorb(news);
  }

  /** Completes once this host has synced the version, or is refused after a short while. */
  public Async<Done> catchUp(long version) {
    if (held.version() >= version) {
      return Async.DONE;
    }
    pull(version);
    return held.await(version);
  }

  /** Trades news with one host, if it is of the cluster that the digest names. */
  Async<GossipReply> compare(Address with, GossipDigest.Builder digest) {
    return messenger
        .call(with, digest.build(), GossipReply.class, TIMEOUT_NANOS)
        .map(
            reply -> {
              absorb(reply.getNews());
              GossipNews lacked =
                  knowledge.newsFor(reply.getDigest()).setTo(reply.getFrom()).build();
              if (!Knowledge.isEmpty(lacked)) {
                messenger.send(with, lacked);
              }
              return reply;
            });
  }

  private void compareWithNeighbour() {
    List<Address> choices = neighbours.get();
    if (!choices.isEmpty() && controller.clusterId() != 0) {
      Address partner = choices.get(ports.random().nextInt(choices.size()));
      compare(partner, knowledge.digest().setTo(controller.clusterId()));
    }
  }

  private Async<GossipReply> answer(Peer from, GossipDigest theirs) {
    long cluster = controller.clusterId();
    if (cluster == 0 || (theirs.getTo() != 0 && theirs.getTo() != cluster)) {
      ports.probe().count("gossip_misaddressed");
      throw new Refusal(ErrorCode.FORBIDDEN, ports.self() + " is not of that cluster");
    }
    calledBy.accept(from.cluster());
    var reply =
        GossipReply.newBuilder()
            .setFrom(cluster)
            .setDigest(knowledge.digest())
            .setNews(knowledge.newsFor(theirs))
            .setCatchingUp(held.version() == 0 && (held.received(1) || !roster.admitted()));
    if (theirs.hasHostsHash() && theirs.getHostsHash() != hostLists.ownHash()) {
      HostList own = hostLists.own();
      if (own.getAddressesCount() > 0) {
        reply.setHosts(own);
      }
    }
    return Async.of(reply.build());
  }

  private void receive(GossipNews news) {
    if (news.getTo() != 0 && news.getTo() == controller.clusterId()) {
      absorb(news);
    }
  }

  private void sawNewer(Peer peer, long version) {
    ahead = peer;
    if (settings.forwardOnReceipt() && !pulling && !held.received(version)) {
      // The packet that showed the version often carries it too.
      ports.scheduler().soon(() -> pull(version));
    }
  }

  private void pull(long version) {
    if (ahead == null || pulling || held.received(version)) {
      return;
    }
    // Without a group of its own, a host cannot tell a stranger's packet from a member's.
    long to = held.version() == 0 ? controller.clusterId() : 0;
    if (held.version() > 0 || (to != 0 && ahead.cluster().equals(ports.self().cluster()))) {
      pulling = true;
      ports.probe().count("configuration_pulled");
      compare(ahead.address(), knowledge.digest().setTo(to)).always(() -> pulling = false);
    }
  }

  private void queue(GossipNews fresh) {
    if (fresh.hasConfiguration()) {
      unsent.setConfiguration(fresh.getConfiguration());
    }
    unsent.setSettled(Math.max(unsent.getSettled(), fresh.getSettled()));
    unsent.addAllFacts(fresh.getFactsList()).addAllCards(fresh.getCardsList());
    if (fresh.hasConfiguration() || fresh.getSettled() > 0) {
      forwardNow.request();
    } else if (fresh.getCardsCount() > 0 || !factsJustSent) {
      forwardCards.request();
    }
  }

  private void forward() {
    GossipNews news = unsent.setGroup(held.get().getGroup()).setTo(controller.clusterId()).build();
    unsent = GossipNews.newBuilder();
    if (news.getFactsCount() > 0 && !factsJustSent) {
      factsJustSent = true;
      ports
          .scheduler()
          .after(
              FACT_GAP_NANOS,
              () -> {
                factsJustSent = false;
                forward();
              });
    }
    if (!Knowledge.isEmpty(news)) {
      neighbours.get().forEach(neighbour -> messenger.send(neighbour, news));
    }
  }

  /** Neither gives a refused cluster anything, and one that was put back needs its witnesses. */
  private static boolean isForAnyCluster(Message body) {
    return body instanceof GossipDigest
        || body instanceof GossipNews
        || (body instanceof StandingRequest request && request.getInquiry());
  }
}
