package io.tenure.core.directory;

import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Parcels;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest.Priority;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;

/**
 * Decides many new names at once. Each has the fast ballot that a {@link Proposer} would begin
 * with, and may lose it by itself; only the messages and commits are shared.
 */
public final class FastBallots {
  private static final int TELLINGS = 3;

  private final ConfigView configView;
  private final ClusterRpc rpc;

  public FastBallots(ConfigView configView, ClusterRpc rpc) {
    this.configView = configView;
    this.rpc = rpc;
  }

  /** Gives the names that are not known to have that first home now. It is never refused. */
  public Async<Set<String>> propose(List<String> names, int home) {
    var bySlot = new LinkedHashMap<Integer, List<String>>();
    var undecided = new ArrayList<Async<Set<String>>>();
    for (String name : names) {
      if (configView.losses().entryLostIn(name) == 0) {
        bySlot.computeIfAbsent(configView.slot(Ids.hash(name)), _ -> new ArrayList<>()).add(name);
      } else {
        // It may exist without an entry, which only Directory.resolve finds out.
        undecided.add(Async.of(Set.of(name)));
      }
    }
    for (List<String> some : bySlot.values()) {
      undecided.add(
          Async.attempt(() -> proposeInOneSlot(some, home))
              .recover(refusal -> Async.of(Set.copyOf(some))));
    }
    return Async.all(undecided).map(Parcels::union);
  }

  private Async<Set<String>> proposeInOneSlot(List<String> names, int home) {
    var slot = new Slot(configView, rpc, names.getFirst());
    List<Integer> members = slot.current.getMembersList();
    // Several lists' quorums are the proposer's business.
    if (slot.isChangingHands()) {
      return Async.of(Set.copyOf(names));
    }
    var vote = DirectoryEntry.newBuilder().setBallot(Acceptor.FAST_BALLOT).setFirstHome(home);
    List<Async<Set<String>>> receipts =
        slot.sendAll(members, Step.ACCEPT, parcel(names, vote.build()), Priority.IMPORT);
    return Async.first(Proposer.fastQuorum(slot.current), receipts)
        .map(
            quorum -> {
              Set<String> lost = Parcels.union(quorum);
              List<String> won = names.stream().filter(name -> !lost.contains(name)).toList();
              if (!won.isEmpty()) {
                var decision = DirectoryEntry.newBuilder().setFirstHome(home).setDecided(true);
                Parcel decisions = parcel(won, decision.build());
                // A keeper that is still committing its votes has their keys locked.
                for (int at = 0; at < members.size(); at++) {
                  int member = members.get(at);
                  receipts.get(at).always(() -> tell(slot, member, decisions, TELLINGS));
                }
              }
              return lost;
            });
  }

  /** A keeper that missed them would need a ballot for each name before it could ship it. */
  private static void tell(Slot slot, int member, Parcel decisions, int tries) {
    Async<Set<String>> left =
        slot.sendAll(List.of(member), Step.LEARN, decisions, Priority.IMPORT).getFirst();
    left.always(
        () -> {
          if (tries > 1 && !(left.succeeded() && left.now().isEmpty())) {
            tell(slot, member, decisions, tries - 1);
          }
        });
  }

  private static Parcel parcel(List<String> names, DirectoryEntry entry) {
    var parcel = Parcel.newBuilder();
    names.forEach(name -> parcel.addItems(Parcel.Item.newBuilder().setId(name).setEntry(entry)));
    return parcel.build();
  }
}
