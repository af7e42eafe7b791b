package io.tenure.core.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Electorate.Majority;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Paced;
import io.tenure.core.wire.SessionPoll;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionTestimony;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.Lease;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Takes renewals to the voters, which are all asked just when they have an election to hold or a
 * queue to work off. So they go in batches, whose number grows with neither sessions nor hosts.
 */
final class VoterRenewals {
  private static final long REST_PER_HOST_NANOS = MILLISECONDS.toNanos(2);
  private static final int MOST_IN_A_BATCH = 256;

  private record Asked(SessionPoll poll, Async<Lease> result) {}

  private final Ports ports;
  private final Controller controller;
  private final Paced sending;
  private List<Asked> next = new ArrayList<>();
  private long tookNanos;

  VoterRenewals(Ports ports, Controller controller) {
    this.ports = ports;
    this.controller = controller;
    sending = new Paced(ports.scheduler(), this::flush);
  }

  /** Completes the result if a majority renews, and otherwise leaves it alone. */
  void renew(SessionRenewal renewal, boolean urgent, Async<Lease> result) {
    next.add(
        new Asked(SessionPoll.newBuilder().setRenewal(renewal).setUrgent(urgent).build(), result));
    sending.request();
  }

  /** How long a renewal may take, by the last that the voters answered. */
  long usualNanos() {
    return restNanos() + tookNanos;
  }

  private long restNanos() {
    return Math.min(REST_PER_HOST_NANOS * controller.hostCount(), Timings.RENEWAL_FORWARD_NANOS);
  }

  private void flush() {
    List<Asked> open = next.stream().filter(asked -> !asked.result().isDone()).toList();
    next = new ArrayList<>();
    sending.rest(restNanos());

    for (int from = 0; from < open.size(); from += MOST_IN_A_BATCH) {
      send(open.subList(from, Math.min(from + MOST_IN_A_BATCH, open.size())));
    }
  }

  private void send(List<Asked> batch) {
    List<SessionPoll> polls = batch.stream().map(Asked::poll).toList();
    long sent = ports.scheduler().nowNanos();
    var _ =
        controller
            .electorate()
            .poll(
                polls.size() == 1
                    ? polls.getFirst()
                    : SessionPoll.newBuilder().addAllBatch(polls).build(),
                SessionTestimony.class,
                SessionTestimony::getView,
                majority -> {
                  if (majority.answers().size() == majority.view().getVotersCount() / 2 + 1) {
                    tookNanos = ports.scheduler().nowNanos() - sent;
                  }
                  for (int at = 0; at < batch.size(); at++) {
                    settle(majority, at, batch.get(at).result());
                  }
                });
  }

  /** A voter whose log may change a lease gives none, so the furthest has missed nothing. */
  private void settle(Majority<SessionTestimony> majority, int at, Async<Lease> result) {
    List<SessionTestimony> renewing =
        majority.answers().stream().filter(answer -> lease(answer, at).getSession() != 0).toList();
    if (2 * renewing.size() > majority.view().getVotersCount()) {
      ports.probe().count("session_renewed_by_voters");
      result.complete(
          lease(
              Collections.max(renewing, Comparator.comparingLong(SessionTestimony::getPosition)),
              at));
    }
  }

  private static Lease lease(SessionTestimony answer, int at) {
    return at < answer.getLeasesCount() ? answer.getLeases(at) : answer.getLease();
  }
}
