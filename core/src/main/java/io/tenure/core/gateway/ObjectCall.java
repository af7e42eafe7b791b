package io.tenure.core.gateway;

import static java.util.Objects.requireNonNull;

import io.tenure.core.port.Probe;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Hints;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.core.work.Job;
import io.tenure.protocol.Patches;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.GrantOrBuilder;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Written;
import org.jspecify.annotations.Nullable;

/**
 * One call about an object, from its arrival to its answer. Each stage is a method, which calls the
 * next at once unless it must wait: {@link #admit}, {@link #start}, {@link #route}, {@link
 * #deliver}, {@link #perform}, {@link #run} when that is done, and {@link #answer}.
 */
final class ObjectCall extends Job implements Runnable, Probe.Call {
  /** What the call has waited for on its way to a primary. It does so once for each, in order. */
  private enum Awaited {
    NOTHING,
    FORWARDER,
    ROUTES,
    FAILOVER
  }

  private final Router router;
  private final ObjectCalls calls;
  private final Caller caller;
  private final Reply reply;
  private Request request;
  private Awaited awaited = Awaited.NOTHING;

  // Each is set by its stage.
  private @Nullable Target target;
  private @Nullable ServedShard served;

  /** The answer may come after the handle has ended, when the shard would refuse to give it. */
  private @Nullable PrimaryHandle primary;

  private Sessions.@Nullable Session session;
  private @Nullable Async<?> outcome;
  private String passedTo = "";
  private long servedShard = -1;
  private long admittedNanos;
  private long queuedNanos = Long.MAX_VALUE;
  private long untilServedNanos = Long.MAX_VALUE;
  private boolean beganRelaxed;

  ObjectCall(Router router, ObjectCalls calls, Caller caller, Request request, Reply reply) {
    super(Requests.expandedBytes(request), Intake.patienceNanos(request));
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
    router.intake().probe().admitted();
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
    if (calls.configView().view().hints().cutOff()) {
      throw Hints.cutOffRefusal();
    }
    if (awaited == Awaited.NOTHING
        && caller instanceof Router.Forwarded forwarded
        && !router.forwarders().isIntact(forwarded.by(), request)) {
      awaited = Awaited.FORWARDER;
      return routeAfter(router.forwarders().vet(forwarded.by()));
    }
    if (Requests.isSessionless(request)) {
      return calls.transfers().performAnywhere(request, caller.principal());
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
    Async<?> answer = router.forward(shard, caller, request);
    ShardState state = calls.configView().view().shard(shard.packed());
    ShardMember next = state == null ? null : Terms.primary(state);
    passedTo = next == null ? "" : next.getHost();
    return answer;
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
    servedShard = new ShardId(here.table(), here.index()).packed();
    untilServedNanos = ageNanos();
    primary = here.primary();
    beganRelaxed = primary.relaxed();
    session = calls.authorize(caller, to);
    return Patches.isIn(request)
        ? calls.transfers().expand(here, request).then(whole -> performInstead(whole, here, to))
        : calls.perform(request, to, here, session);
  }

  private Async<Object> performInstead(Request whole, ServedShard here, Target to) {
    request = whole;
    return perform(here, to).map(value -> value);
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
      case Written.Builder written -> reply.written(id, written.getVersion(), isRelaxed());
      case Contents contents ->
          reply.respond(Response.newBuilder().setId(id).setContents(contents).build());
      case Response.Builder response -> {
        if (response.hasWritten() && primary != null) {
          response.getWrittenBuilder().setRelaxed(isRelaxed());
        }
        reply.respond(response.setId(id).build());
      }
      default -> throw new IllegalStateException("no answer to a call: " + value.getClass());
    }
  }

  /** The members may change while a write is under way, and it commits on either set. */
  private boolean isRelaxed() {
    return beganRelaxed || requireNonNull(primary).relaxed();
  }

  private void close() {
    router.intake().close(request, bytes());
    router.intake().probe().answered(this);
  }

  private long ageNanos() {
    return calls.configView().nowNanos() - admittedNanos;
  }

  @Override
  public String className() {
    return target != null ? target.className() : Requests.addressee(request).getClassName();
  }

  @Override
  public String id() {
    return target != null ? target.id() : Requests.addressee(request).getId();
  }

  @Override
  public String kind() {
    return request.getCallCase().name();
  }

  @Override
  public String outcome() {
    Refusal refusal = requireNonNull(outcome).refusal();
    if (refusal != null) {
      return refusal.code().name();
    }
    return switch (outcome.now()) {
      case Grant.Builder grant -> manner(grant);
      case Response.Builder passedOn when passedOn.hasFailure() ->
          passedOn.getFailure().getCode().name();
      case Response.Builder passedOn -> manner(passedOn.getGrant());
      default -> "OK";
    };
  }

  private static String manner(GrantOrBuilder grant) {
    if (grant.getContended()) {
      return "CONTENDED";
    }
    return grant.getRoamed() ? "ROAMED" : "OK";
  }

  @Override
  public long shard() {
    return servedShard;
  }

  @Override
  public String passedTo() {
    return passedTo;
  }

  @Override
  public long admittedNanos() {
    return admittedNanos;
  }

  @Override
  public long queuedNanos() {
    return queuedNanos;
  }

  @Override
  public long untilServedNanos() {
    return untilServedNanos;
  }
}
