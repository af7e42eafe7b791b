package io.tenure.core.directory;

import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.protocol.Ids;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The clusters that keep one name's entry under one configuration, and the calls to them. */
final class Slot {
  private final Atlas atlas;
  private final Courier courier;
  private final String name;
  private final ListChain chain;
  final KeeperList current;

  /** Newest first. */
  final List<KeeperList> earlier;

  Slot(Atlas atlas, Courier courier, String name) {
    this.atlas = atlas;
    this.courier = courier;
    this.name = name;
    chain = atlas.chain(ShardId.DIRECTORY, atlas.slot(Ids.hash(name)));
    current = Atlas.current(chain);
    earlier = atlas.unfinished(chain);
  }

  List<Async<DirectoryEntry>> askAll(Step step, DirectoryEntry.Builder entry) {
    return askAll(current, DirectoryCall.newBuilder().setStep(step).setEntry(entry));
  }

  List<Async<DirectoryEntry>> readEarlier(KeeperList list) {
    return askAll(
        list, DirectoryCall.newBuilder().setStep(Step.READ_EARLIER).setEarlier(list.getIndex()));
  }

  /**
   * This cluster's place in the list and those after it, round to a majority. One that has left the
   * list takes the last place, which is its successor's. So any majority of an earlier list's
   * members reach every member between them.
   */
  List<Integer> ownMajority() {
    List<Integer> members = current.getMembersList();
    int own = 0;
    while (own < members.size() - 1 && !atlas.isOurs(members.get(own))) {
      own++;
    }
    return IntStream.rangeClosed(own, own + members.size() / 2)
        .mapToObj(place -> members.get(place % members.size()))
        .toList();
  }

  /** The votes come as they are stored. */
  List<Async<DirectoryEntry>> offerInBackground(
      List<Integer> members, DirectoryEntry.Builder entry) {
    var call = DirectoryCall.newBuilder().setStep(Step.ACCEPT).setEntry(entry);
    Errand.Builder errand = errand(call).setPriority(Errand.Priority.SWEEP);
    return members.stream()
        .map(member -> courier.ask(member, errand).map(ErrandAnswer::getEntry))
        .toList();
  }

  void tell(DirectoryEntry.Builder news) {
    askAll(Step.LEARN, news);
  }

  Async<DirectoryEntry> askNearest() {
    int nearest =
        current.getMembersList().stream()
            .filter(member -> !courier.seemsDark(member))
            .min(Comparator.comparingLong(this::distanceNanos))
            .orElseThrow(() -> Refusals.unavailable("no copy of the directory can be reached"));
    return ask(nearest, DirectoryCall.newBuilder().setStep(Step.LOOK));
  }

  private long distanceNanos(int member) {
    return atlas.isOurs(member) ? 0 : atlas.group().roundTripNanos(atlas.seat(member));
  }

  private List<Async<DirectoryEntry>> askAll(KeeperList list, DirectoryCall.Builder call) {
    return list.getMembersList().stream().map(member -> ask(member, call)).toList();
  }

  private Async<DirectoryEntry> ask(int member, DirectoryCall.Builder call) {
    return courier.ask(member, errand(call)).map(answer -> asDecided(answer.getEntry()));
  }

  private Errand.Builder errand(DirectoryCall.Builder call) {
    return Courier.errand(ShardId.DIRECTORY, chain.getSubject(), name)
        .setList(current.getIndex())
        .setDirectory(call);
  }

  /** To all but its carrier, a carried entry is as good as a decided one. */
  private static DirectoryEntry asDecided(DirectoryEntry entry) {
    return Carrier.isChosen(entry) ? entry.toBuilder().setDecided(true).build() : entry;
  }
}
