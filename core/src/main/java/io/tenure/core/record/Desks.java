package io.tenure.core.record;

import com.google.protobuf.Message;
import io.tenure.core.config.Group;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.Primary;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.protocol.Ids;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the shard of a name: its desk if this host serves it, else the host that does. */
public final class Desks {
  private final Ports ports;
  private final Messenger messenger;
  private final Controller controller;
  private final Group group;
  private final Shards shards;
  private final Long2ObjectMap<Desk> desks = new Long2ObjectOpenHashMap<>();

  public Desks(
      Ports ports, Messenger messenger, Controller controller, Group group, Shards shards) {
    this.ports = ports;
    this.messenger = messenger;
    this.controller = controller;
    this.group = group;
    this.shards = shards;
  }

  public ShardId shardOf(int table, long hash) {
    return new ShardId(table, Ids.shard(hash, controller.shardCount()));
  }

  public int shardCount() {
    return controller.shardCount();
  }

  /** See {@link Shards#interregnum}. */
  public @Nullable Async<Done> interregnum(ShardId shard) {
    return shards.interregnum(shard);
  }

  /** Null unless this host serves the shard. */
  public @Nullable Desk at(ShardId shard) {
    Desk desk = desks.get(shard.packed());
    if (desk == null || !desk.serving()) {
      Primary primary = shards.primary(shard);
      if (primary == null) {
        return null;
      }
      var opened = new Desk(primary, ports.scheduler(), shards.givenUpIn(shard));
      desks.put(shard.packed(), opened);
      primary.onEnd(() -> desks.remove(shard.packed(), opened));
      desk = opened;
    }
    if (desk.leastVersion() > group.configuration().getVersion()) {
      group.catchUp(desk.leastVersion());
      throw Refusals.unavailable("this host is catching up with the configuration");
    }
    return desk;
  }

  /**
   * Passes a request on to the shard's primary. It is {@code UNKNOWN} as soon as another host is.
   *
   * @param forwarded whether it was passed on already, in which case it is refused
   */
  public <R extends Message> Async<R> forward(
      ShardId shard, boolean forwarded, Message request, Class<R> replyType, int timeoutMs) {
    Address address = shards.primaryAddress(shard);
    return Watch.over(
        ports.scheduler(),
        forwardUnwatched(shard, forwarded, request, replyType, timeoutMs),
        () -> !Objects.equals(address, shards.primaryAddress(shard)));
  }

  <R extends Message> Async<R> forwardUnwatched(
      ShardId shard, boolean forwarded, Message request, Class<R> replyType, int timeoutMs) {
    Address address = shards.primaryAddress(shard);
    if (address == null) {
      throw Refusals.unavailable(shards.whyUnavailable(shard));
    }
    if (forwarded || address.equals(ports.self().address())) {
      throw Refusals.unavailable("shard " + shard + " is changing its primary");
    }
    return messenger.call(address, request, replyType, TimeUnit.MILLISECONDS.toNanos(timeoutMs));
  }
}
