package io.tenure.core.ownership;

import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Epochs;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Knows whether a record's owner still counts, asks it to let go, and evicts it for a taker. */
public final class Owners {
  private static final long REMINDER_NANOS = Duration.ofSeconds(1).toNanos();

  /** Long enough for a taker whose revocation was refused to come back, even from afar. */
  private static final long FULL_NANOS = Duration.ofSeconds(2).toNanos();

  /** From its last use. A dispute is simply begun again if it is forgotten. */
  private static final long DISPUTE_NANOS = Duration.ofMinutes(2).toNanos();

  /** With a usual id. That leaves room for one dispute for every claim that can be open. */
  private static final int DISPUTE_BYTES = 300;

  private final Ports ports;
  private final ConfigView configView;
  private final Long2ObjectMap<Connection> connections = new Long2ObjectOpenHashMap<>();
  private final LinkedHashMap<Tenancy, Dispute> disputes = new LinkedHashMap<>();
  private final Map<Long, Full> fullSessions = new HashMap<>();

  /** The way to a game server. */
  public interface Connection {
    /** Tells it at once that an object is wanted. False if it cannot be told this way. */
    boolean tellWanted(Tenancy tenancy);
  }

  /** The controller's last word that it keeps no more revocations for a session. */
  private record Full(Refusal refusal, long atNanos) {}

  /** What has been done so far to make one owner give up one grant. */
  private static final class Dispute {
    long usedNanos;
    long toldNanos;
    long doubtedNanos;
    @Nullable Takers takers;
    boolean told;

    /** By a taker or an heir, so that the owner must let go. */
    boolean demanded;

    boolean revoking;
    boolean revoked;

    Dispute(long nowNanos) {
      doubtedNanos = nowNanos;
      toldNanos = nowNanos - REMINDER_NANOS;
    }

    Takers takers() {
      takers = takers == null ? new Takers() : takers;
      return takers;
    }
  }

  public Owners(Ports ports, ConfigView configView) {
    this.ports = ports;
    this.configView = configView;
    configView
        .views()
        .onSessionEnd(
            session -> {
              connections.remove(session);
              fullSessions.remove(session);
            });
  }

  /** Remembers how a live session can be told at once that an object is wanted. */
  public void reachable(long session, Connection connection) {
    // Storing it again would give the collector a card to look at for every call.
    if (!connection.equals(connections.get(session))) {
      connections.put(session, connection);
    }
  }

  /** Tells the object's owner, if it has one, that a letter has come. */
  public void tellMail(SeatRecord record) {
    long session = record.head().getSession();
    if (record.head().getOwned() && configView.view().sessions().live(session) != null) {
      Tenancy notice = tenancy(record).toBuilder().setMail(true).build();
      Connection connection = connections.get(session);
      if (connection == null || !connection.tellWanted(notice)) {
        configView.control().sessions().tellDoubted(notice);
      }
    }
  }

  /** Null if the object is free: released, or its owner's session is dead, or the grant revoked. */
  public Sessions.@Nullable Session of(SeatRecord record) {
    Head head = record.head();
    if (!head.getOwned()) {
      return null;
    }
    Sessions.Session session = configView.view().sessions().live(head.getSession());
    if (session == null) {
      Async<Done> deadForGood = configView.catchUpWithSession(head.getSession());
      if (!deadForGood.isDone()) {
        throw Refusals.unavailable("this host is catching up with the sessions");
      }
      deadForGood.now();
      return null;
    }
    Dispute dispute = disputes.isEmpty() ? null : disputes.get(tenancy(record));
    return dispute != null && dispute.revoked ? null : session;
  }

  /**
   * Whether the object may have an owner that only a lost shard could name. The cluster that lost
   * it sees its sessions; a later heir sees the seat's first list finish once they have ended.
   */
  public boolean mayHaveLost(SeatRecord record) {
    int seat = record.seat();
    return configView.losses().forgot(seat, record.served().table(), record.id())
        && !configView.losses().gone().isAbandoned(seat)
        && configView.unfinished(record.chain()).stream()
            .anyMatch(list -> list.getHolderSince() == 0)
        && (!configView.isOurs(seat)
            || configView.view().sessions().mayHaveOwners(each -> each == seat));
  }

  /**
   * Serves a claim on a free object, or refuses it as {@code OWNED}. Only a claimant that fails is
   * shown the refusal, so only its refusal is confirmed; the others go on waiting.
   */
  public <T> Async<T> ifFree(
      SeatRecord record, Activate claim, IfOwned ifOwned, Supplier<Async<T>> serve) {
    Refusal owned = obstacle(record, Claimant.of(claim), ifOwned, false);
    if (owned == null) {
      return serve.get();
    }
    return ifOwned == IfOwned.FAIL ? record.served().refuse(owned) : Async.refused(owned);
  }

