package io.tenure.core.view;

import static java.util.Objects.requireNonNull;

import io.tenure.core.config.GroupView;
import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.LongMap;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.session.LiveSessions;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.Ids;
import org.jspecify.annotations.Nullable;

/**
 * All that the code which serves shards knows of its cluster. Immutable. The hosts, shards and
 * sessions are as of one position in the controller's log.
 *
 * @param clusterId 0 until this host belongs to a cluster
 * @param shardCount in each class; 0 until known
 * @param floor see {@link Controller#clusterRuns}
 * @param leftBehind whether this host knows of a rebuild that all this is from before
 * @param rebuilding whether a rebuild has yet to let the shards open
 * @param shards by packed id
 * @param sealedBelow every term below this is sealed on each host that has this view
 * @param groupIfAny null only where shards are run without a group, as some tests do
 */
public record ClusterView(
    long clusterId,
    long position,
    int shardCount,
    Release floor,
    @Nullable Address leader,
    boolean leftBehind,
    boolean rebuilding,
    Hosts hosts,
    LongMap<ShardState> shards,
    long sealedBelow,
    LiveSessions sessions,
    Hints hints,
    @Nullable GroupView groupIfAny) {

  public GroupView group() {
    return requireNonNull(groupIfAny);
  }

  /** Read what is new regardless; only send it or store it if this is true. */
  public boolean clusterRuns(Release release) {
    return floor.atLeast(release);
  }

  public @Nullable ShardState shard(long packed) {
    return shards.get(packed);
  }

  /** Whether the session is live, or else dead for good. If not, see {@link Control#sessions}. */
  public boolean knowsOf(long session) {
    long opened = Ids.positionOf(session);
    return (opened <= position && opened >= sessions.recoveredAt())
        || sessions.live(session) != null
        || LiveSessions.isForeign(session, group().configuration(), clusterId);
  }
}
