package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Fingerprints;
import io.tenure.core.config.change.Handovers;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.GossipReply;
import io.tenure.core.wire.HostList;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Outlook;
import io.tenure.core.wire.Seat;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's leader gossips with every other cluster on behalf of its own. In doing so it
 * times the round trips, sees who is dark, and fetches the hosts that it deals out as contacts.
 */
public final class Envoy {
  private static final Logger LOG = LoggerFactory.getLogger(Envoy.class);
  private static final long CARD_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final int MISSES_UNTIL_DARK = 2;
  private static final int SAMPLES = 8;

  /** The first call also opens the connection, so one sample says little. */
  private static final int SAMPLES_TO_TRUST = 2;

  private final Ports ports;
  private final Settings settings;
  private final Controller controller;
  private final Roster roster;
  private final Knowledge knowledge;
  private final Contacts contacts;
  private final ClusterCalls calls;
  private final Gossip gossip;
  private final Seeds seeds;
  private final Coalesced republish;
  private final Map<Long, Link> links = new TreeMap<>();
  private final Map<String, Integer> places = new HashMap<>();
  private long outlookRevision;
  private boolean madeHeadway;
  private long archivedIn;

  public Envoy(
      Ports ports,
      Settings settings,
      Controller controller,
      Roster roster,
      Knowledge knowledge,
      Contacts contacts,
      ClusterCalls calls,
      Gossip gossip,
      Seeds seeds) {
    this.ports = ports;
    this.settings = settings;
    this.controller = controller;
    this.roster = roster;
    this.knowledge = knowledge;
    this.contacts = contacts;
    this.calls = calls;
    this.gossip = gossip;
    this.seeds = seeds;
    republish = new Coalesced(ports.scheduler(), CARD_DELAY_NANOS, this::publishCard);
  }

  public void start() {
    controller.onLeadership(
        () -> {
          links.clear();
          review();
        });
    roster.onChange(
        () -> {
          places.clear();
          outlookChanged();
          review();
        });
    knowledge.held().onChange(this::review);
    controller.onUpgrade(this::review);
    knowledge.onNews(news -> review());
    seeds.onMeeting(this::review);
    gossip.onCall(
        cluster -> links.values().forEach(link -> link.hasCalled |= link.name.equals(cluster)));
    ports.scheduler().every(settings.gossipInterval().toNanos(), this::callAll);
    review();
  }

  /** Has the card show {@link Headway}, if this host leads. */
  public void noteHeadway() {
    madeHeadway = true;
    republish.request();
  }

  /** The archive has all that this cluster, retired by that version, has ever changed. */
  public void noteArchived(long version) {
    if (version > archivedIn) {
      archivedIn = version;
      republish.request();
    }
  }

  public long outlookRevision() {
    return outlookRevision;
  }

  public Outlook outlookFor(String host) {
    if (places.isEmpty()) {
      roster.hosts().forEach(each -> places.put(each.peer().name(), places.size()));
    }
    // Each cluster starts dealing at a different host, or the first would get the most callers.
    long place = (controller.clusterId() >>> 1) + places.getOrDefault(host, 0);
    var outlook = Outlook.newBuilder().setRevision(outlookRevision);
    links.forEach(
        (id, link) ->
            outlook
                .addClustersBuilder()
                .setId(id)
                .setDark(link.dark())
                .addAllContacts(HostLists.deal(link.hosts, place)));
    return outlook.build();
  }

  private void review() {
    if (!controller.leading()) {
      return;
    }
    republish.request();
    links.keySet().removeIf(id -> knowledge.cards().get(id) == null);
    for (ClusterCard card : List.copyOf(knowledge.cards().all())) {
      if (card.getId() != controller.clusterId() && !links.containsKey(card.getId())) {
        var link = new Link(card);
        links.put(card.getId(), link);
        outlookChanged();
        link.call();
      }
    }
  }

  private void callAll() {
    if (controller.leading()) {
      List.copyOf(links.values()).forEach(Link::call);
    }
  }

  private void outlookChanged() {
    outlookRevision = ports.random().nextLong();
  }

