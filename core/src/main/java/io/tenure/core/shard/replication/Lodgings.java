package io.tenure.core.shard.replication;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.Need;
import io.tenure.core.wire.LodgedGrant;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.TermProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One primary's dealings with the grants that are <em>lodged</em> in the shard map. Such a grant is
 * answered though no member may have it yet. That is safe, since the map takes it only from the
 * latest term, so each later primary finds it there, and commits it before it serves.
 *
 * <p>Its object stays locked until it has committed. So it is outstanding for exactly as long as
 * the record is the one that it was made on.
 */
final class Lodgings {
  private final Primary primary;
  private final Primaries host;
  private final Map<LodgedGrant, Pending> asked = new HashMap<>();

  /** Those that it could not restore, as their records were ruined. */
  private List<LodgedGrant> postponed = List.of();

  Lodgings(Primary primary, Primaries host) {
    this.primary = primary;
    this.host = host;
  }

  void lodge(Pending grant) {
    ShardEntry entry = Objects.requireNonNull(grant.entry());
    LodgedGrant lodged =
        LodgedGrant.newBuilder()
            .setKey(entry.getKey())
            .setHead(entry.getHead())
            .setMadeOn(primary.disk.position(entry.getKey()))
            .build();
    asked.put(lodged, grant);
    host.reports().send(report().addLodge(lodged).build());
  }

  /** The map has changed. */
  void answerThoseLodged() {
    if (asked.isEmpty()) {
      return;
    }
    for (LodgedGrant lodged : host.lodged(primary.shard)) {
      Pending grant = asked.remove(lodged);
      if (grant != null && grant.overtakes()) {
        primary.count("shard_grant_lodged");
        grant.overtake();
      }
    }
  }

  /** With no tail and no gaps: appends those that the shard lacks. Says whether it may serve. */
  boolean restore() {
    List<LodgedGrant> lodged = host.lodged(primary.shard);
    postponed = lodged.stream().filter(grant -> !isRecordKnown(grant)).toList();
    List<LodgedGrant> lacking =
        lodged.stream().filter(grant -> isRecordKnown(grant) && isOutstanding(grant)).toList();
    for (LodgedGrant grant : lacking) {
      primary.count("shard_lodged_grant_restored");
      primary.append(
          new Change.Amend(grant.getKey(), grant.getHead()),
          primary.needsBody(grant.getKey()),
          false);
      var _ = primary.await(grant.getSerializedSize(), Need.MEMBERS);
    }
    return lacking.isEmpty();
  }

  /** A ruined record may be mended at any moment, and must not be read without its grant. */
  boolean isPostponed(ByteString key) {
    return postponed.stream().anyMatch(grant -> grant.getKey().equals(key));
  }

  boolean hasPostponed() {
    return !postponed.isEmpty();
  }

  /** Whether such a record has been mended or given up, so that it must {@link #restore} again. */
  boolean canRestoreMore() {
    return hasPostponed() && postponed.stream().anyMatch(this::isRecordKnown);
  }

  /** While it serves, about once a second: has the map forget those that have committed. */
  void tidy() {
    asked.values().removeIf(grant -> !grant.overtakes());
    List<LodgedGrant> lodged = host.lodged(primary.shard);
    if (lodged.isEmpty()) {
      return;
    }
    List<LodgedGrant> over =
        lodged.stream().filter(grant -> isRecordKnown(grant) && !isOutstanding(grant)).toList();
    if (!over.isEmpty()) {
      host.reports().send(report().addAllForget(over).build());
    }
  }

  private boolean isOutstanding(LodgedGrant grant) {
    return primary.disk.position(grant.getKey()) == grant.getMadeOn();
  }

  private boolean isRecordKnown(LodgedGrant grant) {
    try {
      primary.replica.damage().requireKnown(grant.getKey());
      return true;
    } catch (Refusal ruined) {
      return false;
    }
  }

  private TermProgress.Builder report() {
    return TermProgress.newBuilder().setShard(primary.shard).setTerm(primary.term().getNumber());
  }
}
