package io.tenure.core.directory;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.KeeperList;
import io.tenure.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * This cluster as a member of directory slots. Every answer is the entry as it stands afterwards.
 */
public final class Acceptor {
  /** Open to every proposer without preparing, and below all other ballots. */
  static final long FAST_BALLOT = 1;

  private final Atlas atlas;

  public Acceptor(Atlas atlas) {
    this.atlas = atlas;
  }

  public void serve(Courier courier) {
    courier.serve(Errand.KindCase.DIRECTORY, this::answer);
  }

  static Refusal outbid() {
    return new Refusal(ErrorCode.CONFLICT, "another cluster is deciding the same name");
  }

  /** Copies the other's hint if it is the later. */
  static DirectoryEntry.Builder raiseHint(DirectoryEntry.Builder entry, DirectoryEntry other) {
    return other.getHintGeneration() > entry.getHintGeneration()
        ? entry.setHintSeat(other.getHintSeat()).setHintGeneration(other.getHintGeneration())
        : entry;
  }

  private Async<ErrandAnswer> answer(Desk desk, Errand errand) {
    DirectoryCall call = errand.getDirectory();
    boolean earlier = call.getStep() == DirectoryCall.Step.READ_EARLIER;
    int list = earlier ? call.getEarlier() : errand.getList();
    KeeperList asked = Atlas.list(atlas.chain(desk.table(), errand.getSubject()), list);
    if (asked != null) {
      atlas.losses().requireMemory(errand.getToSeat(), asked, desk);
    }
    ByteString key = key(errand, list);
    // Members vote only in the current list, so pinning the configuration seals the earlier ones.
    Async<Done> closed = earlier ? desk.pin(atlas.version()) : Async.DONE;
    return closed.then(done -> desk.inTurn(key, () -> vote(desk, key, errand)));
  }

  private Async<ErrandAnswer> vote(Desk desk, ByteString key, Errand errand) {
    if (Atlas.current(atlas.chain(desk.table(), errand.getSubject())).getIndex()
        != errand.getList()) {
      throw Refusals.superseded();
    }
    DirectoryCall call = errand.getDirectory();
    DirectoryEntry before = desk.read(key, DirectoryEntry.getDefaultInstance());
    // Two proposers may draw the same ballot; only the first is promised it.
    if (call.getStep() == DirectoryCall.Step.PREPARE
        && !before.getDecided()
        && call.getEntry().getBallot() <= before.getPromised()) {
      throw outbid();
    }
    DirectoryEntry after = next(before, call);
    var answer = ErrandAnswer.newBuilder().setEntry(after).build();
    if (!after.equals(before)) {
      return desk.primary().note(key, after.toByteString()).map(done -> answer);
    }
    if (Carrier.isChosen(before)) {
      return Async.of(answer);
    }
    DirectoryEntry chosen =
        call.getStep() == DirectoryCall.Step.LOOK ? chosenEarlier(desk, errand) : null;
    return chosen == null
        ? desk.confirm().map(done -> answer)
        : Async.of(
            ErrandAnswer.newBuilder().setEntry(raiseHint(Carrier.carried(chosen), before)).build());
  }

  /** Most members stay when a list changes, and can answer for a name that is not carried yet. */
  private @Nullable DirectoryEntry chosenEarlier(Desk desk, Errand errand) {
    for (KeeperList list : atlas.unfinished(atlas.chain(desk.table(), errand.getSubject()))) {
      DirectoryEntry entry =
          desk.read(key(errand, list.getIndex()), DirectoryEntry.getDefaultInstance());
      if (Carrier.isChosen(entry)) {
        return entry;
      }
    }
    return null;
  }

  private static ByteString key(Errand errand, int list) {
    return new Key(Key.Kind.DIRECTORY, errand.getSubject(), list, errand.getId()).bytes();
  }

  private static DirectoryEntry next(DirectoryEntry entry, DirectoryCall call) {
    DirectoryEntry offered = call.getEntry();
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
      }
      case LEARN -> {
        if (offered.getDecided()) {
          next.clearPromised().clearBallot().setFirstHome(offered.getFirstHome()).setDecided(true);
        }
      }
      case LOOK, READ_EARLIER, UNRECOGNIZED -> {}
    }
    return next.build();
  }
}
