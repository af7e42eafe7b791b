package io.tenure.core.session;

import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ChainId;
import io.tenure.core.config.change.Chains;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.session.Sessions.Session;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SessionCommand;
import io.tenure.core.wire.SessionResult;
import io.tenure.protocol.Ids;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the sessions that have no <b>early grant</b> in a class: one from before its protection,
 * which did not say that it needs standing.
 *
 * <p>The sweep that gives the class its standbys pins each shard, so that it makes no more such
 * grants, and then notes every owner that it meets. Whoever is not noted by its end has none. That
 * end goes into the log too, since a voter may hear of it by gossip before it has all the notes.
 */
final class EarlyGrants {
  private static final long REVIEW_NANOS = Duration.ofSeconds(1).toNanos();

  private final Controller controller;
  private final GroupMember group;
  private final SessionTable table;
  private final Function<SessionCommand, Async<SessionResult>> commit;
  private final Coalesced review;

  EarlyGrants(
      Scheduler scheduler,
      Controller controller,
      GroupMember group,
      SessionTable table,
      Function<SessionCommand, Async<SessionResult>> commit) {
    this.controller = controller;
    this.group = group;
    this.table = table;
    this.commit = commit;
    review = new Coalesced(scheduler, REVIEW_NANOS, this::review);
    group.onChange(this::reviewSoon);
    controller.onLeadership(this::reviewSoon);
  }

  /** This host's table must have caught up with the owners. */
  Async<Done> note(int ofTable, List<Long> owners) {
    var met = SessionCommand.Met.newBuilder().setTable(ofTable);
    for (long owner : owners) {
      Session session = table.get(owner);
      if (session != null && (session.unmetTables() & Session.bit(ofTable)) != 0) {
        met.addSessions(owner);
      }
    }
    return met.getSessionsCount() == 0
        ? Async.DONE
        : commit.apply(SessionCommand.newBuilder().setMet(met).build()).map(_ -> Done.DONE);
  }

  private void reviewSoon() {
    if (controller.leading()) {
      review.request();
    }
  }

  private void review() {
    Seat seat = group.seat();
    if (seat == null || !controller.leading()) {
      return;
    }
    long unmet =
        table.all().stream()
            .filter(session -> Ids.seatOf(session.id()) == seat.getId())
            .mapToLong(Session::unmetTables)
            .reduce(0, (one, other) -> one | other);
    long tables =
        group.configuration().getChainsList().stream()
            .filter(chain -> !ChainId.isDirectory(chain) && chain.getSubject() == seat.getId())
            .filter(this::isSwept)
            .mapToLong(chain -> Session.bit(chain.getTable()) & unmet)
            .sum();
    if (tables != 0) {
      var swept = SessionCommand.Swept.newBuilder().setSeat(seat.getId()).setTables(tables);
      commit
          .apply(SessionCommand.newBuilder().setSwept(swept).build())
          .whenDone(_ -> {}, _ -> reviewSoon());
    }
  }

  private boolean isSwept(ListChain chain) {
    return chain.getListsList().getLast().getMembersCount() > 1
        && Chains.superseded(chain).stream().allMatch(list -> group.finished(chain, list));
  }
}
