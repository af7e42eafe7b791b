package io.tenure.core.directory;

import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;

/**
 * Takes an entry of an earlier list into the current one, for a change that was made while some
 * host still ran release 0.2. Later changes are the {@link Shipper}'s.
 *
 * <p>A value that is known to be chosen is safe at any ballot, so it needs no preparing: one round
 * of accepts is all. The ballot is marked, so that whoever meets it later knows the value to be
 * chosen, and nothing need be learned.
 *
 * <p>The entry is not stored as decided, since that also says that a majority of its list has it.
 */
public final class Carrier {
  /** A proposer's own ballots never have this bit. */
  private static final long MARK = 1L << 31;

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Directory directory;

  public Carrier(ConfigView configView, ClusterRpc rpc, Directory directory) {
    this.configView = configView;
    this.rpc = rpc;
    this.directory = directory;
  }

  static boolean isChosen(DirectoryEntry entry) {
    return entry.getDecided() || (entry.getBallot() & MARK) != 0;
  }

  /** A chosen entry as another list may show it. */
  static DirectoryEntry.Builder carried(DirectoryEntry chosen) {
    return chosen.toBuilder().clearDecided().clearPromised().setBallot(MARK);
  }

  /** Completes once whatever was chosen for the name is with a majority of the current list. */
  public Async<Done> carry(String name, DirectoryEntry old) {
    if (old.getFirstHome() == 0) {
      return Async.DONE;
    }
    return (isChosen(old) ? Async.of(old) : directory.resolve(name, 0))
        .then(
            chosen ->
                chosen.getFirstHome() == 0 ? Async.DONE : offerToMajority(name, carried(chosen)));
  }

  /** Each old member carries every name, so between them they reach the whole list. */
  private Async<Done> offerToMajority(String name, DirectoryEntry.Builder entry) {
    var slot = new Slot(configView, rpc, name);
    return votes(slot, slot.ownMajority(), entry)
        .then(votes -> isSafe(slot, entry, votes) ? Async.DONE : offerToAll(name, entry));
  }

  private Async<Done> offerToAll(String name, DirectoryEntry.Builder entry) {
    var slot = new Slot(configView, rpc, name);
    return votes(slot, slot.current.getMembersList(), entry)
        .then(
            votes ->
                isSafe(slot, entry, votes)
                    ? Async.DONE
                    : offerToAll(name, outbidding(entry, votes)));
  }

  /** All are waited for, so that the slowest sets the pace and none is left without. */
  private static Async<List<DirectoryEntry>> votes(
      Slot slot, List<Integer> members, DirectoryEntry.Builder entry) {
    return Async.all(
        slot.offerInBackground(members, entry).stream()
            .map(vote -> vote.recover(Carrier::asAbstention))
            .toList());
  }

  private static boolean isSafe(
      Slot slot, DirectoryEntry.Builder entry, List<DirectoryEntry> votes) {
    int accepted = 0;
    for (DirectoryEntry vote : votes) {
      if (vote.getDecided()) {
        return true;
      }
      accepted += vote.getBallot() == entry.getBallot() ? 1 : 0;
    }
    return accepted > slot.current.getMembersCount() / 2;
  }

  private static DirectoryEntry.Builder outbidding(
      DirectoryEntry.Builder entry, List<DirectoryEntry> votes) {
    long promised = votes.stream().mapToLong(DirectoryEntry::getPromised).max().orElse(0);
    if (entry.getBallot() != MARK || promised <= MARK) {
      throw Acceptor.outbid();
    }
    return entry.setBallot(((promised >>> 32) + 1) << 32 | MARK);
  }

  private static Async<DirectoryEntry> asAbstention(Refusal refusal) {
    return refusal.code() == ErrorCode.OVERLOADED
        ? Async.refused(refusal)
        : Async.of(DirectoryEntry.getDefaultInstance());
  }
}
