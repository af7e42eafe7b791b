package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.Settings;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.ClusterCard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/**
 * Introduces this cluster to the clusters of the hosts named by {@code --join}, and them to it. A
 * seed is called until that has worked, and again now and then while some cluster is dark, which
 * may have come back at other addresses.
 */
public final class Seeds {
  private static final long FIRST_RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final int AT_ONCE = 16;
  private static final int REMEMBERED = 64;
  private static final int INTERVALS_BETWEEN_SEARCHES = 5;

  private final Ports ports;
  private final long intervalNanos;
  private final Controller controller;
  private final Knowledge knowledge;
  private final Contacts contacts;
  private final Gossip gossip;
  private final List<Address> seeds;
  private final List<Address> unmet;
  private final Map<Address, Long> clustersMet = new LinkedHashMap<>();
  private Runnable onMeeting = () -> {};
  private boolean introducing;

  public Seeds(
      Ports ports,
      Settings settings,
      Controller controller,
      Knowledge knowledge,
      Contacts contacts,
      Gossip gossip,
      List<Address> seeds) {
    this.ports = ports;
    this.controller = controller;
    this.knowledge = knowledge;
    this.contacts = contacts;
    this.gossip = gossip;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(ports.self().address())).toList();
    intervalNanos = settings.gossipInterval().toNanos();
    unmet = new ArrayList<>(this.seeds);
  }

  public void start() {
    if (!seeds.isEmpty()) {
      knowledge.onNews(news -> begin());
      controller.onLeadership(this::begin);
      ports.scheduler().every(INTERVALS_BETWEEN_SEARCHES * intervalNanos, this::search);
      begin();
    }
  }

  void onMeeting(Runnable listener) {
    onMeeting = listener;
  }

  /** Those on this cluster's card, and then any others at which this host has met its group. */
  List<String> remembered(List<String> published) {
    var all = new LinkedHashSet<>(published);
    long group = knowledge.held().get().getGroup();
    clustersMet.entrySet().stream()
        .limit(REMEMBERED / 2)
        .forEach(
            met -> {
              ClusterCard card = knowledge.cards().get(met.getValue());
              if (group != 0 && card != null && card.getGroup() == group) {
                all.add(met.getKey().text());
              }
            });
    return all.stream().skip(Math.max(0, all.size() - REMEMBERED)).toList();
  }

  private void begin() {
    if (!introducing && knowledge.cards().get(controller.clusterId()) != null) {
      introducing = true;
      ports.scheduler().soon(() -> introduce(FIRST_RETRY_NANOS));
    }
  }

  private void introduce(long retryNanos) {
    for (int i = Math.min(AT_ONCE, unmet.size()); i > 0; i--) {
      Address seed = unmet.removeFirst();
      unmet.add(seed);
      call(seed);
    }
    if (!unmet.isEmpty()) {
      long later = Math.min(retryNanos * 3 / 2, intervalNanos);
      ports.scheduler().after(retryNanos, () -> introduce(later));
    }
  }

  private void search() {
    begin();
    if (introducing && missesACluster()) {
      call(seeds.get(ports.random().nextInt(seeds.size())));
    }
  }

  private boolean missesACluster() {
    return knowledge.cards().all().stream()
        .anyMatch(card -> contacts.seemsDark(card.getId()) && !gossip.isSwitchedOff(card.getId()));
  }

  private void call(Address seed) {
    gossip
        .compare(seed, knowledge.digest())
        .whenDone(
            reply -> {
              if (knowledge.cards().get(reply.getFrom()) != null) {
                unmet.remove(seed);
                clustersMet.put(seed, reply.getFrom());
                onMeeting.run();
              }
            },
            silent -> {});
  }
}
