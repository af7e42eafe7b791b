package io.tenure.core.session;

import io.tenure.core.controller.LongMap;
import io.tenure.core.controller.StateMachine;
import io.tenure.core.session.Sessions.Session;
import io.tenure.core.wire.SessionCommand;
import io.tenure.core.wire.SessionResult;
import io.tenure.core.wire.SessionSnapshot;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The live sessions and their revocations. An id is a log position, so it is never used again. */
final class SessionTable implements StateMachine<SessionCommand, SessionResult, SessionSnapshot> {
  static final String NAME = "sessions";

  /** Per session, so that a renewal always fits in a frame. */
  static final int MAX_REVOCATIONS = 4_096;

  private static final SessionResult DONE = SessionResult.getDefaultInstance();
  private static final SessionResult FULL = SessionResult.newBuilder().setFull(true).build();

  private final Long2ObjectMap<Map<Tenancy, Long>> revocations =
      new Long2ObjectLinkedOpenHashMap<>();
  private final LongSet dismissed = new LongLinkedOpenHashSet();

  private final LastHeard lastHeard;
  private final SessionShares shares = new SessionShares();
  private Consumer<Tenancy> revocationListener = _ -> {};
  private LongMap<Session> sessions = LongMap.empty();
  private long recoveredAt;

  SessionTable(LastHeard lastHeard) {
    this.lastHeard = lastHeard;
  }

  int size() {
    return sessions.size();
  }

  @Nullable Session get(long id) {
    return sessions.get(id);
  }

  List<Session> all() {
    return sessions.values();
  }

  LiveSessions frozen() {
    return new LiveSessions(sessions, recoveredAt);
  }

  Set<Tenancy> revoked(long session) {
    return revocations.getOrDefault(session, Map.of()).keySet();
  }

  boolean hasRoom(SessionCommand.OpenOrBuilder open) {
    return !isAtCap(open) && shares.hasRoom(open.getPrincipal(), open.getMayUseReserve());
  }

  boolean isAtCap(SessionCommand.OpenOrBuilder open) {
    return shares.isAtCap(open.getPrincipal(), open.getCap());
  }

  boolean isDismissed(long session) {
    return dismissed.contains(session);
  }

  boolean hasRevocations() {
    return !revocations.isEmpty();
  }

  /** The position of a recovery from before which leases may still run; otherwise 0. */
  long recoveredAt() {
    return recoveredAt;
  }

  /** Told as a command first revokes a grant. */
  void onRevocation(Consumer<Tenancy> listener) {
    revocationListener = listener;
  }

  @Override
  public SessionResult apply(long position, SessionCommand command) {
    return switch (command.getChangeCase()) {
      case OPEN -> open(position, command.getOpen());
      case END -> end(command.getEnd());
      case REVOKE -> revoke(position, command.getRevoke());
      case DISMISS -> dismiss(command.getDismiss());
      case MET -> met(command.getMet());
      case SWEPT -> swept(command.getSwept());
      case FORGET_REVOCATIONS -> forget(command.getForgetRevocations());
      case RECOVERY_OUTWAITED -> outwaited(command.getRecoveryOutwaited());
      case CHANGE_NOT_SET -> DONE;
    };
  }

  @Override
  public SessionSnapshot snapshot() {
    var snapshot =
        SessionSnapshot.newBuilder().setRecoveredAt(recoveredAt).addAllDismissed(dismissed);
    for (Session session : sessions.values()) {
      snapshot.addSessions(
          SessionSnapshot.Entry.newBuilder()
              .setId(session.id())
              .setLabel(session.label())
              .setPrincipal(session.principal())
              .setStandingTables(session.standingTables())
              .setUnmetTables(session.unmetTables()));
    }
    for (Map<Tenancy, Long> ofSession : revocations.values()) {
      ofSession.forEach(
          (tenancy, position) ->
              snapshot.addRevocations(
                  SessionSnapshot.Revocation.newBuilder()
                      .setTenancy(tenancy)
                      .setPosition(position)));
    }
    return snapshot.build();
  }

