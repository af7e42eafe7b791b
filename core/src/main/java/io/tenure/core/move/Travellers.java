package io.tenure.core.move;

import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PageAnswer;
import io.tenure.core.wire.PageRequest;
import io.tenure.protocol.Ids;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Survey} of a whole shard's names at once, for the rush that follows a dark cluster's
 * retirement. Every joined cluster lists the names that have ever moved, with their generations. A
 * stranded name that nobody lists at a later generation needs no survey of its own.
 *
 * <p>The lists stay true while the configuration stands: from now on an object leaves the dark
 * cluster only through its heir, which then no longer says {@code STRANDED}.
 */
public final class Travellers {
  private static final long KEPT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int SHARDS_AT_ONCE = 8;

  /** About 10 MB. A host that would need more goes on surveying name by name. */
  private static final int MAX_NAMES = 400_000;

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final ServedShards servedShards;
  private final Arrivals arrivals;
  private final Map<ShardId, Roll> rolls = new HashMap<>();
  private int reading;
  private int names;

  private static final class Roll {
    final long version;

    /** The highest generation, by the name's hash. A clash only costs a survey. */
    final Int2LongOpenHashMap generations = new Int2LongOpenHashMap(0);

    boolean whole;

    Roll(long version) {
      this.version = version;
    }
  }

  public Travellers(
      Ports ports,
      ConfigView configView,
      ClusterRpc rpc,
      ServedShards servedShards,
      Arrivals arrivals) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.servedShards = servedShards;
    this.arrivals = arrivals;
  }

  /** Whether it is known that no seat has anything later than the lead that is stranded. */
  boolean rulesOut(int table, String id, Lead stranded) {
    long hash = Ids.hash(id);
    Roll roll = rolls.get(servedShards.shardOf(table, hash));
    return roll != null
        && roll.whole
        && roll.version == configView.version()
        && roll.generations.get((int) hash) <= stranded.generation();
  }

  /** Begins to read the lists for the name's shard, unless that is under way or cannot be done. */
  void request(int table, String id) {
    ShardId shard = servedShards.shardOf(table, Ids.hash(id));
    Roll earlier = rolls.get(shard);
    if ((earlier != null && earlier.version == configView.version())
        || reading >= SHARDS_AT_ONCE
        || !listsWouldStayTrue(table)) {
      return;
    }
    var roll = new Roll(configView.version());
    forget(shard, earlier);
    rolls.put(shard, roll);
    reading++;
    var range =
        PageRequest.newBuilder()
            .setTravellers(true)
            .setHash(servedShards.firstHash(shard.index()))
            .setEndHash(servedShards.firstHash(shard.index() + 1))
            .build();
    Async<Boolean> whole =
        Async.all(
                configView.joined().stream()
                    .map(seat -> read(seat.getId(), shard, range, roll))
                    .toList())
            .handle(all -> Async.of(true), refusal -> Async.of(false));
    whole.always(
        () -> {
          reading--;
          roll.whole = whole.now();
          ports.probe().count(roll.whole ? "travellers_listed" : "travellers_unknown");
          long keptNanos = roll.whole || names > MAX_NAMES ? KEPT_NANOS : RETRY_NANOS;
          ports.scheduler().after(keptNanos, () -> forget(shard, roll));
        });
  }

  /**
   * A handover brings records that no list has shown. If it is the dark cluster's own, that matters
   * only to a name that had moved between two of its seats, which the heir alone finds unaided.
   */
  private boolean listsWouldStayTrue(int table) {
    List<ListChain> open =
        configView.group().configuration().getChainsList().stream()
            .filter(chain -> chain.getTable() == table && !configView.unfinished(chain).isEmpty())
            .toList();
    long clusters =
        open.stream()
            .flatMap(chain -> configView.unfinished(chain).stream())
            .map(list -> configView.seat(ConfigView.holder(list)).getClusterId())
            .distinct()
            .count();
    return clusters == 1
        && (open.size() == 1 || arrivals.holds(table, open.getFirst().getSubject()));
  }

  private Async<Done> read(int seat, ShardId shard, PageRequest range, Roll roll) {
    return rpc.ask(seat, ClusterRequest.newBuilder().setTable(shard.table()).setPage(range))
        .then(
            answer -> {
              PageAnswer page = answer.getPage();
              if (rolls.get(shard) != roll || names > MAX_NAMES) {
                throw Refusals.unavailable("the list is outdated, or too long");
              }
              page.getListedList().forEach(listed -> note(roll, listed));
              if (page.getCursor() != 0) {
                return read(
                    seat, shard, range.toBuilder().setCursor(page.getCursor()).build(), roll);
              }
              // The other cluster's shards may be smaller than this one's.
              PageRequest rest =
                  range.toBuilder().clearCursor().setHash(page.getNextHash()).build();
              return rest.getHash() < rest.getEndHash()
                  ? read(seat, shard, rest, roll)
                  : Async.DONE;
            });
  }

  private void note(Roll roll, PageAnswer.Listed listed) {
    long generation = listed.hasHead() ? listed.getHead().getGeneration() : Long.MAX_VALUE;
    names -= roll.generations.size();
    roll.generations.mergeLong((int) Ids.hash(listed.getId()), generation, Math::max);
    names += roll.generations.size();
  }

  private void forget(ShardId shard, @Nullable Roll roll) {
    if (roll != null && rolls.remove(shard, roll)) {
      names -= roll.generations.size();
    }
  }
}
