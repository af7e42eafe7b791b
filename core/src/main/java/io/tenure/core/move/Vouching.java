package io.tenure.core.move;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.directory.Directory;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.PageAnswer;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Empty;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets the directory prove a name stranded, in the rush that follows a dark cluster's retirement.
 * At a shard's first such claim, every joined cluster <b>vouches</b> that the directory has its
 * {@link Hints} for that range of hashes. That costs about one survey, and no scan.
 *
 * <p>Their word holds while the configuration stands: from now on an object leaves the dark cluster
 * only through its heir, which then no longer says {@code STRANDED}.
 */
public final class Vouching {
  private static final long RETRY_NANOS = SECONDS.toNanos(5);

  /**
   * @param except the names that a search of an earlier configuration may still bring somewhere
   */
  private record Word(long version, long askedNanos, Async<?> given, Set<String> except) {}

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final ServedShards servedShards;
  private final Arrivals arrivals;
  private final Hints hints;
  private final Directory directory;
  private final Map<ShardId, Word> words = new HashMap<>();

  public Vouching(
      Ports ports,
      ConfigView configView,
      ClusterRpc rpc,
      ServedShards servedShards,
      Arrivals arrivals,
      Hints hints,
      Directory directory) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.servedShards = servedShards;
    this.arrivals = arrivals;
    this.hints = hints;
    this.directory = directory;
    rpc.serve(ClusterRequest.KindCase.VOUCH, this::vouch);
  }

  /**
   * A lead that is later than any at a stranded seat, if the object had left in time. Refused if
   * only a survey can tell.
   */
  Async<Lead> latestLead(int table, String id) {
    if (configView.minted(id).isPresent()) {
      return Async.refused(Refusals.unavailable("a minted id has no hints"));
    }
    Word word = wordFor(servedShards.shardOf(table, Ids.hash(id)));
    return word.given()
        .then(
            _ ->
                word.except().contains(id)
                    ? Async.refused(Refusals.onItsWay())
                    : directory.latestHint(Directory.name(table, id)))
        .map(Lead::from);
  }

  private Word wordFor(ShardId shard) {
    Word word = words.get(shard);
    long now = ports.scheduler().nowNanos();
    if (word == null
        || word.version() != configView.version()
        || (word.given().refusal() != null && now - word.askedNanos() > RETRY_NANOS)) {
      var except = new HashSet<String>();
      word = new Word(configView.version(), now, Async.attempt(() -> ask(shard, except)), except);
      word.given().whenDone(_ -> ports.probe().count("hints_vouched_for"), _ -> {});
      words.put(shard, word);
    }
    return word;
  }

  private Async<List<Done>> ask(ShardId shard, Set<String> except) {
    if (!configView.groupRuns(Release.V0_5) || !wouldStayTrue(shard.table())) {
      throw Refusals.unavailable("the clusters cannot vouch for their hints");
    }
    long hash = servedShards.firstHash(shard.index());
    return Async.each(configView.joined(), seat -> ask(seat.getId(), shard, hash, except));
  }

  private Async<Done> ask(int seat, ShardId shard, long hash, Set<String> except) {
    var request = ClusterRequest.newBuilder().setTable(shard.table()).setHash(hash);
    return rpc.ask(seat, request.setVouch(Empty.getDefaultInstance()))
        .then(
            answer -> {
              answer.getPage().getListedList().forEach(listed -> except.add(listed.getId()));
              // The other cluster's shards may be smaller than this one's.
              long next = answer.getPage().getNextHash();
              return next < servedShards.firstHash(shard.index() + 1)
                  ? ask(seat, shard, next, except)
                  : Async.DONE;
            });
  }

  /**
   * A handover brings records that nobody has vouched for. If it is the dark cluster's own, that
   * matters only to a name that had moved between two of its seats, which the heir alone finds
   * unaided.
   */
  private boolean wouldStayTrue(int table) {
    List<ListChain> open =
        configView.chains(table).stream()
            .filter(chain -> !configView.unfinished(chain).isEmpty())
            .toList();
    long clusters =
        open.stream()
            .flatMap(chain -> configView.unfinished(chain).stream())
            .map(list -> configView.seat(ConfigView.holder(list)).getClusterId())
            .distinct()
            .count();
    return clusters == 1
        && (open.size() == 1 || arrivals.holds(table, open.getFirst().getSubject()));
  }

  /** What a search that has ended brought is owed its hint, so the open ones are taken first. */
  private Async<ClusterAnswer> vouch(ServedShard served, ClusterRequest request) {
    var page = PageAnswer.newBuilder().setNextHash(servedShards.firstHash(served.index() + 1));
    arrivals
        .expectedSinceBefore(served, request.getVersion())
        .forEach(id -> page.addListedBuilder().setId(id));
    return hints
        .tellAll(served)
        .then(_ -> served.confirm())
        .map(_ -> ClusterAnswer.newBuilder().setPage(page).build());
  }
}
