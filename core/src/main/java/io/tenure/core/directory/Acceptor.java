package io.tenure.core.directory;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Places;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.KeyBatch;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.DirectoryEntryOrBuilder;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This cluster as a member of directory slots. Every answer is the entry as it stands afterwards.
 */
public final class Acceptor {
  /** Open to every proposer without preparing, and below all other ballots. */
  static final long FAST_BALLOT = 1;

  /** Marks rise only within an era, as a loss can make an id forget its last. */
  private static final Comparator<DirectoryEntryOrBuilder> ERASURES =
      Comparator.comparingInt(DirectoryEntryOrBuilder::getErasedEra)
          .thenComparingLong(DirectoryEntryOrBuilder::getErasedMs);

  private final ConfigView configView;

  public Acceptor(ConfigView configView) {
    this.configView = configView;
  }

  public void serve(ClusterRpc rpc) {
    rpc.serve(ClusterRequest.KindCase.DIRECTORY, this::answer);
    rpc.serveParcels(ClusterRequest.KindCase.DIRECTORY, this::answerAll);
  }

  static Refusal outbid() {
    return new Refusal(ErrorCode.CONFLICT, "another cluster is deciding the same name");
  }

  /** Copies the other's hint, and its mark of erasure, where they are the later. */
  static DirectoryEntry.Builder raiseHint(DirectoryEntry.Builder entry, DirectoryEntry other) {
    if (ERASURES.compare(other, entry) > 0) {
      entry.setErasedEra(other.getErasedEra()).setErasedMs(other.getErasedMs());
    }
    return other.getHintGeneration() > entry.getHintGeneration()
        ? entry.setHintSeat(other.getHintSeat()).setHintGeneration(other.getHintGeneration())
        : entry;
  }

  /** The entry as it counts under this configuration: only its hint outlives a write-off. */
  public static DirectoryEntry inForce(ConfigView configView, String name, DirectoryEntry entry) {
    return countedSince(configView.losses().entrySince(name), entry);
  }

  private static DirectoryEntry countedSince(long since, DirectoryEntry entry) {
    return entry.getSince() >= since
        ? entry
        : raiseHint(DirectoryEntry.newBuilder().setSince(since), entry).build();
  }

  private Async<ClusterAnswer> answer(ServedShard served, ClusterRequest request) {
    DirectoryCall call = request.getDirectory();
    ListChain chain = configView.chain(served.table(), request.getSubject());
    KeeperList current = ConfigView.current(chain);
    ByteString key;
    Async<Done> pinned;
    if (call.getStep() == DirectoryCall.Step.READ_EARLIER) {
      KeeperList asked = ConfigView.list(chain, call.getEarlier());
      if (asked != null) {
        configView.losses().requireMemory(request.getToSeat(), asked, served);
      }
      key = key(request, call.getEarlier());
      // Members vote only in the current list, so pinning the configuration seals the earlier ones.
      pinned = served.pin(configView.version());
    } else {
      key = key(request, Places.keyIndex(current));
      // No later primary may change or remove the entry under a configuration without this list.
      pinned =
          call.getStep() == DirectoryCall.Step.LOOK
              ? Async.DONE
              : served.pin(current.getInPlaceSince());
    }
    return pinned.then(done -> served.withKeyLock(key, () -> vote(served, key, request)));
  }

  /** Takes a parcel of decisions, or of fast ballots. Gives the names that it did not agree to. */
  private Async<Set<String>> answerAll(ServedShard served, ClusterRequest request) {
    KeeperList current = ConfigView.current(configView.chain(served.table(), request.getSubject()));
    return served
        .pin(current.getInPlaceSince())
        .then(
            pinned ->
                served.withFreeKeys(
                    batch -> {
                      // The request names one of the items, and all are of one shard.
                      requireUpToDate(served, request);
                      return voteAll(batch, request, Places.keyIndex(current));
                    }));
  }

  private Async<Set<String>> voteAll(KeyBatch batch, ClusterRequest request, int list) {
    var left = new HashSet<String>();
    for (Parcel.Item item : request.getParcel().getItemsList()) {
      ByteString key = key(request, list, item.getId());
      DirectoryEntry stored = batch.takeAndRead(key, DirectoryEntry.getDefaultInstance());
      DirectoryEntry before = stored == null ? null : inForce(configView, item.getId(), stored);
      if (before == null || item.getEntry().getSince() != before.getSince()) {
        left.add(item.getId());
        continue;
      }
      DirectoryEntry after = next(before, request.getDirectory(), item.getEntry());
      if (!after.equals(before)) {
        batch.note(key, after);
      }
      boolean counts = after.getDecided() || after.getBallot() == FAST_BALLOT;
      if (!counts || after.getFirstHome() != item.getEntry().getFirstHome()) {
        left.add(item.getId());
      }
    }
    return batch.commitOrConfirm().map(committed -> left);
  }

