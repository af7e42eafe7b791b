package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.ShardLoop;
import io.tenure.core.config.GroupView;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.history.Feeds;
import io.tenure.core.history.Remains;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ArchivePlace;
import io.tenure.core.wire.Configuration;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A host's part of {@code tenure history erase}, which asks until it is done. */
public final class PurgeRoutes implements RouteSet {
  private static final int MOST_REMEMBERED = 64;
  private static final int LONGEST_PLACE = 4096;

  private final LinkedHashMap<Long, Async<Done>> purges = new LinkedHashMap<>();

  /** An object whose states up to a generation must go. */
  public record Erased(String className, String id, long generation) {}

  /** An archive that lists erased objects. */
  public record ErasureList(long archive, String place) {}

  /** The same number means the same wish. */
  public record Wish(long number, List<Erased> objects) {}

  /** What the host still waits for; nothing once it is done. */
  public record Progress(@Nullable String awaited) {}

  @Override
  public Side side() {
    return Side.SHARDS;
  }

  @Override
  public void addTo(Router router, Node node) {
    router.post(
        "/v1/archive/erasures",
        Role.OPERATOR,
        ErasureList.class,
        (call, list) -> note(node, list, call.principal()));
    router.post(
        "/v1/archive/purge",
        Role.OPERATOR_STEP,
        Wish.class,
        (call, wish) -> {
          Addressee.require(node, call);
          Async<Done> purge = purges.computeIfAbsent(wish.number(), _ -> begin(node, wish));
          if (purges.size() > MOST_REMEMBERED) {
            purges.pollFirstEntry();
          }
          Refusal notYet = purge.refusal();
          if (notYet != null) {
            purges.remove(wish.number());
            return Async.of(new Progress(notYet.reason()));
          }
          return Async.of(new Progress(purge.isDone() ? null : "it is going through its log"));
        });
  }

  /** A tombstone can be forgotten or lost, so it is the configuration that tells a restore. */
  private static Async<Done> note(Node node, ErasureList list, String author) {
    GroupView group = node.loop().views().current().group();
    if (list.archive() == 0 || list.place().length() > LONGEST_PLACE) {
      throw new Refusal(ErrorCode.INVALID, "that is not as `tenure history erase` sends it");
    }

    Configuration held = group.configuration();
    if (held.getErasuresList().stream().anyMatch(each -> each.getId() == list.archive())) {
      return Async.DONE;
    }
    var archive = ArchivePlace.newBuilder().setId(list.archive()).setPlace(list.place()).build();
    return node.loop()
        .control()
        .change(new ConfigChange.NoteErasures(archive), held.getVersion(), author)
        .map(_ -> Done.DONE);
  }

  private static Async<Done> begin(Node node, Wish wish) {
    Feeds feeds = node.objects().feeds();
    var byShard = new HashMap<ShardId, Map<String, Long>>();
    for (Erased each : wish.objects()) {
      byShard
          .computeIfAbsent(feeds.shardOf(each.className(), each.id()), _ -> new HashMap<>())
          .merge(each.id(), each.generation(), Math::max);
    }
    return node.loop().askAll(loop -> purge(loop, byShard)).map(_ -> Done.DONE);
  }

  private static Async<Done> purge(ShardLoop loop, Map<ShardId, Map<String, Long>> byShard) {
    var remains = new Remains(loop.store(), loop.work());
    return Async.all(
            byShard.entrySet().stream()
                .map(each -> remains.requireNone(each.getKey(), each.getValue()))
                .toList())
        .then(
            _ -> {
              var purged = new Async<Done>();
              loop.store().purge(() -> purged.complete(Done.DONE));
              return purged;
            });
  }
}
