package io.tenure.core.shard.copying;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Loops;
import io.tenure.core.shard.PageSink;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Ranges;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardState;
import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * After a rebuild, readies a primary that has gaps. The lost hosts may have had the only record of
 * a grant or release, so it does without those, if the surviving disks together have every
 * acknowledged whole record.
 *
 * <p>It takes all that each has, whatever its own gaps. An earlier copy may have passed a record
 * over because that was amended later, at a position that no survivor covers.
 */
public record Gathering(
    Ports ports, Messenger messenger, Views views, PlacementCheck placementCheck) {
  private static final long RETRY_NANOS = Duration.ofMillis(250).toNanos();

  /** Completes when the term may begin, with gaps or without, or has been replaced. */
  public Async<Done> before(long term, Replica replica) {
    var over = new Async<Done>();
    new Round(term, replica, over).next();
    return over;
  }

  /** One pass over the other hosts. */
  private final class Round {
    private final long term;
    private final Replica replica;
    private final Async<Done> over;
    private final Queue<Roster.Host> sources = new ArrayDeque<>();
    private final long horizon;
    private final Map<Long, Ruin> ruins = new TreeMap<>();
    private Ranges unheard;

    /** Less what sources have heard that also have {@link #ruins}. */
    private Ranges unheardEvenSo;

    private boolean sourceHasRuins;
    private boolean interrupted;

    Round(long term, Replica replica, Async<Done> over) {
      this.term = term;
      this.replica = replica;
      this.over = over;
      horizon = replica.coverage().horizon();
      unheard = replica.coverage().unheard();
      unheardEvenSo = unheard;
      ShardState state = views.current().shard(replica.id.packed());
      views.current().hosts().hosts().stream()
          .filter(host -> !host.peer().name().equals(ports.self().name()))
          .filter(host -> state != null && mayHaveACopy(state, host.peer().name()))
          .forEach(sources::add);
    }

    void next() {
      Roster.Host source = sources.poll();
      if (!isWanted() || !replica.coverage().hasGaps()) {
        over.complete(Done.DONE);
      } else if (source != null) {
        sourceHasRuins = false;
        fetch(source, Ranges.NONE.plus(0, replica.disk().committed()));
      } else if (horizon != replica.coverage().horizon() || (interrupted && !unheard.isEmpty())) {
        ports.scheduler().after(RETRY_NANOS, () -> new Round(term, replica, over).next());
      } else {
        if (unheard.isEmpty()) {
          replica.coverage().forgoGaps(List.of());
        } else if (unheardEvenSo.isEmpty()) {
          replica.coverage().forgoGaps(List.copyOf(ruins.values()));
        }
        over.complete(Done.DONE);
      }
    }

    private void fetch(Roster.Host source, Ranges left) {
      CopyRequest request = new PageSink(replica).requestForAll(left);
      messenger
          .call(
              Loops.address(views.current().hosts(), source.peer(), replica.id),
              request,
              CopyPage.class,
              2 * Timings.PAGE_PATIENCE_NANOS)
          .whenDone(page -> take(source, left, request, page), this::passOver);
    }

    private void take(Roster.Host source, Ranges left, CopyRequest request, CopyPage page) {
      if (!isWanted()) {
        next();
      } else if (!page.hasRange()) {
        Ranges heard = Ranges.of(page.getHeardList());
        unheard = sourceHasRuins ? unheard : unheard.minus(heard);
        unheardEvenSo = unheardEvenSo.minus(heard);
        next();
      } else if (!placementCheck.hasRoom()) {
        interrupted = true;
        next();
      } else {
        if (page.hasRuin()) {
          sourceHasRuins = true;
          ruins.put(page.getRuin().getPosition(), page.getRuin());
        }
        Ranges rest = left.minus(Ranges.NONE.plus(page.getRange()));
        if (!new PageSink(replica).takeAll(request, page, () -> fetch(source, rest))) {
          next();
        }
      }
    }

    private void passOver(Refusal silence) {
      interrupted = true;
      next();
    }

    private boolean isWanted() {
      ShardState state = views.current().shard(replica.id.packed());
      return state != null && state.getNext().getNumber() == term && replica.promised() < term;
    }
  }

  /** The term's issue lists every disk that answered with one among the former members. */
  private static boolean mayHaveACopy(ShardState state, String host) {
    return state.getFormerList().contains(host) || Terms.holders(state).contains(host);
  }
}
