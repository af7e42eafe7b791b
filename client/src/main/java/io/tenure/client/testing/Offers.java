package io.tenure.client.testing;

import io.tenure.client.TenureException;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.Due;
import io.tenure.protocol.wire.DueList;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Offers the objects that are due, by a clock that a test can put forward. */
final class Offers {
  private record Caller(AskDue call, long endNanos, Consumer<Response.Builder> reply) {}

  private final Leases leases;
  private final Shelves shelves;
  private final List<Caller> callers = new ArrayList<>();
  private long aheadMs;

  Offers(Leases leases, Shelves shelves) {
    this.leases = leases;
    this.shelves = shelves;
  }

  void ask(AskDue call, Consumer<Response.Builder> reply) {
    shelves.find(Requests.name(call.getClassName(), Requests.DUE_DESK));
    Shelves.require(
        Integer.compareUnsigned(call.getMost(), Limits.DUE_IDS) <= 0,
        ErrorCode.TOO_LARGE,
        "a call asks for at most 100 due objects");
    long waitNanos = TimeUnit.MILLISECONDS.toNanos(Requests.waitMs(call));
    callers.add(new Caller(call, System.nanoTime() + waitNanos, reply));
  }

  void skip(Duration span) {
    aheadMs += span.toMillis();
  }

  /** Answers those for whom something is due, or whose time is up. */
  void advance() {
    callers.removeIf(this::serve);
  }

  private boolean serve(Caller caller) {
    try {
      leases.requireLive(caller.call().getSession());
    } catch (TenureException expired) {
      caller.reply().accept(Response.newBuilder().setFailure(expired.failure()));
      return true;
    }
    DueList due = take(caller.call());
    boolean over = due.getDueCount() > 0 || System.nanoTime() - caller.endNanos() >= 0;
    if (over) {
      caller.reply().accept(Response.newBuilder().setDue(due));
    }
    return over;
  }

  private DueList take(AskDue call) {
    long nowMs = System.currentTimeMillis() + aheadMs;
    var due = DueList.newBuilder();
    for (Stored object : shelves.all()) {
      if (due.getDueCount() < (call.getMost() == 0 ? Limits.DUE_IDS : call.getMost())
          && object.name.getClassName().equals(call.getClassName())
          && object.dueMs != 0
          && Math.max(object.dueMs, object.offerAgainMs) <= nowMs
          && shelves.owner(object.name) == 0) {
        object.offerAgainMs = nowMs + Limits.DUE_AGAIN_MS;
        due.addDue(Due.newBuilder().setId(object.name.getId()).setDueAtMs(object.dueMs));
      }
    }
    return due.build();
  }
}
