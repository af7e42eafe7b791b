package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Mints;
import io.tenure.core.ownership.Owners;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Doubt;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterOutcome;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.HostNote;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Peek;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks every seat what it has on a name, for when the trail of pointers is broken. */
public final class Survey {
  /** Orders the records of one name. The object itself beats a pointer to it. */
  public static final Comparator<Head> LATEST =
      Comparator.comparingLong(Head::getGeneration)
          .thenComparing(head -> head.getKind() != Head.Kind.MOVED);

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Owners owners;
  private final Function<ShardId, Async<List<HostNote>>> placement;
  private final Map<Question, Async<ClusterAnswer>> unanswered = new HashMap<>();

  private record Question(ServedShard served, int seat, String id, Peek peek) {}

  /**
   * Seats that are still being handed over may be slow to answer, so they do not hold up the rest.
   */
  private record Batch(int holder, boolean handedOver) {}

  /** One seat's answer, or why there is none. */
  public record Sighting(int seat, ClusterAnswer answer, @Nullable Refusal refusal) {
    public Head head() {
      return answer.getHead();
    }

    /** Whether its head has yet to be verified. Only an inherited one comes with a version. */
    boolean isCandidate() {
      return answer.getVersion() == 0;
    }
  }

  /** Every seat's answer. */
  public record Sightings(List<Sighting> all) {
    /** The record with the highest generation, the object itself beating a pointer to it. */
    public Optional<Sighting> latest() {
      return all.stream()
          .filter(sighting -> sighting.head().getKind() != Head.Kind.NONE)
          .max(Comparator.comparing(Sighting::head, LATEST));
    }

    /**
     * Why some seat that might have the object did not answer; null if all did. A stranded seat
     * leaves no doubt: whatever it has is stranded too.
     */
    public @Nullable Refusal doubt() {
      for (Sighting sighting : all) {
        if (sighting.refusal() != null && sighting.refusal().code() != ErrorCode.STRANDED) {
          return sighting.refusal();
        }
      }
      return null;
    }

    /** These, with later answers of some seats in the place of their first. */
    Sightings with(Sightings later) {
      var bySeat = new LinkedHashMap<Integer, Sighting>();
      all.forEach(each -> bySeat.put(each.seat(), each));
      later.all.forEach(each -> bySeat.put(each.seat(), each));
      return new Sightings(List.copyOf(bySeat.values()));
    }

    /** Whether the object has neither come nor gone at any seat between the two surveys. */
    boolean agreesWith(Sightings earlier) {
      return places().equals(earlier.places());
    }

    private Set<List<?>> places() {
      return all.stream()
          .map(
              each ->
                  List.of(
                      each.seat(),
                      each.refusal() != null,
                      each.head().getKind(),
                      each.head().getGeneration()))
          .collect(Collectors.toSet());
    }

    Lead lead() {
      return latest().map(s -> Lead.from(s.seat(), s.head())).orElse(Lead.firstHome(0));
    }
  }

  /**
   * @param placement says where a shard's replicas are, and why
   */
  public Survey(
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Owners owners,
      Function<ShardId, Async<List<HostNote>>> placement) {
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.owners = owners;
    this.placement = placement;
    rpc.serve(
        ClusterRequest.KindCase.PEEK,
        (served, request) ->
            request.getPeek().getSeatsCount() == 0
                ? look(served, request, request.getSubject())
                : lookAtEach(served, request));
  }

  public Async<Sightings> ask(int table, String id, Peek peek) {
    return ask(table, id, peek, _ -> true);
  }

  /**
   * Asks every seat but one, which is known not to answer.
   *
   * @param certain whether a seat's having nothing later must be beyond doubt, which costs its
   *     shard a round
   */
  Async<Sightings> askOthers(int table, String id, int blocked, boolean certain) {
    return ask(table, id, Peek.newBuilder().setGlance(!certain).build(), seat -> seat != blocked);
  }

  /** Whether the id is minted, and its first home says that no mint can make it from now on. */
  public Async<Boolean> isSpent(int table, String id) {
    int first = configView.minted(id).map(minted -> Ids.seatOf(minted.session())).orElse(0);
    if (first == 0 || first > configView.seatCount()) {
      return Async.of(false);
    }
    Peek peek = Peek.newBuilder().setSpent(true).build();
    return rpc.askHolder(ClusterRpc.request(table, first, id).setPeek(peek))
        .map(ClusterAnswer::getSpent);
  }

  /** About what a survey costs. */
  int requests() {
    return configView.joined().size();
  }

  /**
   * A seat's refusal as it may be passed on: an object that may be elsewhere is not {@code
   * STRANDED}.
   */
  public static Refusal unlessInDoubt(Refusal refusal, @Nullable Refusal doubt) {
    return refusal.code() != ErrorCode.STRANDED || doubt == null
        ? refusal
        : Refusals.unavailable(
            "the object's last known home was retired while dark, and it may have left in time for a cluster that does not answer: "
                + doubt.reason());
  }

