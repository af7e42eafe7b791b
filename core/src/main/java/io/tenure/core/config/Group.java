package io.tenure.core.config;

import com.google.protobuf.Message;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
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

/** The group of clusters as one host knows it, and what that host may do in it. */
public interface Group {
  /** The latest that this host has synced; version 0 and empty before the first. */
  Configuration configuration();

  /** Called after the configuration, or the set of finished lists, changes. */
  void onChange(Runnable listener);

  /** Completes once this host has synced the version, or is refused after a short while. */
  Async<Done> catchUp(long version);

  /**
   * Passes a refusal on, at once unless it {@link Refusal#restsOn} a version. That one is passed on
   * only if the cluster's controller, asked now, has no later version; else {@code UNAVAILABLE} is.
   */
  void confirm(Refusal refusal, Consumer<Refusal> send);

  /** Whether the joined clusters, asked now, show that no later version has been made. */
  Async<Boolean> isLatest(long version);

  /**
   * On the controller's leader: the tables that this cluster can save in, with these classes
   * applied.
   */
  void reportSavingTables(Function<List<ObjectClass>, Async<List<Integer>>> tables);

  /** On the controller's leader: the tables with a shard that is lost, and not yet given up. */
  void reportLostTables(Supplier<List<Integer>> tables);

  /** For how long this process has had that version or a later one; negative if it has not. */
  long heldForNanos(long version);

  /**
   * Whether every host runs that release or a later one, in each cluster that is joined or still
   * has records to hand over. An older cluster cannot be added after that. Hosts learn it by
   * gossip, so read what is new regardless; only send it or store it if this is true. {@link
   * #onChange} does not tell of it.
   */
  default boolean groupRuns(Release release) {
    return leastRelease().atLeast(release);
  }

  /** The latest release of which {@link #groupRuns} is true. */
  Release leastRelease();

  /** This cluster's seat, or null while the configuration does not join it. */
  @Nullable Seat seat();

  /** Whether this host may grant: its cluster is joined, and its lease and the standing hold. */
  boolean active();

  /** Why this host is not {@link #active}, as a clause about it. */
  String whyInactive();

  /**
   * Why this host cannot be sure that its cluster's disks are the latest, as a clause; null if it
   * is. Until then its records and sessions may be old ones.
   */
  @Nullable String doubtAboutDisks();

  /** Completes once there is no such doubt, or is soon refused with it. */
  Async<Done> disksChecked();

  /** How much standing this host can vouch for on behalf of a seat; 0 if none. */
  long standingLeftNanos(int seat);

  /** The same for its owners, who have longer if the seat was retired while it answered. */
  long owningLeftNanos(int seat);

  /** Whether that longer time is known to be over, in the retired seat's own cluster too. */
  boolean hasParted(int seat);

  /** The classes whose owners need standing, for a lease to list. */
  List<ObjectClass> standingClasses();

  /** Until the isolation limit past the last standing; 0 while the disks are in doubt. */
  long savingLeftNanos();

  /** Whether that has not run out, and some owner's lease may still rest on this host's. */
  boolean maySave();

  /**
   * One of the few hosts through which this one reaches a seat's cluster; null if none is known.
   */
  @Nullable Address contact(Seat seat);

  /**
   * Calls any host of the seat's cluster, and more if that is slow, so it must be safe to repeat.
   */
  <R extends Message> Async<R> call(Seat seat, Message request, Class<R> reply, long timeoutNanos);

  /** Reports whether a call through a contact was answered, so that a silent one is passed over. */
  void contacted(Seat seat, Address contact, boolean answered);

  /** Whether the cluster has not been heard of lately. A hint: nothing safe depends on it. */
  boolean seemsDark(Seat seat);

  /** The measured round trip from this cluster; a cautious guess until there is one. */
  long roundTripNanos(Seat seat);

  /** Spreads the facts to every host, where each lasts until the configuration drops its list. */
  void announce(List<Drained> facts);

  /** On the controller's leader: tells every host that this cluster's handover is getting on. */
  void announceHeadway();

  /** Says that the archive has every change of this cluster, which was retired by that version. */
  void announceArchived(long version);

  /**
   * Whether a superseded list is known to be finished: drained by its holder or by all of its
   * standbys, or for the directory by a majority, or covered by a fact about a later list.
   */
  boolean finished(ListChain chain, KeeperList list);
}
