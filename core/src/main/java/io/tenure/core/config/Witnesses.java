package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.SavingTerms;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.Unreached;
import io.tenure.core.wire.WitnessRequest;
import io.tenure.core.wire.Witnessed;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Has the other clusters remember, for each class, the latest term in which this one could save. A
 * rebuild's survivors that never heard of that term were not needed for it, whatever made that so:
 * a new host, other tags or other rules.
 *
 * <p>A cluster saves on while its witnesses are off. So a witness vouches for it only if it has
 * been told during its present watch: the time for which its leader has led without a break. Nor do
 * the survivors believe one that they knew to be out of reach, unless it has heard that the lost
 * hosts took that back.
 */
public final class Witnesses {
  private static final long GATHER_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * What the other clusters remember.
   *
   * @param vouches some cluster that answered has kept track
   * @param awaitsMore the silent ones could have given this cluster its standing by themselves
   */
  public record Testimony(List<Long> byTable, boolean vouches, boolean awaitsMore) {
    public long latestSavingTerm(int table) {
      return WitnessMachine.latest(byTable, table);
    }
  }

  /** A witness that was rebuilt must be told again, and a rebuild makes a version. */
  private record Told(long version, long watch, long reachedAt, List<Long> byTable) {}

  /** A witness's last answer to a request for standing. */
  private record Contact(long watch, long atNanos) {}

  private final Parts parts;
  private final UnreachedMachine unreached = new UnreachedMachine();
  private final Function<Unreached, Async<Unreached>> commitUnreached;
  private final WitnessMachine machine = new WitnessMachine();
  private final Function<SavingTerms, Async<SavingTerms>> commit;
  private final Coalesced tell;
  private final List<Long> latest = new ArrayList<>();
  private final Map<Long, Told> told = new HashMap<>();
  private final Set<Long> telling = new HashSet<>();
  private final Map<Long, Contact> contacts = new HashMap<>();

  /** The clusters that have told this one on its present watch, each with its `reached_at`. */
  private final Map<Long, Long> heardOnThisWatch = new HashMap<>();

  private long watch;
  private long watchLapsesNanos;

  Witnesses(Parts parts) {
    this.parts = parts;
    watchLapsesNanos = parts.nowNanos();
    var none = SavingTerms.getDefaultInstance();
    commit =
        parts.controller().register("witness", machine, none, none, Witnessed.getDefaultInstance());
    var nobody = Unreached.getDefaultInstance();
    commitUnreached = parts.controller().register("unreached", unreached, nobody, nobody, nobody);
    tell = new Coalesced(parts.scheduler(), GATHER_NANOS, this::review);
    parts
        .calls()
        .serveAtLeader(
            WitnessRequest.class, SavingTerms.class, WitnessRequest::getTo, this::answer);
  }

  /** On every host, as any may come to lead: a term has opened in which that table can save. */
  public void noteSavingTerm(int table, long term) {
    if (term > WitnessMachine.latest(latest, table)) {
      while (latest.size() <= table) {
        latest.add(0L);
      }
      latest.set(table, term);
      if (parts.controller().leading()) {
        tell.request();
      }
    }
  }

  /** Asks every other joined cluster once. */
  public Async<Testimony> hear() {
    Configuration configuration = parts.held().get();
    List<Async<Optional<SavingTerms>>> answers =
        parts.witnesses(configuration).stream()
            .map(
                seat ->
                    call(seat, WitnessRequest.newBuilder())
                        .map(
                            said ->
                                unreached.includes(seat.getClusterId(), said.getReachedAt())
                                    ? unsure(said)
                                    : said)
                        .map(Optional::of)
                        .recover(silence -> Async.of(Optional.empty())))
            .toList();
    return Async.all(answers).map(all -> weigh(configuration, all));
  }

  private Testimony weigh(Configuration configuration, List<Optional<SavingTerms>> all) {
    List<SavingTerms> heard = all.stream().flatMap(Optional::stream).toList();
    int silent = all.size() - heard.size();
    boolean awaitsMore = silent > 0 && silent + 1 >= (Seats.joined(configuration).size() + 1) / 2;
    return new Testimony(
        heard.stream().map(SavingTerms::getLatestList).reduce(List.of(), WitnessMachine::later),
        !heard.stream().allMatch(SavingTerms::getUnsure),
        awaitsMore);
  }

  /** On the leader, at each renewal of standing. */
  void tick() {
    keepWatch();
    if (isRetired()) {
      told.clear();
    }
    review();
  }

