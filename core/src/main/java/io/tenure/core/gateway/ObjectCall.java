package io.tenure.core.gateway;

import static java.util.Objects.requireNonNull;

import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.ShardId;
import io.tenure.core.work.Job;
import io.tenure.core.work.Spotlight;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.ObjectRef;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Written;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One call about an object, from its arrival to its answer. Each stage is a method, which calls the
 * next at once unless it must wait: {@link #admit}, {@link #start}, {@link #route}, {@link
 * #deliver}, {@link #perform}, {@link #run} when that is done, and {@link #answer}.
 */
final class ObjectCall extends Job implements Runnable {
  /** What the call has waited for on its way to a primary. It does so once for each, in order. */
  private enum Awaited {
    NOTHING,
    ROUTES,
    FAILOVER
  }

  private final Router router;
  private final ObjectCalls calls;
  private final Caller caller;
  private final Request request;
  private final Reply reply;
  private Awaited awaited = Awaited.NOTHING;

  // Each is set by its stage.
  private @Nullable Target target;
  private @Nullable ServedShard served;
  private Sessions.@Nullable Session session;
  private @Nullable Async<?> outcome;
  private long admittedNanos;
  private long queuedNanos = Long.MAX_VALUE;
  private long untilServedNanos = Long.MAX_VALUE;

  ObjectCall(Router router, ObjectCalls calls, Caller caller, Request request, Reply reply) {
    super(Requests.stateBytes(request), Intake.patienceNanos(request));
    this.router = router;
    this.calls = calls;
    this.caller = caller;
    this.request = request;
    this.reply = reply;
  }

  void admit() {
    try {
      if (Requests.needsTransfersLevel(request)) {
        Refusals.requireEnvelopes(calls.configView());
      }
      router.intake().open(request, bytes());
    } catch (Refusal untouched) {
      Dispatcher.refuse(calls.configView(), request.getId(), untouched, reply);
      return;
    }
    admittedNanos = calls.configView().nowNanos();
    router.intake().submit(request, this);
  }

  @Override
  protected void shed(Refusal overloaded) {
    await(Async.refused(overloaded));
  }

  @Override
  protected void start() {
    queuedNanos = ageNanos();
    Async<?> begun;
    try {
      begun = route();
    } catch (Refusal refusal) {
      begun = Async.refused(refusal);
    }
    await(begun);
  }

  private Async<?> route() {
    if (request.hasPost() || request.hasLook()) {
      return calls.performAnywhere(request);
    }
    Target to = Target.of(request, calls.configView());
    target = to;
    ShardId shard = router.shardOf(request, to);
    ServedShard here = router.servedShards().at(shard);
    return here != null ? deliver(here, to) : routeElsewhere(shard);
  }

  private Async<?> routeElsewhere(ShardId shard) {
    // The caller has a later map, which may well say that this host is the primary.
    if (awaited == Awaited.NOTHING && router.isBehind(request)) {
      awaited = Awaited.ROUTES;
      return routeAfter(router.catchUp(request));
    }
    Async<Done> failover =
        awaited == Awaited.FAILOVER ? null : router.servedShards().failover(shard);
    if (failover != null) {
      awaited = Awaited.FAILOVER;
      return routeAfter(failover);
    }
    return router.forward(shard, caller, request);
  }

  private Async<?> routeAfter(Async<Done> wait) {
    return router.intake().after(wait, request, () -> route().<Object>map(value -> value));
  }

  private Async<?> deliver(ServedShard here, Target to) {
    router.intake().requireTime(request, here.primary().waitNanos());
    Async<Done> known = calls.sessions().catchUp(to.session());
    return known.succeeded()
        ? perform(here, to)
        : Refusals.harmless(known).then(_ -> perform(here, to).<Object>map(value -> value));
  }

  private Async<?> perform(ServedShard here, Target to) {
    served = here;
    untilServedNanos = ageNanos();
    session = calls.authorize(caller, to);
    return calls.perform(request, to, here);
  }

  private void await(Async<?> result) {
    outcome = result;
    result.always(this);
  }

  @Override
  public void run() {
    Async<?> done = requireNonNull(outcome);
    Refusal refusal = done.refusal();
    if (refusal == null && done.now() instanceof Grant.Builder grant) {
      granted(grant, requireNonNull(served));
    } else if (refusal == null) {
      answer(done.now());
    } else if (refusal.equals(Refusals.WRAPPED)) {
      await(Async.attempt(() -> calls.transfers().perform(requireNonNull(served), request)));
    } else {
      close();
      Dispatcher.refuse(calls.configView(), request.getId(), refusal, reply);
    }
  }

  private void granted(Grant.Builder grant, ServedShard here) {
    if (grant.getWrapped()) {
      await(calls.unwrap(here, request, requireNonNull(target), grant));
      return;
    }
    try {
      grant.setNeedsStanding(calls.needsStanding(here.table(), requireNonNull(session)));
    } catch (Refusal classIsGone) {
      await(Async.refused(classIsGone));
      return;
    }
    close();
    reply.granted(request.getId(), grant.build());
  }

  private void answer(Object value) {
    close();
    long id = request.getId();
    switch (value) {
      case Done _ -> reply.done(id);
      case Written.Builder written -> reply.written(id, written.getVersion(), written.getRelaxed());
      case Contents contents ->
          reply.respond(Response.newBuilder().setId(id).setContents(contents).build());
      case Response.Builder response -> reply.respond(response.setId(id).build());
      default -> throw new IllegalStateException("no answer to a call: " + value.getClass());
    }
  }

  private void close() {
    router.intake().close(request, bytes());
    Spotlight spotlight = router.intake().work().spotlight();
    if (spotlight.wantsSample()) {
      objectName().ifPresent(spotlight::sample);
    }
    long nanos = ageNanos();
    if (spotlight.isSlow(nanos)) {
      objectName().ifPresent(object -> spotlight.add(describe(object, nanos)));
    }
  }

  private long ageNanos() {
    return calls.configView().nowNanos() - admittedNanos;
  }

  /** None for a call that was shed or malformed. */
  private Optional<String> objectName() {
    if (target != null) {
      return name(target.className(), target.id());
    }
    ObjectRef ref = request.hasPost() ? request.getPost().getTo() : request.getLook();
    return name(ref.getClassName(), ref.getId());
  }

  private static Optional<String> name(String className, String id) {
    return id.isEmpty() || className.length() + id.length() > 2 * Limits.ID_BYTES
        ? Optional.empty()
        : Optional.of(className + "/" + id);
  }

  private Spotlight.Slow describe(String object, long nanos) {
    Refusal refusal = requireNonNull(outcome).refusal();
    long queued = Math.min(queuedNanos, nanos);
    long untilServed = Math.min(untilServedNanos, nanos);
    return new Spotlight.Slow(
        object,
        request.getCallCase().name(),
        refusal == null ? manner(outcome.now()) : refusal.code().name(),
        nanos / 1e6,
        queued / 1e6,
        (untilServed - queued) / 1e6,
        (nanos - untilServed) / 1e6);
  }

  private static String manner(Object answer) {
    return switch (answer) {
      case Grant.Builder grant when grant.getContended() -> "CONTENDED";
      case Grant.Builder grant when grant.getRoamed() -> "ROAMED";
      case Response.Builder passedOn when passedOn.hasFailure() ->
          passedOn.getFailure().getCode().name();
      default -> "OK";
    };
  }
}
