package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.SendStamp;
import io.tenure.core.wire.ShardMark;
import io.tenure.core.wire.StandbyCopy;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** This cluster as the keeper of other clusters' {@code survive: cluster} records. */
public record Standby(ConfigView configView) {
  /**
   * The order of one record's copies. The sequence begins again when a restore brings back a
   * forgotten id, and the generation is then above all earlier ones.
   */
  public static final Comparator<Head> COPY_ORDER =
      Comparator.comparingLong(Head::getGeneration).thenComparingLong(Head::getSequence);

  private static final Comparator<SendStamp> SEND_ORDER =
      Comparator.comparingLong(SendStamp::getTerm).thenComparingLong(SendStamp::getCount);

  public void serve(ClusterRpc rpc) {
    rpc.serve(
        ClusterRequest.KindCase.COPY,
        (served, request) ->
            request.getCopy().hasPatch()
                ? rpc.memory()
                    .hold(
                        Memory.Use.REQUESTS,
                        request.getCopy().getPatch().getLength(),
                        () -> keep(served, request))
                : keep(served, request));
    rpc.serveParcels(ClusterRequest.KindCase.COPY, this::keepAll);
    rpc.serve(ClusterRequest.KindCase.PURGE, this::purge);
    rpc.serve(
        ClusterRequest.KindCase.CHECK_OPEN,
        (served, request) -> {
          if (request.getForSaving()) {
            served.primary().requireRules();
          }
          return served.confirm().map(done -> requireOpen(served, request));
        });
  }

  /** From now on the shard acknowledges no copy for this list of the seat, or an earlier one. */
  public static Async<Done> seal(ServedShard served, int seat, int index) {
    return served.raise(
        ServedShard.seatMark(seat),
        mark -> mark.setOpenFrom(Math.max(mark.getOpenFrom(), index + 1)));
  }

  private Async<ClusterAnswer> keep(ServedShard served, ClusterRequest request) {
    ByteString key = key(request);
    StandbyCopy copy = request.getCopy();
    return served.withKeyLock(
        key,
        () -> {
          requireOpen(served, request);
          ByteString body = copy.hasPatch() ? CopyPatches.apply(served, key, copy) : copy.getBody();
          if (body == null) {
            return Async.of(CopyPatches.SEND_WHOLE);
          }
          Change.Single change = keeping(served, request, request.getId(), copy.getHead(), body);
          Async<Done> saved =
              change == null ? served.confirm() : served.commit(change, request.getPatient());
          // A seal that was under way commits first, and whoever made it may have missed this copy.
          return saved.map(_ -> requireOpen(served, request));
        });
  }

  private Async<Set<String>> keepAll(ServedShard served, ClusterRequest request) {
    return served.withFreeKeys(
        batch -> {
          requireOpen(served, request);
          var left = new HashSet<String>();
          for (Parcel.Item item : request.getParcel().getItemsList()) {
            BooleanSupplier keep =
                () -> {
                  Change.Single change =
                      keeping(served, request, item.getId(), item.getHead(), item.getBody());
                  if (change != null) {
                    batch.add(change);
                  }
                  return true;
                };
            if (!batch.offer(key(request, item.getId()), keep)) {
              left.add(item.getId());
            }
          }
          return batch.commitOrConfirm().map(_ -> requireOpen(served, request)).map(_ -> left);
        });
  }

  /** What keeps one copy, whose key is locked. Null for a repeat that would add nothing. */
  private Change.@Nullable Single keeping(
      ServedShard served, ClusterRequest request, String id, Head head, ByteString body) {
    ByteString key = key(request, id);
    Head kept = served.readToReplace(key);
    if (COPY_ORDER.compare(kept, head) > 0
        || (kept.getKind() == Head.Kind.NONE && mayBePurged(served, request, id))) {
      throw Refusals.unavailable("the copy was overtaken on its way");
    }
    // A repeat's first try may have reached too few replicas to count.
    return kept.equals(head) && Custody.needsNoCommit(served, key) && has(served, key, body)
        ? null
        : ServedShard.saving(key, head, body);
  }

  /** A state that turns out to be damaged is mended by the copy. */
  private static boolean has(ServedShard served, ByteString key, ByteString body) {
    try {
      return served.primary().body(key, Permit.WITHIN_STEP).equals(body);
    } catch (Refusal damaged) {
      return false;
    }
  }

