package io.tenure.core.record;

import com.google.protobuf.Message;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the shard of a name: its served shard if this host serves it, else the host that does. */
public final class ServedShards {
  private final Ports ports;
  private final Messenger messenger;
  private final ConfigView configView;
  private final Shards shards;
  private final RuinedPins ruinedPins;
  private final ForwardWatch forwards;
  private final KeyLocks locks;
  private final Long2ObjectMap<ServedShard> servedShards = new Long2ObjectOpenHashMap<>();
  private final Map<PrimaryHandle, Long> servedSince = new HashMap<>();
  private Consumer<ServedShard> openListener = _ -> {};

  public ServedShards(Ports ports, Messenger messenger, ConfigView configView, Shards shards) {
    this.ports = ports;
    this.messenger = messenger;
    this.configView = configView;
    this.shards = shards;
    locks = new KeyLocks(ports.scheduler());
    forwards = new ForwardWatch(ports.scheduler(), configView.views(), shards);
    ruinedPins = new RuinedPins(configView);
    shards.onServe(this::servedSince);
  }

  /** Told of each shard before anything is done with it here. It may refuse, as a read may. */
  public void onOpen(Consumer<ServedShard> listener) {
    openListener = openListener.andThen(listener);
  }

  public ShardId shardOf(int table, long hash) {
    return new ShardId(table, Ids.shard(hash, configView.view().shardCount()));
  }

  /** Where a shard's range of hashes begins, and so where that of the one before it ends. */
  public long firstHash(int shardIndex) {
    return Math.ceilDiv((long) shardIndex << 32, shardCount());
  }

  /** Whether this host has been judged sick, so that requests had better go through others. */
  boolean isSetAside() {
    return configView.view().hints().setAside().contains(ports.self().name());
  }

  /** Refuses until this host has caught up with its controller, or work would cover no shard. */
  public int shardCount() {
    if (configView.view().shardCount() == 0) {
      throw Refusals.unavailable("the host has yet to catch up with its controller");
    }
    return configView.view().shardCount();
  }

  @Nullable Address primaryAddress(ShardId shard) {
    return shards.primaryAddress(shard);
  }

  /** See {@link Shards#failover}. */
  public @Nullable Async<Done> failover(ShardId shard) {
    return shards.failover(shard);
  }

  /** Null unless this host serves the shard. */
  public @Nullable ServedShard at(ShardId shard) {
    ServedShard served = servedShards.get(shard.packed());
    if (served == null || !served.serving()) {
      PrimaryHandle primary = shards.primary(shard);
      if (primary == null) {
        return null;
      }
      ruinedPins.requireSound(primary);
      var opened = new ServedShard(primary, locks, shards.givenUpIn(shard), servedSince(primary));
      openListener.accept(opened);
      servedShards.put(shard.packed(), opened);
      primary.onEnd(() -> servedShards.remove(shard.packed(), opened));
      primary.onEnd(opened::refuseWaits);
      served = opened;
    }
    if (configView.view().leftBehind()) {
      throw Refusals.unavailable("this host's cluster is being rebuilt, or was rebuilt without it");
    }
    String doubt = configView.group().doubtAboutDisks();
    if (doubt != null) {
      throw Refusals.unavailable("%s serves nothing, as %s".formatted(ports.self(), doubt));
    }
    if (served.leastVersion() > configView.version()) {
      configView.control().catchUpWithGroup(served.leastVersion());
      throw Refusals.unavailable("this host is catching up with the configuration");
    }
    return served;
  }

  private long servedSince(PrimaryHandle primary) {
    return servedSince.computeIfAbsent(
        primary,
        _ -> {
          primary.onEnd(() -> servedSince.remove(primary));
          return configView.view().position();
        });
  }

  /**
   * Passes a request on to the shard's primary. It is {@code UNKNOWN} as soon as another host is.
   *
   * @param forwarded whether it was passed on already, in which case it is refused
   */
  public <R extends Message> Async<R> forward(
      ShardId shard, boolean forwarded, Message request, Class<R> replyType, int timeoutMs) {
    return forwards.watch(shard, forwardUnwatched(shard, forwarded, request, replyType, timeoutMs));
  }

  <R extends Message> Async<R> forwardUnwatched(
      ShardId shard, boolean forwarded, Message request, Class<R> replyType, int timeoutMs) {
    Address address = shards.primaryAddress(shard);
    if (address == null || address.isSameLoop(ports.self().address())) {
      throw Refusals.unavailable(shards.whyUnavailable(shard));
    }
    if (forwarded) {
      throw Refusals.unavailable("shard " + shard + " is changing its primary");
    }
    return messenger.call(address, request, replyType, TimeUnit.MILLISECONDS.toNanos(timeoutMs));
  }
}
