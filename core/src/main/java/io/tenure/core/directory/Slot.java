package io.tenure.core.directory;

import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Places;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Losses;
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
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.Ids;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/** The clusters that keep one name's entry under one configuration, and the calls to them. */
final class Slot {
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final String name;
  private final ListChain chain;
  final KeeperList current;

  /** The oldest list that still votes on any name of the slot. */
  private final int oldestList;

  /** See {@link Losses#entrySince}. */
  final long since;

  /** The lists whose quorums a ballot needs, oldest first. The last is the current one. */
  final List<KeeperList> voting;

  /** The unfinished lists that have entries of their own, as in release 0.2; newest first. */
  final List<KeeperList> earlier;

  Slot(ConfigView configView, ClusterRpc rpc, String name) {
    this.configView = configView;
    this.rpc = rpc;
    this.name = name;
    chain = configView.chain(ShardId.DIRECTORY, configView.slot(Ids.hash(name)));
    current = ConfigView.current(chain);
    List<KeeperList> ofSlot = Keeping.voting(configView, chain);
    oldestList = ofSlot.getFirst().getIndex();
    since = configView.losses().entrySince(name);
    voting = sinceWriteOff(ofSlot.reversed()).reversed();
    earlier = Places.isInPlace(current) ? List.of() : sinceWriteOff(configView.unfinished(chain));
  }

  /** How many answers speak for the list in a look or a classic ballot. */
  int quorum(KeeperList list) {
    return list.getIndex() == current.getIndex()
        ? Places.majority(list)
        : Places.quorumOnceSuperseded(list.getMembersCount());
  }

  boolean isChangingHands() {
    return !configView.unfinished(chain).isEmpty();
  }

  /** Asks each cluster once, and gives the answers that count for each of the voting lists. */
  List<List<Async<DirectoryEntry>>> askAll(Step step, DirectoryEntry.Builder entry) {
    return askAll(DirectoryCall.newBuilder().setStep(step).setEntry(entry));
  }

  List<List<Async<DirectoryEntry>>> askAll(DirectoryCall.Builder call) {
    var byCluster = new HashMap<Long, Async<DirectoryEntry>>();
    var answers = new ArrayList<List<Async<DirectoryEntry>>>();
    for (KeeperList list : voting.reversed()) {
      var ofList = new ArrayList<Async<DirectoryEntry>>();
      for (int member : list.getMembersList()) {
        ofList.add(
            abstains(member, list)
                ? Async.refused(Losses.forgotten())
                : byCluster.computeIfAbsent(
                    configView.seat(member).getClusterId(), _ -> ask(member, call)));
      }
      answers.addFirst(ofList);
    }
    return answers;
  }

  /** Completes once so many of each list have given those answers. */
  Async<Votes> votes(List<List<Async<DirectoryEntry>>> answers, ToIntFunction<KeeperList> quorum) {
    var quorums = new ArrayList<Async<List<DirectoryEntry>>>();
    for (int i = 0; i < answers.size(); i++) {
      quorums.add(Async.first(quorum.applyAsInt(voting.get(i)), answers.get(i)));
    }
    return Async.all(quorums).map(Votes::new);
  }

  List<Async<DirectoryEntry>> readEarlier(KeeperList list) {
    var call =
        DirectoryCall.newBuilder()
            .setStep(Step.READ_EARLIER)
            .setEarlier(list.getIndex())
            .setEntry(blank());
    return list.getMembersList().stream()
        .map(
            member ->
                abstains(member, list)
                    ? Async.<DirectoryEntry>refused(Losses.forgotten())
                    : ask(member, call))
        .toList();
  }

  /** What every offer starts from. */
  DirectoryEntry.Builder blank() {
    return DirectoryEntry.newBuilder().setSince(since);
  }