  @Override
  public void restore(SessionSnapshot snapshot) {
    List<Session> before = all();
    sessions = LongMap.empty();
    revocations.clear();
    dismissed.clear();
    for (SessionSnapshot.Entry entry : snapshot.getSessionsList()) {
      sessions =
          sessions.with(
              entry.getId(),
              new Session(
                  entry.getId(),
                  entry.getLabel(),
                  entry.getPrincipal(),
                  entry.getStandingTables(),
                  entry.getUnmetTables()));
    }
    all().forEach(session -> lastHeard.opened(session.id()));
    shares.clear();
    all().forEach(session -> shares.opened(session.principal()));
    before.stream().map(Session::id).filter(id -> get(id) == null).forEach(lastHeard::ended);
    for (SessionSnapshot.Revocation entry : snapshot.getRevocationsList()) {
      revocationsOf(entry.getTenancy().getSession()).put(entry.getTenancy(), entry.getPosition());
    }
    dismissed.addAll(snapshot.getDismissedList());
    recoveredAt = snapshot.getRecoveredAt();
  }

  /**
   * Deaths and revocations may have been forgotten, so no session can be trusted. Openings may have
   * been forgotten too, so for one lease no earlier id counts as dead, listed or not.
   */
  @Override
  public void recovered(long position) {
    all().forEach(session -> lastHeard.ended(session.id()));
    sessions = LongMap.empty();
    revocations.clear();
    dismissed.clear();
    shares.clear();
    recoveredAt = position;
  }

  private SessionResult open(long position, SessionCommand.Open open) {
    if (!hasRoom(open)) {
      return FULL;
    }
    shares.opened(open.getPrincipal());
    long id = Ids.session(open.getSeat(), position);
    sessions =
        sessions.with(
            id,
            new Session(
                id,
                open.getLabel(),
                open.getPrincipal(),
                open.getStandingTables(),
                open.getUnmetTables()));
    lastHeard.opened(id);
    return SessionResult.newBuilder().setSession(id).build();
  }

  private SessionResult end(SessionCommand.End end) {
    for (long id : end.getSessionsList()) {
      Session ending = get(id);
      if (ending != null) {
        shares.ended(ending.principal());
      }
      sessions = sessions.without(id);
      revocations.remove(id);
      dismissed.remove(id);
      lastHeard.ended(id);
    }
    return DONE;
  }

  private SessionResult dismiss(long session) {
    if (get(session) != null) {
      dismissed.add(session);
    }
    return DONE;
  }

  private SessionResult met(SessionCommand.Met met) {
    for (long id : met.getSessionsList()) {
      Session session = sessions.get(id);
      if (session != null) {
        sessions = sessions.with(id, session.metIn(met.getTable()));
      }
    }
    return DONE;
  }

  private SessionResult swept(SessionCommand.Swept swept) {
    for (Session session : all()) {
      if (Ids.seatOf(session.id()) == swept.getSeat()) {
        sessions = sessions.with(session.id(), session.swept(swept.getTables()));
      }
    }
    return DONE;
  }

  private SessionResult revoke(long position, Tenancy tenancy) {
    if (get(tenancy.getSession()) == null) {
      return DONE;
    }
    Map<Tenancy, Long> ofSession = revocationsOf(tenancy.getSession());
    if (ofSession.size() >= MAX_REVOCATIONS && !ofSession.containsKey(tenancy)) {
      return FULL;
    }
    if (ofSession.put(tenancy, position) == null) {
      revocationListener.accept(tenancy);
    }
    return DONE;
  }

  private Map<Tenancy, Long> revocationsOf(long session) {
    return revocations.computeIfAbsent(session, (long id) -> new LinkedHashMap<>());
  }

  private SessionResult forget(long upTo) {
    revocations.values().forEach(ofSession -> ofSession.values().removeIf(at -> at <= upTo));
    revocations.values().removeIf(Map::isEmpty);
    return DONE;
  }

  private SessionResult outwaited(long recovery) {
    if (recovery == recoveredAt) {
      recoveredAt = 0;
    }
    return DONE;
  }
}