  private void publishCard() {
    if (!controller.leading() || controller.clusterId() == 0) {
      return;
    }
    ClusterCard published =
        Objects.requireNonNullElse(
            knowledge.cards().get(controller.clusterId()), ClusterCard.getDefaultInstance());
    var measured = new TreeMap<Long, Integer>();
    links.forEach(
        (id, link) -> {
          if (link.samplesMicros.size() >= SAMPLES_TO_TRUST) {
            measured.put(id, Collections.min(link.samplesMicros));
          }
        });
    ClusterCard.Builder card =
        published.toBuilder()
            .setName(ports.self().cluster())
            .setId(controller.clusterId())
            .setGroup(knowledge.held().get().getGroup())
            .setRelease(controller.leastRelease().number())
            .setHeadway(published.getHeadway() + (madeHeadway ? 1 : 0))
            .setUnarchived(isUnarchived(published))
            .clearDoors()
            .addAllDoors(OwnCard.doors(ports.self(), roster))
            .clearSeeds()
            .addAllSeeds(seeds.remembered(published.getSeedsList()))
            .clearRoundTrips()
            .addAllRoundTrips(OwnCard.roundTrips(published, measured, knowledge.cards()));
    madeHeadway = false;
    if (!card.build().equals(published)) {
      card.setRevision(published.getRevision() + 1).setPublishedMs(ports.scheduler().wallMillis());
      gossip.publish(knowledge.news().addCards(card).build());
    }
  }

  /** It is on the card so that it is still known once the cluster is cut off or switched off. */
  private boolean isUnarchived(ClusterCard published) {
    Configuration held = knowledge.held().get();
    if (held.getClassesList().stream().noneMatch(ObjectClass::getHistory)) {
      return false;
    }
    // History may begin while the owners of a retired cluster still save.
    boolean mayHaveChanges =
        published.getUnarchived()
            || Handovers.needed(held, knowledge.facts()::finished).contains(controller.clusterId());
    return held.getSeatsList().stream()
        .filter(seat -> seat.getClusterId() == controller.clusterId())
        .mapToLong(Seat::getRemovedVersion)
        .anyMatch(left -> left == 0 || (mayHaveChanges && left > archivedIn));
  }

  /** What this leader has seen of one other cluster. */
  private final class Link {
    private final long id;
    private final String name;
    private final Deque<Integer> samplesMicros = new ArrayDeque<>();
    private HostList hosts = HostList.getDefaultInstance();
    private long hostsHash;
    private int misses;
    private boolean refused;
    private boolean hasCalled;

    Link(ClusterCard card) {
      id = card.getId();
      name = card.getName();
      misses = contacts.seemsDark(id) ? MISSES_UNTIL_DARK : 0;
    }

    boolean dark() {
      return misses == MISSES_UNTIL_DARK;
    }

    void call() {
      if (!dark() || hasCalled || !gossip.isSwitchedOff(id)) {
        hasCalled = false;
        calls.call(id, this::compare).whenDone(this::answered, silent -> missed());
      }
    }

    private Async<GossipReply> compare(Address door) {
      long sent = ports.scheduler().nowNanos();
      return gossip
          .compare(door, knowledge.digest().setTo(id).setHostsHash(hostsHash))
          .map(
              reply -> {
                samplesMicros.add((int) NANOSECONDS.toMicros(ports.scheduler().nowNanos() - sent));
                if (samplesMicros.size() > SAMPLES) {
                  samplesMicros.remove();
                }
                return reply;
              });
    }

    private void answered(GossipReply reply) {
      if (dark()) {
        LOG.info("cluster {} answers again", name);
        outlookChanged();
      }
      misses = 0;
      String why = knowledge.cards().whyRefused(id);
      if (why != null && !refused) {
        LOG.warn("{}", why);
      }
      refused = why != null;
      if (reply.hasHosts()) {
        hosts = reply.getHosts();
        hostsHash = Fingerprints.of(hosts);
        outlookChanged();
      }
      if (samplesMicros.size() < SAMPLES_TO_TRUST) {
        call();
      } else {
        republish.request();
      }
    }

    private void missed() {
      if (!dark() && ++misses == MISSES_UNTIL_DARK) {
        LOG.warn("cluster {} does not answer", name);
        ports.probe().count("cluster_seems_dark");
        outlookChanged();
      }
    }
  }
}