  List<Async<DirectoryEntry>> tellInBackground(List<Integer> members, DirectoryEntry.Builder news) {
    var call = DirectoryCall.newBuilder().setStep(Step.LEARN).setEntry(news);
    ClusterRequest.Builder request = request(call).setPriority(ClusterRequest.Priority.SWEEP);
    return members.stream()
        .map(member -> rpc.ask(member, request).map(ClusterAnswer::getEntry))
        .toList();
  }

  /** One step for many names of this slot. Each member gives those that it did not agree to. */
  List<Async<Set<String>>> sendAll(
      List<Integer> members, Step step, Parcel entries, ClusterRequest.Priority priority) {
    ClusterRequest.Builder request =
        request(DirectoryCall.newBuilder().setStep(step)).setPriority(priority).setParcel(entries);
    return members.stream().map(member -> rpc.sendParcel(member, request)).toList();
  }

  /** Has the member learn pages of this slot. Says whether it took them all. */
  Async<Boolean> sendPacked(int member, List<PackedNames> pages) {
    int shards = rpc.shardsOf(member);
    var answers = new ArrayList<Async<ClusterAnswer>>();
    for (PackedNames run : PackedNames.deal(pages, each -> Ids.shard(Ids.hash(each), shards))) {
      var call = DirectoryCall.newBuilder().setStep(Step.LEARN).setPacked(run.bytes());
      answers.add(
          rpc.ask(
              member,
              request(call).setId(run.firstName()).setPriority(ClusterRequest.Priority.SWEEP)));
    }
    return Async.all(answers).map(all -> all.stream().allMatch(ClusterAnswer::hasReceipt));
  }

  boolean hasChanged() {
    return ConfigView.current(configView.chain(ShardId.DIRECTORY, chain.getSubject())).getIndex()
        != current.getIndex();
  }

  void tell(DirectoryEntry.Builder news) {
    askAll(Step.LEARN, news);
  }

  Async<DirectoryEntry> askNearest() {
    int nearest =
        current.getMembersList().stream()
            .filter(member -> !rpc.seemsDark(member))
            .min(Comparator.comparing(this::isBeingFilled).thenComparingLong(this::distanceNanos))
            .orElseThrow(() -> Refusals.unavailable("no copy of the directory can be reached"));
    return ask(nearest, DirectoryCall.newBuilder().setStep(Step.LOOK).setEntry(blank()));
  }

  private boolean isBeingFilled(int member) {
    return !voting.getFirst().getMembersList().contains(member);
  }

  private long distanceNanos(int member) {
    return configView.isOurs(member)
        ? 0
        : configView.reach().roundTripNanos(configView.seat(member));
  }

  /** A lone member says that it has nothing, which is known to prove nothing. */
  private boolean abstains(int member, KeeperList list) {
    return list.getMembersCount() > 1
        && configView
            .losses()
            .gone()
            .lost(member, ShardId.DIRECTORY, Part.with(Ids.hash(name)))
            .isWrittenOff();
  }

  /** No vote that counts was cast in a list that is written off, or in one before it. */
  private List<KeeperList> sinceWriteOff(List<KeeperList> newestFirst) {
    Gone gone = configView.losses().gone();
    return since == 0
        ? newestFirst
        : newestFirst.stream()
            .takeWhile(
                list ->
                    !list.getAbandoned()
                        && !gone.writesOff(
                            ShardId.DIRECTORY, list.getMembersList(), Ids.hash(name)))
            .toList();
  }

  private Async<DirectoryEntry> ask(int member, DirectoryCall.Builder call) {
    return rpc.ask(member, request(call)).map(answer -> asDecided(answer.getEntry()));
  }

  private ClusterRequest.Builder request(DirectoryCall.Builder call) {
    if (Places.isInPlace(current)) {
      call.setOldestList(oldestList);
    }
    return ClusterRpc.request(ShardId.DIRECTORY, chain.getSubject(), name)
        .setList(current.getIndex())
        .setDirectory(call);
  }

  private static DirectoryEntry asDecided(DirectoryEntry entry) {
    return Entries.isChosen(entry) ? entry.toBuilder().setDecided(true).build() : entry;
  }
}
