package io.tenure.core.shard.replication;

import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.CommitReceipt;
import io.tenure.core.wire.LodgedGrant;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards that this host leads: follows the map, and tells the controller how terms go. */
public final class Primaries {

  /** After a rebuild, completes once the replica has what it can get for that term. */
  public interface Preparation {
    Async<Done> before(long term, Replica replica);
  }

  private record Gathered(long term, Async<Done> over) {}

  private static final Logger LOG = LoggerFactory.getLogger(Primaries.class);
  private static final long UNREADABLE_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  final Ports ports;

  private final Views views;
  private final Replicas replicas;
  final Outbox outbox;
  final PlacementCheck placementCheck;
  private final Long2ObjectMap<Primary> byShard = new Long2ObjectLinkedOpenHashMap<>();
  private final Tail.Budget budget = new Tail.Budget();
  private final Reports reports;
  final Declines declines;
  final Loans loans;
  final LateGrants lateGrants;
  private final Preparation gathering;
  private final Map<ShardId, Gathered> gathered = new HashMap<>();
  private final List<Consumer<PrimaryHandle>> listeners = new ArrayList<>();
  private Consumer<Supplier<CommitReceipt>> commitListener = _ -> {};

  public Primaries(
      Ports ports,
      Views views,
      Replicas replicas,
      Outbox outbox,
      PlacementCheck placementCheck,
      Reports reports,
      Declines declines,
      Loans loans,
      Preparation gathering) {
    this.ports = ports;

    this.views = views;
    this.replicas = replicas;
    this.outbox = outbox;
    this.placementCheck = placementCheck;
    this.declines = declines;
    this.loans = loans;
    this.gathering = gathering;
    this.reports = reports;
    lateGrants = new LateGrants(ports.scheduler(), views);
  }

  public @Nullable PrimaryHandle primary(long shard) {
    Primary primary = byShard.get(shard);
    return primary == null ? null : primary.handle();
  }

  public boolean leads(long shard) {
    return byShard.containsKey(shard);
  }

  public List<PrimaryHandle> primaries() {
    return byShard.values().stream()
        .<PrimaryHandle>map(Primary::handle)
        .filter(Objects::nonNull)
        .toList();
  }

  public void onServe(Consumer<PrimaryHandle> listener) {
    listeners.add(listener);
  }

  /** Told when a shard commits, and not again until it has fetched that shard's receipt. */
  public void onCommit(Consumer<Supplier<CommitReceipt>> listener) {
    commitListener = listener;
  }

  /** Starts, carries on or stops leading a shard, as the map now says. */
  public void follow(ShardId shard) {
    declines.follow(shard);
    ShardState state = views.current().shard(shard.packed());
    if (state == null || !Terms.is(Terms.primary(state), ports.self())) {
      resign(shard.packed());
      return;
    }
    ShardTerm term = Terms.latest(state);
    Replica replica = replicas.findOrCreate(shard.packed());
    replica.shortRecords().settle(state.getSettledTerm());
    if (term.getNumber() > replica.promised()) {
      if (Terms.startsOver(state)) {
        // What is left of the shard here may have gaps that nobody can fill.
        resign(shard.packed());
        replicas.drop(replica);
        replica = replicas.findOrCreate(shard.packed());
      }
      if (state.getRecovering()) {
        // Its tail may be cut, and this host may have led the shard all along.
        resign(shard.packed());
        if (state.getGivenUpIn() > 0 && isGathering(replica, term.getNumber())) {
          return;
        }
        replica.vouch().dropUnvouched(Terms.savedThrough(state, replica.term()));
      }
      // A rebuilt map may have forgotten terms, and an early one commits without having opened.
      if (state.hasNext() && !state.getRecovering() && !state.hasEarly()) {
        replica.noteLastOpened(state.getOpen().getNumber());
      }
      enter(replica, term);
    }
    Primary primary = byShard.get(shard.packed());
    if (primary != null && primary.term().getNumber() == term.getNumber()) {
      primary.lodgings.answerThoseLodged();
      if (!state.hasNext()) {
        primary.opened();
      }
      report(primary);
    }
  }

  private boolean isGathering(Replica replica, long term) {
    Gathered last = gathered.get(replica.id);
    if (last == null || last.term() != term) {
      last = new Gathered(term, gathering.before(term, replica));
      gathered.put(replica.id, last);
      if (!last.over().isDone()) {
        last.over().always(() -> follow(replica.id));
      }
    }
    return !last.over().isDone();
  }

  public void resign(long shard) {
    Primary primary = byShard.remove(shard);
    if (primary != null) {
      ports.probe().count("shard_primary_resigned");
      primary.resign();
    }
  }

  /** Asks the shard's backups now how they are, and not only with its next entry or tick. */
  public void pollBackups(long shard) {
    Primary primary = byShard.get(shard);
    if (primary != null) {
      primary.ask();
    }
  }

  /** The replica gained records, or was found to have lost one. */
  public void coverageChanged(Replica replica) {
    Primary primary = byShard.get(replica.id.packed());
    if (primary != null) {
      report(primary);
      primary.advance();
      LiveHandle handle = primary.handle();
      if (handle != null) {
        handle.checkDamage();
      }
    }
  }

  public void tick() {
    List.copyOf(byShard.values()).forEach(Primary::tick);
    outbox.tidy();
    loans.tick();
    lateGrants.save();
  }

  public int uncommitted() {
    return budget.entries();
  }

  /** How long a further change would wait behind others for this host's disk. */
  public long diskWaitNanos() {
    return outbox.syncs.waitNanos();
  }

  Reports reports() {
    return reports;
  }

  List<LodgedGrant> lodged(long shard) {
    ShardState state = views.current().shard(shard);
    return state == null ? List.of() : state.getLodgedList();
  }

  /** Whether the shard has former members, for whose copies this term cannot make up. */
  boolean needsFormerMembers(ShardId shard, ShardTerm term) {
    ShardState state = views.current().shard(shard.packed());
    return state == null || (state.getFormerCount() > 0 && !placementCheck.isFullSet(state, term));
  }

  boolean hasFormerMembers(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return state == null || state.getFormerCount() + state.getPlacement().getKeepingCount() > 0;
  }

  /** Until the controller hears that the gaps are filled, it may let the shard be given up. */
  boolean isKnownAsFilling(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    return state != null && state.getPrimaryFilling();
  }

  void committed(Supplier<CommitReceipt> receipt) {
    commitListener.accept(receipt);
  }

  void announce(PrimaryHandle handle) {
    listeners.forEach(listener -> listener.accept(handle));
  }

  void report(Primary primary) {
    reports.check(primary);
  }

  /** Asks that another member lead, if the term has yet to open. */
  void decline(ShardId shard, ShardTerm term, Refusal damaged) {
    LOG.warn("Cannot lead shard {}: {}", shard, damaged.reason());
    ports.probe().count("shard_tail_unreadable");
    reports.decline(shard, term.getNumber());
  }

  private void enter(Replica replica, ShardTerm term) {
    long shard = replica.id.packed();
    Primary primary = byShard.get(shard);
    if (primary == null) {
      primary = new Primary(this, replica, budget);
      byShard.put(shard, primary);
    }
    try {
      primary.enter(term);
    } catch (Refusal damaged) {
      resign(shard);
      decline(replica.id, term, damaged);
      // If no other member can lead, a copy may yet mend the damage, or this one leads after all.
      ports.scheduler().after(UNREADABLE_RETRY_NANOS, () -> follow(replica.id));
    }
  }
}