  /** It may still have records, but asks for no standing. So it keeps in touch by telling. */
  private boolean isRetired() {
    Configuration configuration = parts.held().get();
    return Seats.of(configuration, parts.clusterId()) == null
        && configuration.getSeatsList().stream()
            .anyMatch(seat -> seat.getClusterId() == parts.clusterId());
  }

  /** On the leader: names its present watch. */
  long watch() {
    keepWatch();
    return watch;
  }

  /** A witness has named its watch. */
  void heardOfWatch(long witness, long its) {
    Contact last = contacts.put(witness, new Contact(its, parts.nowNanos()));
    if (last == null || last.watch() != its || unreached.includes(witness)) {
      tell.request();
    }
  }

  /** A host that has not led for a while, or has stood still, may have missed news. */
  private void keepWatch() {
    long now = parts.nowNanos();
    if (now - watchLapsesNanos >= 0) {
      watch = now;
      heardOnThisWatch.clear();
    }
    watchLapsesNanos = now + breakNanos();
  }

  /** A silence longer than this is a break. */
  private long breakNanos() {
    return parts.renewalNanos() + parts.settings().hostLease().toNanos();
  }

  private void noteUnreached() {
    var now = Unreached.newBuilder();
    parts.witnesses(parts.held().get()).stream()
        .map(Seat::getClusterId)
        .filter(this::isUnreached)
        .forEach(now::addClusterIds);
    if (!now.getClusterIdsList().equals(unreached.snapshot().getClusterIdsList())) {
      commitUnreached.apply(now.build()).whenDone(logged -> tell.request(), triedAtNextTick -> {});
    }
  }

  private boolean isUnreached(long witness) {
    Contact last = contacts.get(witness);
    long since = parts.nowNanos() - breakNanos();
    if (last != null && last.atNanos() - since > 0) {
      return unreached.includes(witness) && !due(witness).equals(told.get(witness));
    }
    // A new leader has yet to find out.
    return unreached.includes(witness) || since - watch > 0;
  }

  private Told due(long witness) {
    Contact last = contacts.get(witness);
    return new Told(
        parts.held().version(),
        last == null ? 0 : last.watch(),
        unreached.reachedAt(witness),
        List.copyOf(latest));
  }

  private boolean mayTell() {
    return parts.controller().leading()
        && parts.controller().clusterRuns(Release.V0_3_1)
        && parts.controller().rebuild().pending() == null;
  }

  /**
   * On the leader: tells each witness what it has yet to acknowledge, and logs who is out of reach.
   */
  private void review() {
    if (!mayTell()) {
      return;
    }
    keepWatch();
    var news = SavingTerms.newBuilder().setClusterId(parts.clusterId()).addAllLatest(latest);
    for (Seat seat : parts.witnesses(parts.held().get())) {
      long witness = seat.getClusterId();
      Told now = due(witness);
      if (!now.equals(told.get(witness)) && telling.add(witness)) {
        call(seat, WitnessRequest.newBuilder().setNews(news).setReachedAt(now.reachedAt()))
            .whenDone(
                kept -> {
                  telling.remove(witness);
                  told.put(witness, now);
                  if (isRetired()) {
                    contacts.put(witness, new Contact(now.watch(), parts.nowNanos()));
                  }
                  tell.request();
                },
                triedAtNextTick -> telling.remove(witness));
      }
    }
    noteUnreached();
  }

  private Async<SavingTerms> call(Seat seat, WitnessRequest.Builder request) {
    request.setTo(seat.getClusterId()).setFrom(parts.clusterId());
    return parts.calls().call(seat.getClusterId(), request.build(), SavingTerms.class);
  }

  private Async<SavingTerms> answer(WitnessRequest request) {
    keepWatch();
    long from = request.getFrom();
    if (request.hasNews()) {
      return keep(request.getNews())
          .map(
              kept -> {
                heardOnThisWatch.merge(from, request.getReachedAt(), Math::max);
                return kept;
              });
    }
    SavingTerms kept = machine.of(from);
    Long reachedAt = heardOnThisWatch.get(from);
    return Async.of(
        reachedAt == null ? unsure(kept) : kept.toBuilder().setReachedAt(reachedAt).build());
  }

  private static SavingTerms unsure(SavingTerms terms) {
    return terms.toBuilder().setUnsure(true).build();
  }

  private Async<SavingTerms> keep(SavingTerms news) {
    SavingTerms kept = machine.of(news.getClusterId());
    if (machine.with(news).equals(kept)) {
      return Async.of(kept);
    }
    if (!parts.controller().clusterRuns(Release.V0_3_1)) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "its cluster has yet to run " + Release.V0_3_1);
    }
    return commit.apply(news);
  }
}
