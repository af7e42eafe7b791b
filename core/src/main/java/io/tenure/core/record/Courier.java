package io.tenure.core.record;

import io.tenure.core.config.Group;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes an errand to the host that serves its name in a seat's cluster: through a contact there,
 * which passes it on. Errands are safe to repeat and grant nothing, so none fails as {@code
 * UNKNOWN}.
 */
public final class Courier {
  public static final ErrandAnswer DONE = ErrandAnswer.getDefaultInstance();

  /** Time for the far cluster's own work, which may be a commit on a distant standby. */
  private static final int WORK_MS = 2_000;

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Atlas atlas;
  private final Group group;
  private final Desks desks;
  private final Bundles bundles;
  private final Map<Errand.KindCase, BiFunction<Desk, Errand, Async<ErrandAnswer>>> handlers =
      new EnumMap<>(Errand.KindCase.class);

  /** Starts an errand from another host when this one has time for it, or refuses it. */
  public interface Gate {
    Async<ErrandAnswer> admit(Errand errand, Supplier<Async<ErrandAnswer>> work);
  }

  public Courier(
      Scheduler scheduler, Messenger messenger, Atlas atlas, Desks desks, Pace pace, Gate gate) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.atlas = atlas;
    this.group = atlas.group();
    this.desks = desks;
    bundles = new Bundles(scheduler, pace, desks, this::carry);
    messenger.serve(
        Errand.class,
        Messenger.Scope.GROUP,
        (from, errand) -> gate.admit(errand, () -> receive(errand)));
  }

  public static Errand.Builder errand(int table, int subject, String id) {
    return Errand.newBuilder().setTable(table).setSubject(subject).setId(id);
  }

  /** The handler runs under the sender's configuration or a later one. */
  public void serve(Errand.KindCase kind, BiFunction<Desk, Errand, Async<ErrandAnswer>> handler) {
    handlers.put(kind, handler);
  }

  /** Asks the cluster that holds the errand's seat now. */
  public Async<ErrandAnswer> askHolder(Errand.Builder errand) {
    return Async.attempt(
        () ->
            ask(
                Atlas.holder(Atlas.current(atlas.chain(errand.getTable(), errand.getSubject()))),
                errand));
  }

  public Async<ErrandAnswer> ask(int seatId, Errand.Builder draft) {
    return Async.attempt(
        () -> {
          Seat seat = atlas.seat(seatId);
          long roundTripMs = TimeUnit.NANOSECONDS.toMillis(group.roundTripNanos(seat));
          int waitMs =
              draft.getPriority() == Errand.Priority.SWEEP
                  ? Pace.PATIENCE_MS
                  : draft.getFetch().getClaim().getWaitMs();
          Errand errand =
              draft
                  .setToSeat(seatId)
                  .setVersion(atlas.version())
                  .setTimeoutMs((int) (WORK_MS + 2 * roundTripMs) + waitMs)
                  .build();
          return isBackground(errand) ? bundles.send(errand) : carry(errand);
        });
  }

  public boolean seemsDark(int seat) {
    return !atlas.isOurs(seat) && group.seemsDark(atlas.seat(seat));
  }

  static boolean isBackground(Errand errand) {
    return errand.getPriority() != Errand.Priority.FOREGROUND;
  }

  private Async<ErrandAnswer> carry(Errand errand) {
    int seat = errand.getToSeat();
    return atlas.isOurs(seat) ? receive(errand) : send(atlas.seat(seat), errand, null);
  }

  private Async<ErrandAnswer> send(Seat seat, Errand errand, @Nullable Address failed) {
    Address contact = group.contact(seat);
    if (contact == null || contact.equals(failed) || group.seemsDark(seat)) {
      throw Refusals.unavailable("cluster " + seat.getCluster() + " cannot be reached");
    }
    // The contact's own call gives up first, so that silence here means the contact is silent.
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(errand.getTimeoutMs() + WORK_MS / 4L);
    Async<ErrandAnswer> call = messenger.call(contact, errand, ErrandAnswer.class, timeoutNanos);
    return (errand.getFetch().getClaim().getWaitMs() > 0
            ? Watch.over(scheduler, call, () -> group.seemsDark(seat))
            : call)
        .handle(
            answer -> {
              group.contacted(seat, contact, true);
              return Async.of(answer);
            },
            refusal -> {
              boolean silent = refusal.code() == ErrorCode.UNKNOWN;
              group.contacted(seat, contact, !silent);
              // A scout that came so late could only fetch an object that nobody is waiting for.
              return silent && failed == null && !errand.hasScout()
                  ? send(seat, errand, contact)
                  : Refusals.harmless(Async.refused(refusal));
            });
  }

  private Async<ErrandAnswer> receive(Errand errand) {
    return Refusals.harmless(group.catchUp(errand.getVersion()).then(caughtUp -> deliver(errand)));
  }

  private Async<ErrandAnswer> deliver(Errand errand) {
    if (!atlas.isOurs(errand.getToSeat())) {
      throw misdirected();
    }
    long hash = errand.hasPage() ? errand.getPage().getHash() : Ids.hash(errand.getId());
    ShardId shard = desks.shardOf(errand.getTable(), hash);
    Desk desk = desks.at(shard);
    if (desk != null) {
      return isBackground(errand)
          ? bundles.open(desk, errand, each -> handle(desk, each))
          : handle(desk, errand);
    }
    Errand onward = errand.toBuilder().setForwarded(true).build();
    int timeoutMs = errand.getTimeoutMs();
    // A sweep may wait long and is in no hurry, so watching it would cost more than it saves.
    return errand.getPriority() == Errand.Priority.SWEEP
        ? desks.forwardUnwatched(
            shard, errand.getForwarded(), onward, ErrandAnswer.class, timeoutMs)
        : desks.forward(shard, errand.getForwarded(), onward, ErrandAnswer.class, timeoutMs);
  }

  private Async<ErrandAnswer> handle(Desk desk, Errand errand) {
    var handler = handlers.get(errand.getKindCase());
    if (handler == null) {
      throw misdirected();
    }
    return handler.apply(desk, errand);
  }

  private static Refusal misdirected() {
    return Refusals.unavailable("the request reached a host that it was not meant for");
  }
}
