package io.tenure.core.directory;

import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.protocol.Ids;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The clusters that keep one name's entry under one configuration, and the calls to them. */
final class Slot {
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final String name;
  private final ListChain chain;
  final KeeperList current;

  /** Newest first. */
  final List<KeeperList> earlier;

  Slot(ConfigView configView, ClusterRpc rpc, String name) {
    this.configView = configView;
    this.rpc = rpc;
    this.name = name;
    chain = configView.chain(ShardId.DIRECTORY, configView.slot(Ids.hash(name)));
    current = ConfigView.current(chain);
    earlier = configView.unfinished(chain);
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
    while (own < members.size() - 1 && !configView.isOurs(members.get(own))) {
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
    ClusterRequest.Builder request = request(call).setPriority(ClusterRequest.Priority.SWEEP);
    return members.stream()
        .map(member -> rpc.ask(member, request).map(ClusterAnswer::getEntry))
        .toList();
  }

  void tell(DirectoryEntry.Builder news) {
    askAll(Step.LEARN, news);
  }

  Async<DirectoryEntry> askNearest() {
    int nearest =
        current.getMembersList().stream()
            .filter(member -> !rpc.seemsDark(member))
            .min(Comparator.comparingLong(this::distanceNanos))
            .orElseThrow(() -> Refusals.unavailable("no copy of the directory can be reached"));
    return ask(nearest, DirectoryCall.newBuilder().setStep(Step.LOOK));
  }

  private long distanceNanos(int member) {
    return configView.isOurs(member)
        ? 0
        : configView.group().roundTripNanos(configView.seat(member));
  }

  private List<Async<DirectoryEntry>> askAll(KeeperList list, DirectoryCall.Builder call) {
    return list.getMembersList().stream().map(member -> ask(member, call)).toList();
  }

  private Async<DirectoryEntry> ask(int member, DirectoryCall.Builder call) {
    return rpc.ask(member, request(call)).map(answer -> asDecided(answer.getEntry()));
  }

  private ClusterRequest.Builder request(DirectoryCall.Builder call) {
    return ClusterRpc.request(ShardId.DIRECTORY, chain.getSubject(), name)
        .setList(current.getIndex())
        .setDirectory(call);
  }

  /** To all but its carrier, a carried entry is as good as a decided one. */
  private static DirectoryEntry asDecided(DirectoryEntry entry) {
    return Carrier.isChosen(entry) ? entry.toBuilder().setDecided(true).build() : entry;
  }
}
