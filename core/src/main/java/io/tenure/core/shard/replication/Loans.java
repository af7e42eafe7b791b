package io.tenure.core.shard.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.view.Views;
import io.tenure.core.wire.RoomLent;
import io.tenure.core.wire.RoomRecall;
import io.tenure.core.wire.RoomRequest;
import io.tenure.core.wire.ShardMember;
import io.tenure.protocol.wire.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Map;

/** The {@link Loan}s that all of this host's primaries share: one for each member and table. */
public final class Loans {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  private record Source(String host, long incarnation, int table) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Views views;
  private final PlacementCheck placementCheck;
  private final Map<Source, Loan> loans = new LinkedHashMap<>();
  private long requests;

  public Loans(
      Scheduler scheduler, Messenger messenger, Views views, PlacementCheck placementCheck) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.views = views;
    this.placementCheck = placementCheck;
    messenger.on(RoomRecall.class, Messenger.Scope.CLUSTER, this::recall);
  }

  boolean areNeededFor(int table) {
    return placementCheck.hasDiskBound(table);
  }

  Loan from(ShardMember member, int table) {
    return loans.computeIfAbsent(
        new Source(member.getHost(), member.getIncarnation(), table),
        source -> new Loan(source.host(), scheduler, request -> ask(source, request)));
  }

  void tick() {
    loans.values().removeIf(Loan::isUnused);
    loans.values().forEach(Loan::renewIfDue);
  }

  private void recall(Peer from, RoomRecall recall) {
    Loan loan = loans.get(new Source(from.name(), from.incarnation(), recall.getTable()));
    if (loan != null) {
      loan.renew();
    }
  }

  private Async<RoomLent> ask(Source source, RoomRequest.Builder request) {
    Roster.Host host = views.current().hosts().host(source.host());
    if (host == null) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, source.host() + " has left"));
    }
    return messenger.call(
        host.peer().address(),
        request.setTable(source.table()).setNumber(++requests).build(),
        RoomLent.class,
        TIMEOUT_NANOS);
  }
}
