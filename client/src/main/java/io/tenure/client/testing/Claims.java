package io.tenure.client.testing;

import io.tenure.client.TenureException;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Grants objects, and keeps the claims that wait for an owner. */
final class Claims {
  private static final long REMINDER_NANOS = 1_000_000_000L;
  private static final long TIME_TO_SAVE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Leases leases;
  private final Shelves shelves;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Set<List<Long>> withdrawn = new HashSet<>();

  /** For each revoked grant, when its owner must have stopped. */
  private final Map<Tenancy, Long> revoked = new HashMap<>();

  private static final class Waiter {
    final Activate claim;
    final Consumer<Response.Builder> reply;
    final long endNanos;
    long toldEpoch;
    long toldNanos;
    long reminderNanos;

    Waiter(Activate claim, Consumer<Response.Builder> reply) {
      this.claim = claim;
      this.reply = reply;
      int waitMs = claim.getWaitMs() == 0 ? Limits.WAIT_MS : claim.getWaitMs();
      endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    }
  }

  Claims(Leases leases, Shelves shelves) {
    this.leases = leases;
    this.shelves = shelves;
  }

  void activate(Activate claim, Consumer<Response> connection, Consumer<Response.Builder> reply) {
    leases.reachable(claim.getSession(), connection);
    Shelves.require(!claim.getErase(), ErrorCode.INVALID, "only a real cluster erases");
    if (claim.getWithdraw()) {
      withdrawn.add(List.of(claim.getSession(), claim.getRequest()));
    }
    var waiter = new Waiter(claim, reply);
    if (!serve(waiter)) {
      waiters.add(waiter);
    }
  }

  Grant.Builder mint(Mint mint, Consumer<Response> connection) {
    leases.reachable(mint.getSession(), connection);
    String id = Ids.mint(leases.mintPrefix(mint.getSession()), mint.getRequest());
    Stored object = shelves.find(Requests.name(mint.getClassName(), id));
    Shelves.checkDue(mint.getDueAtMs());
    if (object.epoch == 0) {
      object.setDue(mint.getDueAtMs());
      grant(object, mint.getSession(), mint.getRequest());
      object.state = mint.getState();
      object.version = mint.hasState() ? 1 : 0;
    }
    requireUnended(isOwnGrant(object, mint.getSession(), mint.getRequest()) && object.owned);
    return object.grant().setId(id);
  }

  /** Serves those whose turn or time has come, in the order in which they came. */
  void advance() {
    waiters.removeIf(this::serve);
  }

  private boolean serve(Waiter waiter) {
    try {
      Grant.Builder grant = attempt(waiter);
      if (grant != null) {
        waiter.reply.accept(Response.newBuilder().setGrant(grant));
      }
      return grant != null;
    } catch (TenureException refusal) {
      waiter.reply.accept(Response.newBuilder().setFailure(refusal.failure()));
      return true;
    }
  }

  /** Null while it must wait. */
  private Grant.@Nullable Builder attempt(Waiter waiter) {
    Activate claim = waiter.claim;
    leases.requireLive(claim.getSession());
    Stored object = shelves.find(Requests.name(claim.getClassName(), claim.getId()));
    if (isOwnGrant(object, claim.getSession(), claim.getRequest())) {
      requireUnended(object.owned);
      return object.grant();
    }
    requireUnended(!withdrawn.contains(List.of(claim.getSession(), claim.getRequest())));
    boolean mayCreate = claim.getCreate() && !claim.getId().startsWith("~" + Leases.GROUP + "-");
    Shelves.require(object.exists || mayCreate, ErrorCode.NOT_FOUND, "there is no such object");
    boolean stray = claim.getReplaceOwn() && object.session == claim.getSession();
    if (!stray && shelves.owner(object.name) != 0 && !hasStopped(object)) {
      press(waiter, object);
      return null;
    }
    boolean takenOver = object.owned && !stray;
    grant(object, claim.getSession(), claim.getRequest());
    return object.grant().setContended(waiter.toldEpoch != 0).setTakenOver(takenOver);
  }

  private void press(Waiter waiter, Stored object) {
    IfOwned ifOwned = waiter.claim.getIfOwned();
    long now = System.nanoTime();
    if (ifOwned == IfOwned.FAIL || now - waiter.endNanos > 0) {
      leases.doubt(object.tenancy().build());
      throw shelves.ownedBy(object.session);
    }
    if (waiter.toldEpoch != object.epoch) {
      waiter.toldEpoch = object.epoch;
      waiter.toldNanos = now;
      waiter.reminderNanos = now;
    } else if (ifOwned == IfOwned.TAKE && now - waiter.toldNanos > TIME_TO_SAVE_NANOS) {
      revoked.computeIfAbsent(object.tenancy().build(), leases::revoke);
    }
    if (now - waiter.reminderNanos >= 0) {
      waiter.reminderNanos = now + REMINDER_NANOS;
      leases.tell(object.tenancy().setWaits(ifOwned == IfOwned.WAIT).build());
    }
  }

  private boolean hasStopped(Stored object) {
    Long stoppedNanos = revoked.get(object.tenancy().build());
    return stoppedNanos != null && System.nanoTime() - stoppedNanos > 0;
  }

  private static boolean isOwnGrant(Stored object, long session, long request) {
    return object.session == session && object.request == request;
  }

  private static void grant(Stored object, long session, long request) {
    object.created = !object.exists;
    object.exists = true;
    object.owned = true;
    object.session = session;
    object.request = request;
    object.epoch++;
  }

  private static void requireUnended(boolean open) {
    Shelves.require(
        open, ErrorCode.STALE_EPOCH, "the activation with this request number has ended");
  }
}