  private void requireUpToDate(ServedShard served, ClusterRequest request) {
    KeeperList current = ConfigView.current(configView.chain(served.table(), request.getSubject()));
    if (current.getIndex() != request.getList()) {
      throw Refusals.superseded();
    }
    DirectoryCall call = request.getDirectory();
    if (!Places.isInPlace(current) || call.getStep() == DirectoryCall.Step.LEARN) {
      return;
    }
    // A spare cluster may still run 0.2, and can import. It would ask too few of the old keepers.
    if (!call.hasOldestList() && call.getStep() != DirectoryCall.Step.LOOK) {
      throw Refusals.unavailable("the group has been upgraded, and the host that asks has not");
    }
    if (call.getOldestList() < current.getIndex()) {
      Keeping.requireOpen(configView, served, request.getSubject(), call.getOldestList());
    }
  }

  private Async<ClusterAnswer> vote(ServedShard served, ByteString key, ClusterRequest request) {
    requireUpToDate(served, request);
    DirectoryCall call = request.getDirectory();
    DirectoryEntry before = read(served, key, request);
    DirectoryEntry offered = countedSince(before.getSince(), call.getEntry());
    if (call.getStep() != DirectoryCall.Step.LEARN
        && call.getEntry().getSince() != before.getSince()) {
      throw Refusals.superseded();
    }
    if (call.getStep() != DirectoryCall.Step.LEARN
        && call.hasOldestList()
        && call.getOldestList() < request.getList()) {
      Keeping.requireRemembered(served, request.getSubject(), call.getOldestList(), before);
    }
    if (call.getStep() == DirectoryCall.Step.PREPARE && !mayPromise(before, call)) {
      Keeping.recall(configView, request.getSubject(), before.getOldestList());
      throw outbid();
    }
    DirectoryEntry after = next(before, call, offered);
    var answer = ClusterAnswer.newBuilder().setEntry(after).build();
    if (!after.equals(before)) {
      return served
          .primary()
          .commit(new Change.Note(key, after.toByteString()))
          .map(done -> answer);
    }
    if (Carrier.isChosen(before)) {
      return Async.of(answer);
    }
    DirectoryEntry chosen =
        call.getStep() == DirectoryCall.Step.LOOK ? chosenEarlier(served, request) : null;
    return chosen == null
        ? served.confirm().map(done -> answer)
        : Async.of(
            ClusterAnswer.newBuilder()
                .setEntry(raiseHint(Carrier.carried(chosen), before))
                .build());
  }

  /**
   * Two proposers may draw the same ballot; only the first is promised it. And a proposer reads the
   * fast votes of its oldest list, so that list must not be older than the one they were cast
   * under.
   */
  private static boolean mayPromise(DirectoryEntry entry, DirectoryCall call) {
    return entry.getDecided()
        || (call.getEntry().getBallot() > entry.getPromised()
            && call.getOldestList() >= entry.getOldestList());
  }

  /** Most members stay when a list changes, and can answer for a name that is not carried yet. */
  private @Nullable DirectoryEntry chosenEarlier(ServedShard served, ClusterRequest request) {
    for (KeeperList list :
        configView.unfinished(configView.chain(served.table(), request.getSubject()))) {
      DirectoryEntry entry = read(served, key(request, Places.keyIndex(list)), request);
      if (Carrier.isChosen(entry)) {
        return entry;
      }
    }
    return null;
  }

  private DirectoryEntry read(ServedShard served, ByteString key, ClusterRequest request) {
    return inForce(
        configView, request.getId(), served.read(key, DirectoryEntry.getDefaultInstance()));
  }

  private static ByteString key(ClusterRequest request, int list) {
    return key(request, list, request.getId());
  }

  private static ByteString key(ClusterRequest request, int list, String name) {
    return new Key(Key.Kind.DIRECTORY, request.getSubject(), list, name).bytes();
  }

  private static DirectoryEntry next(
      DirectoryEntry entry, DirectoryCall call, DirectoryEntry offered) {
    DirectoryEntry.Builder next = raiseHint(entry.toBuilder(), offered);
    if (entry.getDecided()) {
      return next.build();
    }
    long ballot = offered.getBallot();
    switch (call.getStep()) {
      case PREPARE -> next.setPromised(ballot);
      case ACCEPT -> {
        if (ballot >= entry.getPromised() && ballot > entry.getBallot()) {
          next.setPromised(ballot).setBallot(ballot).setFirstHome(offered.getFirstHome());
        }
        if (ballot == FAST_BALLOT) {
          next.setOldestList(Math.max(entry.getOldestList(), call.getOldestList()));
        }
      }
      case LEARN -> {
        if (offered.getDecided()) {
          next.clearPromised()
              .clearBallot()
              .clearOldestList()
              .setFirstHome(offered.getFirstHome())
              .setDecided(true);
        }
      }
      case LOOK, READ_EARLIER, UNRECOGNIZED -> {}
    }
    return next.build();
  }
}