  /** What keeps an object from the heir of this retired cluster; null if nothing does. */
  public @Nullable Refusal obstacle(SeatRecord record, IfOwned ifOwned) {
    return obstacle(record, Claimant.of(Activate.getDefaultInstance()), ifOwned, true);
  }

  /** The same, for a take that the heir passes on. */
  public @Nullable Refusal obstacle(SeatRecord record, Activate taker) {
    return obstacle(record, Claimant.of(taker), IfOwned.TAKE, true);
  }

  /**
   * Null if the object is free. Otherwise does what the claimant asks about the owner, a step
   * further at each call, and returns the {@code OWNED} refusal; or {@code OVERLOADED}, if too many
   * of the owner's objects are being taken. An heir would turn to the standbys at that, so it
   * waits.
   */
  private @Nullable Refusal obstacle(
      SeatRecord record, Claimant claimant, IfOwned ifOwned, boolean byHeir) {
    Sessions.Session owner = of(record);
    if (owner == null) {
      return null;
    }
    if (ifOwned == IfOwned.FAIL) {
      doubt(tenancy(record));
    } else {
      Refusal full = press(tenancy(record), ifOwned == IfOwned.TAKE ? claimant : null, byHeir);
      if (full != null && !byHeir) {
        return full;
      }
    }
    String cluster = ports.self().cluster();
    return new Refusal(
        Failure.newBuilder()
            .setCode(ErrorCode.OWNED)
            .setMessage("the object is owned by \"" + owner.label() + "\" in " + cluster)
            .setOwnerLabel(owner.label())
            .setOwnerCluster(cluster)
            .build());
  }

  /**
   * A late repeat of an activation can make a grant that its session knows nothing of. Most grants
   * end within a second, so only one that is met again after that is asked about.
   */
  private void doubt(Tenancy tenancy) {
    long now = ports.scheduler().nowNanos();
    Dispute dispute = dispute(tenancy, now);
    if (now - dispute.doubtedNanos >= REMINDER_NANOS) {
      dispute.doubtedNanos = now;
      configView.control().sessions().tellDoubted(tenancy);
    }
  }

  private Dispute dispute(Tenancy tenancy, long now) {
    while (!disputes.isEmpty()
        && (disputes.size() > Memory.mostNotes(ports.heapBytes(), DISPUTE_BYTES)
            || now - disputes.firstEntry().getValue().usedNanos > DISPUTE_NANOS)) {
      disputes.pollFirstEntry();
    }
    Dispute dispute = disputes.computeIfAbsent(tenancy, _ -> new Dispute(now));
    dispute.usedNanos = now;
    disputes.putLast(tenancy, dispute);
    return dispute;
  }

  /** Null unless the taker's time has come, and there is no room for its revocation. */
  private @Nullable Refusal press(Tenancy tenancy, @Nullable Claimant taker, boolean byHeir) {
    long now = ports.scheduler().nowNanos();
    Dispute dispute = dispute(tenancy, now);
    boolean due = taker != null && !dispute.revoking && dispute.takers().press(taker, now);
    Full full = due ? fullSessions.get(tenancy.getSession()) : null;
    if (full != null && now - full.atNanos() < FULL_NANOS) {
      return full.refusal();
    }
    // The leader counts from when it last heard anything before a revocation, so it hears this.
    boolean firstDemand = !dispute.demanded && (taker != null || byHeir);
    dispute.demanded |= firstDemand;
    if (due || firstDemand || now - dispute.toldNanos >= REMINDER_NANOS) {
      tell(tenancy.toBuilder().setWaits(!dispute.demanded).build(), dispute, now);
    }
    if (due) {
      ports.probe().count("grant_revoked");
      dispute.revoking = true;
      configView
          .control()
          .sessions()
          .revoke(tenancy)
          .whenDone(
              done -> outwaited(tenancy),
              refusal -> {
                dispute.revoking = false;
                if (refusal.code() == ErrorCode.OVERLOADED) {
                  fullSessions.put(
                      tenancy.getSession(), new Full(refusal, ports.scheduler().nowNanos()));
                }
              });
    }
    return null;
  }

  /** A connection may be dead unnoticed, so a reminder goes into the owner's renewal as well. */
  private void tell(Tenancy tenancy, Dispute dispute, long now) {
    Connection connection = connections.get(tenancy.getSession());
    boolean sent = connection != null && connection.tellWanted(tenancy);
    if (!sent || dispute.told) {
      configView.control().sessions().tellWanted(tenancy);
    }
    dispute.told = true;
    dispute.toldNanos = now;
  }

  /** The dispute may have been forgotten during a long lease. */
  private void outwaited(Tenancy tenancy) {
    dispute(tenancy, ports.scheduler().nowNanos()).revoked = true;
  }

  private Tenancy tenancy(SeatRecord record) {
    return Tenancy.newBuilder()
        .setClassName(configView.objectClass(record.served().table()).getName())
        .setId(record.id())
        .setEpoch(Epochs.of(record.head()))
        .setSession(record.head().getSession())
        .build();
  }
}
