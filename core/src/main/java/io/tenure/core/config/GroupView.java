package io.tenure.core.config;

import io.tenure.core.config.change.DrainedFacts;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.gossip.Reach;
import io.tenure.core.port.Release;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The group as one host knew it at one moment, and what that host may do in it. Immutable: leases
 * are deadlines, so a view that is late allows less, and never more.
 */
public final class GroupView {
  /**
   * What changes only with the configuration, or with news of finished lists.
   *
   * @param heldSinceNanos by version
   */
  record Held(
      Configuration configuration, DrainedFacts facts, NavigableMap<Long, Long> heldSinceNanos) {
    static Held of(Knowledge known) {
      return new Held(known.held().get(), known.facts().copy(), known.held().heldSinceNanos());
    }

    long forNanos(long version, long nowNanos) {
      Map.Entry<Long, Long> since = heldSinceNanos.ceilingEntry(version);
      return since == null ? -1 : nowNanos - since.getValue();
    }
  }

  private final String cluster;
  private final Release release;
  private final Release joinedRelease;
  private final Held held;
  private final @Nullable Seat seat;
  private final LeaseDeadlines leases;
  private final Map<Integer, Long> protectionKnownNanos;
  private final Reach reach;

  GroupView(
      String cluster,
      Release release,
      Release joinedRelease,
      Held held,
      @Nullable Seat seat,
      LeaseDeadlines leases,
      Map<Integer, Long> protectionKnownNanos,
      Reach reach) {
    this.cluster = cluster;
    this.release = release;
    this.joinedRelease = joinedRelease;
    this.held = held;
    this.seat = seat;
    this.leases = leases;
    this.protectionKnownNanos = protectionKnownNanos;
    this.reach = reach;
  }

  /** This cluster's name. */
  public String cluster() {
    return cluster;
  }

  /** The latest that this host has synced; version 0 and empty before the first. */
  public Configuration configuration() {
    return held.configuration();
  }

  /** This cluster's seat, or null while the configuration does not join it. */
  public @Nullable Seat seat() {
    return seat;
  }

  /**
   * Whether every host runs that release or a later one, in each cluster that is joined or still
   * has records to hand over. An older cluster cannot be added after that. Hosts learn it by
   * gossip, so read what is new regardless; only send it or store it if this is true.
   */
  public boolean runs(Release least) {
    return release.atLeast(least);
  }

  /** The same of every cluster that can come to hold a record, which no retired one can. */
  public boolean heirsRun(Release least) {
    return joinedRelease.atLeast(least);
  }

  /** Refuses a request of a host that is older than the group, and would misread its answer. */
  public void requireReached(int statedRelease) {
    GroupRelease.requireReached(release, statedRelease, "the host that was asked");
  }

  /**
   * Whether a superseded list is known to be finished: drained by its holder or by all of its
   * standbys, or for the directory by a majority, or covered by a fact about a later list.
   */
  public boolean finished(ListChain chain, KeeperList list) {
    return held.facts().finished(chain, list);
  }

  /** Whether the two have the same configuration, and know of the same finished lists. */
  @SuppressWarnings("ReferenceEquality")
  public boolean hasSameLists(GroupView other) {
    return held == other.held;
  }

  /** For how long this process has had that version or a later one; negative if it has not. */
  public long heldForNanos(long version, long nowNanos) {
    return held.forNanos(version, nowNanos);
  }

  /** Whether this host may grant: its cluster is joined, and its lease and the standing hold. */
  public boolean active(long nowNanos) {
    return leases.active(seat, nowNanos);
  }

  /** Why this host is not {@link #active}, as a clause about it. */
  public String whyInactive(long nowNanos) {
    return leases.whyInactive(seat, nowNanos);
  }

  /**
   * Whether the isolation limit past this process's standing is yet to come, and some owner's lease
   * may still rest on this host's.
   */
  public boolean maySave(long nowNanos) {
    return leases.maySave(nowNanos);
  }

  /** See {@link GroupMember#doubtAboutDisks}. */
  public @Nullable String doubtAboutDisks() {
    return leases.doubt();
  }

  /** Whether a retired seat's owners' extra time is known to be over, in its own cluster too. */
  public boolean hasParted(int seat) {
    return leases.partedSeats().contains(seat);
  }

  /** Whether every lease that still runs in this cluster lists the class as needing standing. */
  public boolean ownersNeedStanding(int table, long nowNanos) {
    Long from = protectionKnownNanos.get(table);
    return from != null && nowNanos - from >= 0;
  }

  public Reach reach() {
    return reach;
  }
}
