package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Coalesced;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.SavingTerms;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.WitnessRequest;
import io.tenure.core.wire.Witnessed;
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
 * <p>A cluster saves on while its witnesses are off or out of reach. So what they have heard can
 * overrule an operator's word that nothing has changed, but their silence never stands in for it.
 */
public final class TermWitnesses {
  private static final long GATHER_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * What the other clusters remember.
   *
   * @param awaitsMore the silent ones could have given this cluster its standing by themselves
   */
  public record Testimony(List<Long> byTable, boolean awaitsMore) {
    public long latestSavingTerm(int table) {
      return WitnessMachine.latest(byTable, table);
    }
  }

  /** A witness that was rebuilt must be told again, and a rebuild makes a version. */
  private record Told(long version, List<Long> byTable) {}

  private final Parts parts;
  private final WitnessMachine machine = new WitnessMachine();
  private final Function<SavingTerms, Async<SavingTerms>> commit;
  private final Coalesced tell;
  private final List<Long> latest = new ArrayList<>();
  private final Map<Long, Told> told = new HashMap<>();
  private final Set<Long> telling = new HashSet<>();

  TermWitnesses(Parts parts) {
    this.parts = parts;
    var none = SavingTerms.getDefaultInstance();
    commit =
        parts.controller().register("witness", machine, none, none, Witnessed.getDefaultInstance());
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
    return Async.each(
            parts.witnesses(configuration),
            seat ->
                call(seat, WitnessRequest.newBuilder()).map(Optional::of).orElse(Optional.empty()))
        .map(all -> weigh(configuration, all));
  }

  private Testimony weigh(Configuration configuration, List<Optional<SavingTerms>> all) {
    List<SavingTerms> heard = all.stream().flatMap(Optional::stream).toList();
    int silent = all.size() - heard.size();
    boolean awaitsMore = silent > 0 && silent + 1 >= (Seats.joined(configuration).size() + 1) / 2;
    return new Testimony(
        heard.stream().map(SavingTerms::getLatestList).reduce(List.of(), WitnessMachine::later),
        awaitsMore);
  }

  private boolean mayTell() {
    return parts.controller().leading() && parts.controller().rebuild().pending() == null;
  }

  /** On the leader: tells each witness what it has yet to acknowledge. */
  void review() {
    if (!mayTell()) {
      return;
    }
    var now = new Told(parts.held().version(), List.copyOf(latest));
    var news = SavingTerms.newBuilder().setClusterId(parts.clusterId()).addAllLatest(latest);
    for (Seat seat : parts.witnesses(parts.held().get())) {
      long witness = seat.getClusterId();
      if (!now.equals(told.get(witness)) && telling.add(witness)) {
        call(seat, WitnessRequest.newBuilder().setNews(news))
            .whenDone(
                kept -> {
                  telling.remove(witness);
                  told.put(witness, now);
                  tell.request();
                },
                triedAtNextTick -> telling.remove(witness));
      }
    }
  }

  private Async<SavingTerms> call(Seat seat, WitnessRequest.Builder request) {
    request.setTo(seat.getClusterId()).setFrom(parts.clusterId());
    return parts.calls().call(seat.getClusterId(), request.build(), SavingTerms.class);
  }

  private Async<SavingTerms> answer(WitnessRequest request) {
    return request.hasNews()
        ? keep(request.getNews())
        : Async.of(machine.of(request.getFrom()).toBuilder().setUnsure(true).build());
  }

  private Async<SavingTerms> keep(SavingTerms news) {
    SavingTerms kept = machine.of(news.getClusterId());
    if (machine.with(news).equals(kept)) {
      return Async.of(kept);
    }
    return commit.apply(news);
  }
}
