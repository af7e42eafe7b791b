package io.tenure.core.move;

import io.tenure.core.ownership.Owners;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.HostNote;
import io.tenure.core.wire.Peek;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Asks every seat what it has on a name, for when the trail of pointers is broken. */
public final class Survey {
  private static final Comparator<Head> LATEST =
      Comparator.comparingLong(Head::getGeneration)
          .thenComparing(head -> head.getKind() != Head.Kind.MOVED);

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Owners owners;
  private final Function<ShardId, Async<List<HostNote>>> placement;

  /** One seat's answer, or why there is none. */
  public record Sighting(int seat, ClusterAnswer answer, @Nullable Refusal refusal) {
    public Head head() {
      return answer.getHead();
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
    this.owners = owners;
    this.placement = placement;
    rpc.serve(
        ClusterRequest.KindCase.PEEK,
        (served, request) ->
            records.current(served, request, record -> answer(record, request.getPeek())));
  }

  public Async<Sightings> ask(int table, String id, Peek peek) {
    return ask(table, id, peek, _ -> true);
  }

  Async<Sightings> ask(int table, String id) {
    return ask(table, id, Peek.getDefaultInstance());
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

  /** What a survey of the class costs. */
  int requests(int table) {
    return configView.chains(table).size();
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

  private Async<Sightings> ask(int table, String id, Peek peek, IntPredicate seats) {
    return Async.all(
            configView.chains(table).stream()
                .filter(chain -> seats.test(chain.getSubject()))
                .map(chain -> ask(ClusterRpc.request(table, chain.getSubject(), id).setPeek(peek)))
                .toList())
        .map(Sightings::new);
  }

  private Async<Sighting> ask(ClusterRequest.Builder request) {
    int seat = request.getSubject();
    return rpc.askHolder(request)
        .handle(
            answer -> Async.of(new Sighting(seat, answer, null)),
            refusal -> Async.of(new Sighting(seat, ClusterRpc.DONE, refusal)));
  }

  private Async<ClusterAnswer> answer(SeatRecord record, Peek peek) {
    Sessions.Session owner = owners.of(record);
    var answer =
        ClusterAnswer.newBuilder()
            .setHead(record.head().toBuilder().setOwned(owner != null))
            .setOwnerLabel(owner == null ? "" : owner.label())
            .setVersion(configView.version());
    if (peek.getState()) {
      answer.setBody(record.body());
    }
    Async<List<HostNote>> notes =
        peek.getPlacement() && record.head().getKind() == Head.Kind.HELD
            ? placement.apply(record.served().primary().shard())
            : Async.of(List.of());
    return (peek.getGlance() ? Async.DONE : record.served().confirm())
        .then(confirmed -> notes)
        .map(all -> answer.addAllPlacement(all).build());
  }
}