  /**
   * With no tombstone left to outrank it, a late copy is told by having been sent before a purge.
   */
  private boolean mayBePurged(ServedShard served, ClusterRequest request, String id) {
    ShardMark mark = served.markOfSeat(request.getSubject());
    return configView.minted(id).isPresent()
        && mark.getFinishedBelow() == request.getList()
        && precedesPurge(mark.getPurgesList(), request.getCopy().getStamp());
  }

  private static boolean precedesPurge(List<SendStamp> purges, SendStamp stamp) {
    return purges.stream()
        .anyMatch(p -> p.getShard() == stamp.getShard() && SEND_ORDER.compare(stamp, p) <= 0);
  }

  private Async<ClusterAnswer> purge(ServedShard served, ClusterRequest request) {
    ByteString key = key(request);
    return served.withKeyLock(
        key,
        () -> {
          requireOpen(served, request);
          if (outlivesPurge(served.read(key, Head.getDefaultInstance()), request)) {
            throw Refusals.unavailable("the purge was overtaken on its way");
          }
          return served
              .raise(
                  ServedShard.seatMark(request.getSubject()),
                  request.getPatient(),
                  mark -> notePurge(mark, request))
              .then(
                  noted ->
                      served.primary().head(key) == null
                          ? served.confirm()
                          : served.primary().commit(new Change.Remove(key), request.getPatient()))
              .map(removed -> requireOpen(served, request));
        });
  }

  /** A restore may have brought the id back since. An older host names no generation. */
  private static boolean outlivesPurge(Head kept, ClusterRequest purge) {
    return switch (kept.getKind()) {
      case NONE -> false;
      case DELETED ->
          purge.hasPurgeGeneration() && kept.getGeneration() > purge.getPurgeGeneration();
      default -> true;
    };
  }

  private static ShardMark.Builder notePurge(ShardMark.Builder mark, ClusterRequest request) {
    if (request.getList() > mark.getFinishedBelow()) {
      mark.clearPurges();
    }
    FinishedMark.raise(mark, request.getList());
    SendStamp stamp = request.getPurge();
    if (request.getList() < mark.getFinishedBelow() || precedesPurge(mark.getPurgesList(), stamp)) {
      return mark;
    }
    List<SendStamp> others =
        mark.getPurgesList().stream().filter(p -> p.getShard() != stamp.getShard()).toList();
    return mark.clearPurges().addAllPurges(others).addPurges(stamp);
  }

  private ClusterAnswer requireOpen(ServedShard served, ClusterRequest request) {
    var chain = configView.chain(request.getTable(), request.getSubject());
    var list = ConfigView.list(chain, request.getList());
    ShardMark mark = served.markOfSeat(request.getSubject());
    if (list == null
        || request.getList() < Math.max(mark.getOpenFrom(), mark.getFinishedBelow())
        || configView.finished(chain, list)) {
      throw Refusals.unavailable("the object's records have been handed over");
    }
    // The shard may have forgotten a seal. A holder that is still joined has a later list by now.
    if (Rebuilds.of(configView.group().configuration(), request.getToSeat()) != null) {
      throw Refusals.unavailable("the standby has been rebuilt since the list was made");
    }
    // One that gave up only other records still knows its seals, and which copies are late.
    if (request.hasParcel() || mayHaveForgotten(request, list)) {
      configView.losses().requireMemory(request.getToSeat(), list, served);
    }
    return ClusterRpc.DONE;
  }

  private boolean mayHaveForgotten(ClusterRequest request, KeeperList list) {
    Losses losses = configView.losses();
    // The first test spares each save the second.
    return losses.gone().lost(request.getToSeat(), request.getTable(), Gone.Part.ANY).isWrittenOff()
        && losses
            .missing(request.getTable(), request.getSubject(), request.getId())
            .atMember(list, request.getToSeat())
            .isWrittenOff();
  }

  private static ByteString key(ClusterRequest request) {
    return key(request, request.getId());
  }

  private static ByteString key(ClusterRequest request, String id) {
    return new Key(Key.Kind.COPY, request.getSubject(), request.getList(), id).bytes();
  }
}
