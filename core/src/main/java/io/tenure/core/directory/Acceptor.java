package io.tenure.core.directory;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Places;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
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
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Parcel;
import io.tenure.core.wire.ParcelReceipt;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * This cluster as a member of directory slots. Every answer is the entry as it stands afterwards.
 */
public final class Acceptor {
  /** Open to every proposer without preparing, and below all other ballots. */
  static final long FAST_BALLOT = 1;

  private static final ClusterAnswer ALL_TAKEN =
      ClusterAnswer.newBuilder().setReceipt(ParcelReceipt.getDefaultInstance()).build();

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

  private Async<ClusterAnswer> answer(ServedShard served, ClusterRequest request) {
    DirectoryCall call = request.getDirectory();
    if (!call.getPacked().isEmpty()) {
      return takePacked(served, request);
    }
    ListChain chain = configView.chain(served.table(), request.getSubject());
    KeeperList current = ConfigView.current(chain);
    int list;
    Async<Done> pinned;
    if (call.getStep() == DirectoryCall.Step.READ_EARLIER) {
      KeeperList asked = ConfigView.list(chain, call.getEarlier());
      if (asked != null) {
        configView.losses().requireMemory(request.getToSeat(), asked, served);
      }
      list = call.getEarlier();
      // Members vote only in the current list, so pinning the configuration seals the earlier ones.
      pinned = served.pin(configView.version());
    } else {
      list = Places.keyIndex(current);
      // No later primary may change or remove the entry under a configuration without this list.
      pinned =
          call.getStep() == DirectoryCall.Step.LOOK
              ? Async.DONE
              : served.pin(current.getInPlaceSince());
    }
    var entries = new Entries(configView, served, request.getSubject(), list);
    String name = request.getId();
    return pinned.then(
        _ ->
            served.withKeyLock(
                entries.rowOf(name),
                () -> entries.fetch(List.of(name)).then(_ -> vote(served, entries, request))));
  }

  /** Takes a parcel of decisions, or of fast ballots. Gives the names that it did not agree to. */
  private Async<Set<String>> answerAll(ServedShard served, ClusterRequest request) {
    KeeperList current = ConfigView.current(configView.chain(served.table(), request.getSubject()));
    var entries = new Entries(configView, served, request.getSubject(), Places.keyIndex(current));
    List<Parcel.Item> items = request.getParcel().getItemsList();
    // The request names one of the items, and all are of one shard.
    Runnable check = () -> requireUpToDate(served, request);
    Async<Done> pinned = served.pin(current.getInPlaceSince());
    if (request.getPriority() == ClusterRequest.Priority.SWEEP && Keeping.hasPages(configView)) {
      return pinned.then(_ -> takeShipped(entries, items, check));
    }
    return pinned
        .then(_ -> entries.fetch(items.stream().map(Parcel.Item::getId).toList()))
        .then(
            _ ->
                served.withFreeKeys(
                    batch -> {
                      check.run();
                      return voteAll(batch, entries, request);
                    }));
  }

  /** Shipped decisions come by the page, and so need no rows. */
  private Async<Set<String>> takeShipped(Entries entries, List<Parcel.Item> items, Runnable check) {
    var decisions = new HashMap<String, DirectoryEntry>();
    var left = new HashSet<String>();
    for (Parcel.Item item : items) {
      if (item.getEntry().getDecided() && isInForce(item.getId(), item.getEntry())) {
        decisions.put(item.getId(), Entries.decision(item.getEntry()));
      } else {
        left.add(item.getId());
      }
    }
    return entries.learn(decisions, check).map(_ -> left);
  }

  /** Takes none unless it can take all, and the sender then ships them in a parcel. */
  private Async<ClusterAnswer> takePacked(ServedShard served, ClusterRequest request) {
    KeeperList current = ConfigView.current(configView.chain(served.table(), request.getSubject()));
    var entries = new Entries(configView, served, request.getSubject(), Places.keyIndex(current));
    var decisions = new PackedNames(request.getDirectory().getPacked());
    return served
        .pin(current.getInPlaceSince())
        .then(
            _ ->
                Keeping.hasPages(configView)
                        && decisions.allMatch((name, value) -> belongs(served, name, value))
                    ? entries
                        .learn(decisions, () -> requireUpToDate(served, request))
                        .map(_ -> ALL_TAKEN)
                    : Async.of(ClusterRpc.DONE));
  }

  private boolean belongs(ServedShard served, String name, ByteString packed) {
    return Ids.shard(Ids.hash(name), configView.view().shardCount()) == served.index()
        && isInForce(name, Entries.unpack(packed));
  }

  private boolean isInForce(String name, DirectoryEntry decision) {
    return decision.getSince() == configView.losses().entrySince(name);
  }

  private Async<Set<String>> voteAll(KeyBatch batch, Entries entries, ClusterRequest request) {
    var left = new HashSet<String>();
    for (Parcel.Item item : request.getParcel().getItemsList()) {
      ByteString key = entries.rowOf(item.getId());
      DirectoryEntry before = batch.take(key) ? entries.read(item.getId()) : null;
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

  private Async<ClusterAnswer> vote(ServedShard served, Entries entries, ClusterRequest request) {
    requireUpToDate(served, request);
    DirectoryCall call = request.getDirectory();
    DirectoryEntry before = entries.read(request.getId());
    DirectoryEntry offered = Entries.countedSince(before.getSince(), call.getEntry());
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
          .commit(new Change.Note(entries.rowOf(request.getId()), after.toByteString()))
          .map(done -> answer);
    }
    // A decision never changes, but a primary that has been replaced may lack a later hint.
    return Entries.isChosen(before) && !call.getCertain()
        ? Async.of(answer)
        : served.confirm().map(_ -> answer);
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

  private static DirectoryEntry next(
      DirectoryEntry entry, DirectoryCall call, DirectoryEntry offered) {
    DirectoryEntry.Builder next = Entries.raiseHint(entry.toBuilder(), offered);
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
          return Entries.decision(next.setFirstHome(offered.getFirstHome()).build());
        }
      }
      case LOOK, READ_EARLIER, UNRECOGNIZED -> {}
    }
    return next.build();
  }
}
