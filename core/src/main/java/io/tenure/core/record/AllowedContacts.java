package io.tenure.core.record;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.layout.AllowedHosts;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A contact sees every state that it passes on, and the usual ones are dealt whatever the rules
 * say. So for a class whose rules may exclude hosts, this host first asks the far cluster, in a
 * request with no state, for a few contacts that they allow.
 */
final class AllowedContacts {
  private static final int OFFERED = 3;

  /** A host's tags change only with a restart, which a link that is still open would report. */
  private static final long KEPT_UNUSED_NANOS = SECONDS.toNanos(30);

  private record Key(int seat, int table) {}

  private static final class Offer {
    final long version;
    final Async<List<Address>> contacts;
    long usedNanos;

    Offer(long version, Async<List<Address>> contacts) {
      this.version = version;
      this.contacts = contacts;
    }
  }

  private final Ports ports;
  private final ConfigView configView;
  private final AllowedHosts allowed;
  private final BiFunction<Integer, ClusterRequest.Builder, Async<ClusterAnswer>> ask;
  private final Map<Key, Offer> offers = new HashMap<>();

  AllowedContacts(
      Ports ports,
      ConfigView configView,
      BiFunction<Integer, ClusterRequest.Builder, Async<ClusterAnswer>> ask) {
    this.ports = ports;
    this.configView = configView;
    this.ask = ask;
    allowed = new AllowedHosts(configView.views());
  }

  boolean areNeeded(Seat seat, ClusterRequest request) {
    return !request.hasAllowedContacts()
        && allowed.mayExclude(request.getTable())
        && configView.reach().runs(seat.getCluster(), Release.V0_5);
  }

  /** Empty if any contact will do: no host there may save, and the request brings no state. */
  Async<Optional<Address>> choose(ClusterRequest request) {
    var key = new Key(request.getToSeat(), request.getTable());
    long now = ports.scheduler().nowNanos();
    Offer offer = offers.get(key);
    if (offer == null || !isUsable(offer, now)) {
      var question =
          ClusterRpc.request(key.table(), 0, "").setAllowedContacts(Empty.getDefaultInstance());
      offer =
          new Offer(
              configView.version(),
              ask.apply(key.seat(), question)
                  .map(
                      answer ->
                          new ArrayList<>(
                              answer.getContactsList().stream().map(Address::new).toList())));
      offers.put(key, offer);
    }
    offer.usedNanos = now;
    boolean bringsState = bringsState(request);
    return offer.contacts.map(
        contacts -> {
          if (contacts.isEmpty() && bringsState) {
            throw excluded(
                request.getTable(), "every host in " + configView.seat(key.seat()).getCluster());
          }
          return contacts.stream().findFirst();
        });
  }

  /** It is silent, sick or restarted. */
  void avoid(Address contact) {
    for (Offer offer : offers.values()) {
      if (offer.contacts.succeeded()) {
        offer.contacts.now().remove(contact);
      }
    }
  }

  /** The far side's answer. Each asker gets others, so that they share the load. */
  ClusterAnswer offer(int table) {
    if (configView.view().hosts().hosts().isEmpty()) {
      throw Refusals.unavailable("the host has yet to catch up with its controller");
    }
    Set<String> sick = configView.view().hints().setAside();
    var hosts = new ArrayList<>(allowed.of(table));
    Collections.shuffle(hosts, ports.random());
    hosts.sort(
        Comparator.comparingInt(
            host -> !host.up() ? 2 : sick.contains(host.peer().name()) ? 1 : 0));
    var contacts = hosts.stream().limit(OFFERED).map(host -> host.peer().address().text());
    return ClusterAnswer.newBuilder().addAllContacts(contacts.toList()).build();
  }

  /** A shard's primary is excluded from when a rule is applied until the shard has moved. */
  void requireAllowed(@Nullable Address primary, ClusterRequest request) {
    if (primary != null
        && allowed.mayExclude(request.getTable())
        && bringsState(request)
        && allowed.of(request.getTable()).stream()
            .noneMatch(host -> host.peer().address().equals(primary))) {
      throw excluded(request.getTable(), primary + ", and its shard has yet to move");
    }
  }

  private boolean isUsable(Offer offer, long now) {
    return offer.version == configView.version()
        && now - offer.usedNanos < KEPT_UNUSED_NANOS
        && (!offer.contacts.isDone()
            || (offer.contacts.succeeded() && !offer.contacts.now().isEmpty()));
  }

  private Refusal excluded(int table, String hosts) {
    return new Refusal(
        ErrorCode.RULES_UNMET,
        "%s: its rules exclude %s; see `tenure repair status` there"
            .formatted(configView.objectClass(table).getName(), hosts));
  }

  private static boolean bringsState(ClusterRequest request) {
    TransferStep step = request.getStep();
    return !request.getCopy().getBody().isEmpty()
        || request.getParcel().getItemsList().stream().anyMatch(item -> !item.getBody().isEmpty())
        || request.getCopy().hasPatch()
        || request.hasRestore()
        || request.getRewrite().hasObject()
        || step.hasPrepare()
        || step.hasDeliver()
        || step.hasPost()
        || step.hasUpdate()
        || request.getRidersList().stream().anyMatch(AllowedContacts::bringsState);
  }
}
