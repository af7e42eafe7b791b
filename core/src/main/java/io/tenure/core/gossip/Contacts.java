package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Outlook;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The few hosts through which this one reaches each other cluster. Clients' traffic takes the
 * contacts that the leader dealt to this host; the protocols take the doors on the cluster's card,
 * which are remembered on disk. Each falls back on the other.
 */
public final class Contacts {
  /** Long enough for the other cluster to notice a dead host, and for word of it to get here. */
  private static final long SHUN_NANOS = SECONDS.toNanos(15);

  private final Scheduler scheduler;
  private final Cards cards;
  private final Map<Long, List<Address>> dealt = new HashMap<>();
  private final Map<Address, Long> failedAtNanos = new HashMap<>();
  private final Set<Long> dark = new HashSet<>();
  private long revision;
  private Runnable listener = () -> {};

  public Contacts(Scheduler scheduler, Messenger messenger, Cards cards) {
    this.scheduler = scheduler;
    this.cards = cards;
    messenger.onDisconnect(this::failed);
  }

  /** The same host each time for as long as it answers; null if none may be used. */
  public @Nullable Address forTraffic(long cluster) {
    if (cards.whyRefused(cluster) != null) {
      return null;
    }
    for (Address contact : dealt(cluster)) {
      if (failedAtNanos.isEmpty() || shunnedForNanos(contact, scheduler.nowNanos()) == 0) {
        return contact;
      }
    }
    List<Address> others = doors(cluster);
    return others.isEmpty() ? null : others.getFirst();
  }

  /** Every known host of the cluster, those that failed most lately last. */
  public List<Address> doors(long cluster) {
    ClusterCard card = cards.get(cluster);
    List<String> doors = card == null ? List.of() : card.getDoorsList();
    long now = scheduler.nowNanos();
    return Stream.concat(addressesIn(cluster, doors).stream(), dealt(cluster).stream())
        .distinct()
        .sorted(Comparator.comparingLong(address -> shunnedForNanos(address, now)))
        .toList();
  }

  public void contacted(long cluster, Address contact, boolean answered) {
    if (answered) {
      boolean wasShunned = failedAtNanos.remove(contact) != null;
      boolean wasDark = dark.remove(cluster);
      if (wasDark) {
        // The leader may never hear it, and sends its outlook only to a host that has another.
        revision = 0;
      }
      if (wasShunned || wasDark) {
        listener.run();
      }
    } else {
      failed(contact);
    }
  }

  public boolean seemsDark(long cluster) {
    return dark.contains(cluster);
  }

  /** Told when a contact or a cluster has been found silent, or has answered again. */
  public void onChange(Runnable listener) {
    this.listener = listener;
  }

  public long outlookRevision() {
    return revision;
  }

  public void adopt(Outlook outlook) {
    revision = outlook.getRevision();
    dark.clear();
    dealt.keySet().removeIf(cluster -> cards.get(cluster) == null);
    for (Outlook.Cluster cluster : outlook.getClustersList()) {
      if (cluster.getDark()) {
        dark.add(cluster.getId());
      }
      // A new leader has no list at first, and the old contacts are likely to be good still.
      if (cluster.getContactsCount() > 0) {
        dealt.put(cluster.getId(), addressesIn(cluster.getId(), cluster.getContactsList()));
      }
    }
    listener.run();
  }

  private List<Address> addressesIn(long cluster, List<String> texts) {
    ClusterCard card = cards.get(cluster);
    String meantFor = card == null ? "" : card.getName() + "/";
    return texts.stream().map(text -> new Address(text, meantFor)).toList();
  }

  boolean isShunned(@Nullable Address contact) {
    return failedAtNanos.containsKey(contact);
  }

  private List<Address> dealt(long cluster) {
    return dealt.getOrDefault(cluster, List.of());
  }

  private void failed(Address address) {
    long now = scheduler.nowNanos();
    failedAtNanos.values().removeIf(then -> now - then >= SHUN_NANOS);
    failedAtNanos.put(address, now);
    listener.run();
  }

  private long shunnedForNanos(Address address, long now) {
    Long then = failedAtNanos.get(address);
    return then == null ? 0 : Math.max(0, SHUN_NANOS - (now - then));
  }
}