  /**
   * One cluster request asks a cluster about all the seats that it holds, however many it has
   * inherited.
   */
  Async<Sightings> ask(int table, String id, Peek peek, IntPredicate wanted) {
    var batches = new LinkedHashMap<Batch, List<Integer>>();
    for (ListChain chain : configView.chains(table)) {
      int seat = chain.getSubject();
      if (wanted.test(seat)) {
        var batch =
            new Batch(
                ConfigView.holder(ConfigView.current(chain)),
                configView.unfinished(chain).isEmpty());
        batches.computeIfAbsent(batch, _ -> new ArrayList<>()).add(seat);
      }
    }
    // A state waits here for the slowest seat.
    Permit permit = rpc.memory().permit(peek.getState() ? Memory.Use.SHOWING : Memory.Use.ARRIVING);
    Async<List<List<Sighting>>> all =
        Async.each(batches.values(), seats -> ask(table, id, peek, seats, permit));
    // Thousands of askers may share one answer, and each then makes its own copy, in one step.
    all.always(peek.getState() ? () -> rpc.scheduler().soon(permit::close) : permit::close);
    return all.map(parts -> new Sightings(parts.stream().flatMap(List::stream).toList()));
  }

  private Async<List<Sighting>> ask(
      int table, String id, Peek peek, List<Integer> seats, Permit permit) {
    ClusterRequest.Builder request = ClusterRpc.request(table, seats.getFirst(), id).setPeek(peek);
    if (seats.size() > 1) {
      request.getPeekBuilder().addAllSeats(seats);
    }
    return rpc.askHolder(request)
        .handle(
            answer -> Async.of(sightings(seats, permit.keep(answer))),
            refusal ->
                Async.of(
                    seats.stream()
                        .map(seat -> new Sighting(seat, ClusterRpc.DONE, refusal))
                        .toList()));
  }

  private static List<Sighting> sightings(List<Integer> seats, ClusterAnswer answer) {
    if (seats.size() == 1) {
      return List.of(new Sighting(seats.getFirst(), answer, null));
    }
    var sightings = new ArrayList<Sighting>();
    for (int i = 0; i < seats.size(); i++) {
      ClusterOutcome outcome = answer.getOutcomes(i);
      Refusal refusal = outcome.hasFailure() ? new Refusal(outcome.getFailure()) : null;
      sightings.add(new Sighting(seats.get(i), outcome.getAnswer(), refusal));
    }
    return sightings;
  }

  private Async<ClusterAnswer> lookAtEach(ServedShard served, ClusterRequest request) {
    return Async.each(
            request.getPeek().getSeatsList(),
            seat -> Refusals.outcome(() -> look(served, request, seat)))
        .map(outcomes -> ClusterAnswer.newBuilder().addAllOutcomes(outcomes).build());
  }

  private Async<ClusterAnswer> look(ServedShard served, ClusterRequest request, int seat) {
    String id = request.getId();
    // A blank may get the name a new first home, so no later primary may act on a lost decision.
    // Nor may one end a move that a rebuilt cluster has forgotten.
    return served
        .pin(
            request.getPeek().getCandidates()
                ? request.getVersion()
                : configView.losses().entryLostIn(Directory.name(served.table(), id)))
        .then(_ -> join(new Question(served, seat, id, request.getPeek())));
  }

  /**
   * A turn that inherits nothing reads every unfinished list again, and each seat's verification
   * asks every other seat. With a turn each, such questions would time out in line, and come again.
   */
  private Async<ClusterAnswer> join(Question question) {
    Async<ClusterAnswer> waiting = unanswered.get(question);
    if (waiting != null) {
      // Each asker is sent a copy, all in one step. Uncounted, those could fill a link.
      Permit copy = rpc.memory().permit(Memory.Use.SHOWING);
      waiting.always(() -> rpc.scheduler().soon(copy::close));
      return waiting.map(copy::keep);
    }
    var shared = new Async<ClusterAnswer>();
    unanswered.put(question, shared);
    shared.always(() -> unanswered.remove(question, shared));
    Access access =
        question.peek.getCandidates() ? Access.Look.AT_CANDIDATE : Access.Look.AT_VERDICT;
    Function<SeatRecord, Async<ClusterAnswer>> work =
        record -> {
          // The answer is proven current from here on, which would be too early for a later asker.
          unanswered.remove(question);
          return answer(record, question.peek);
        };
    Async.attempt(() -> records.enter(question.served, question.seat, question.id, access, work))
        .forwardTo(shared);
    return shared;
  }

  private Async<ClusterAnswer> answer(SeatRecord record, Peek peek) {
    Doubt doubt = record.doubt();
    if (doubt != null) {
      return Async.of(ClusterAnswer.newBuilder().setHead(doubt.candidate()).build());
    }
    Sessions.Session owner = owners.of(record);
    var answer =
        ClusterAnswer.newBuilder()
            .setHead(
                record.head().toBuilder()
                    .setOwned(
                        owner != null
                            || (record.head().getKind() == Head.Kind.NONE
                                && owners.mayHaveLost(record))))
            .setOwnerLabel(owner == null ? "" : owner.label())
            .setSpent(peek.getSpent() && Mints.isSpent(configView, record))
            .setVersion(configView.version());
    if (peek.getState()) {
      records.countersign(record, ErrorCode.UNAVAILABLE);
      answer.setBody(record.body(Memory.Use.READING));
    }
    Async<List<HostNote>> notes =
        peek.getPlacement() && record.head().getKind() == Head.Kind.HELD
            ? placement.apply(record.served().primary().shard())
            : Async.of(List.of());
    // A cluster that was cut off and retired still has its records. Only a standby can tell it.
    Async<Done> current =
        peek.getGlance()
            ? Async.DONE
            : record.head().getKind() == Head.Kind.NONE
                ? record.served().confirm()
                : record.confirm();
    return current.then(confirmed -> notes).map(all -> answer.addAllPlacement(all).build());
  }
}
