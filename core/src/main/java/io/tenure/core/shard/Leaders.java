package io.tenure.core.shard;

import io.tenure.core.port.Ports;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shards that this host leads: follows the map, and tells the controller how terms go. */
final class Leaders {
  private static final Logger LOG = LoggerFactory.getLogger(Leaders.class);
  private static final long UNREADABLE_RETRY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Ports ports;
  private final MapLedger map;
  private final Replicas replicas;
  private final Outbox outbox;
  private final Admission admission;
  private final Long2ObjectMap<Leader> byShard = new Long2ObjectLinkedOpenHashMap<>();
  private final Tail.Budget budget = Tail.Budget.forHost();
  private final Reports reports;
  private final List<Consumer<Primary>> listeners = new ArrayList<>();

  Leaders(Ports ports, MapLedger map, Replicas replicas, Outbox outbox, Admission admission) {
    this.ports = ports;
    this.map = map;
    this.replicas = replicas;
    this.outbox = outbox;
    this.admission = admission;
    reports = new Reports(ports.scheduler(), map);
  }

  @Nullable Primary primary(long shard) {
    Leader leader = byShard.get(shard);
    return leader == null ? null : leader.spell();
  }

  boolean leads(long shard) {
    return byShard.containsKey(shard);
  }

  List<Primary> primaries() {
    return byShard.values().stream().<Primary>map(Leader::spell).filter(Objects::nonNull).toList();
  }

  void onServe(Consumer<Primary> listener) {
    listeners.add(listener);
  }

  /** Starts, carries on or stops leading a shard, as the map now says. */
  void follow(ShardId shard) {
    ShardState state = map.state(shard);
    if (state == null || !Terms.is(Terms.primary(state), ports.self())) {
      resign(shard.packed());
      return;
    }
    ShardTerm term = Terms.latest(state);
    Replica replica = replicas.findOrCreate(shard.packed());
    if (term.getNumber() > replica.promised()) {
      if (Terms.startsOver(state)) {
        // What is left of the shard here may have gaps that nobody can fill.
        resign(shard.packed());
        replicas.drop(replica);
        replica = replicas.findOrCreate(shard.packed());
      }
      enter(replica, term);
    }
    Leader leader = byShard.get(shard.packed());
    if (leader != null && leader.term().getNumber() == term.getNumber()) {
      if (!state.hasNext()) {
        leader.opened();
      }
      report(leader);
    }
  }

  void resign(long shard) {
    Leader leader = byShard.remove(shard);
    if (leader != null) {
      ports.probe().count("shard_primary_resigned");
      leader.resign();
    }
  }

  /** The replica gained records, or was found to have lost one. */
  void coverageChanged(Replica replica) {
    Leader leader = byShard.get(replica.id.packed());
    if (leader != null) {
      report(leader);
      leader.advance();
    }
  }

  void sweep() {
    List.copyOf(byShard.values()).forEach(Leader::sweep);
    outbox.dropUnusedLinks();
  }

  int uncommitted() {
    return budget.entries();
  }

  Outbox outbox() {
    return outbox;
  }

  Admission admission() {
    return admission;
  }

  Probe probe() {
    return ports.probe();
  }

  boolean hasFormerMembers(ShardId shard) {
    ShardState state = map.state(shard);
    return state == null || state.getFormerCount() > 0;
  }

  void announce(Primary spell) {
    listeners.forEach(listener -> listener.accept(spell));
  }

  void report(Leader leader) {
    reports.check(leader);
  }

  private void enter(Replica replica, ShardTerm term) {
    long shard = replica.id.packed();
    Leader leader = byShard.get(shard);
    if (leader == null) {
      leader = new Leader(this, replica, budget);
      byShard.put(shard, leader);
    }
    try {
      leader.enter(term);
    } catch (Refusal damaged) {
      LOG.warn("Cannot lead shard {}: {}", replica.id, damaged.reason());
      ports.probe().count("shard_tail_unreadable");
      resign(shard);
      reports.decline(replica.id, term.getNumber());
      // If no other member can lead, a copy may yet mend the damage.
      ports.scheduler().after(UNREADABLE_RETRY_NANOS, () -> follow(replica.id));
    }
  }
}
