package io.tenure.client.testing;

import io.tenure.protocol.Ids;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** The sessions, and what their next renewals will tell them. */
final class Leases {
  private static final long GROUP_ID = 1;
  static final String GROUP = Ids.groupTag(GROUP_ID);
  static final String CLUSTER = "test";

  private final Duration ttl;
  private final Map<Long, Session> sessions = new HashMap<>();
  private long lastId;

  private static final class Session {
    final String label;
    final Lease.Builder news = Lease.newBuilder();
    Consumer<Response> connection;
    long endNanos;

    Session(String label, Consumer<Response> connection) {
      this.label = label;
      this.connection = connection;
    }
  }

  Leases(Duration ttl) {
    this.ttl = ttl;
  }

  Lease open(String label, Consumer<Response> connection) {
    var session = new Session(label, connection);
    sessions.put(++lastId, session);
    return extend(lastId, session);
  }

  Lease renew(long id) {
    return extend(id, require(id));
  }

  boolean end(long id) {
    return sessions.remove(id) != null;
  }

  boolean lives(long id) {
    Session session = sessions.get(id);
    return session != null && session.endNanos - System.nanoTime() > 0;
  }

  void requireLive(long id) {
    require(id);
  }

  /** Notices go where the session last claimed an object. */
  void reachable(long id, Consumer<Response> connection) {
    require(id).connection = connection;
  }

  String label(long id) {
    return require(id).label;
  }

  String mintPrefix(long id) {
    return Ids.mintPrefix(GROUP_ID, id);
  }

  /** At once, and again in the next renewal, as the connection may be gone. */
  void tell(Tenancy notice) {
    if (lives(notice.getSession())) {
      Session session = require(notice.getSession());
      session.connection.accept(Requests.notice(notice));
      if (!notice.getMail()) {
        session.news.addWanted(notice);
      }
    }
  }

  void doubt(Tenancy grant) {
    require(grant.getSession()).news.addDoubted(grant);
  }

  /** Gives the time by which the owner has either heard of it, or lost its lease. */
  long revoke(Tenancy grant) {
    Session session = require(grant.getSession());
    session.news.addRevoked(grant);
    return session.endNanos;
  }

  private Lease extend(long id, Session session) {
    session.endNanos = System.nanoTime() + ttl.toNanos();
    Lease lease =
        session
            .news
            .setSession(id)
            .setTtlMs((int) ttl.toMillis())
            .setStandingMs((int) ttl.toMillis())
            .setMintPrefix(mintPrefix(id))
            .setApiLevel(Requests.LEVEL_OF_0_5)
            .setPosition(1)
            .build();
    session.news.clearWanted().clearDoubted();
    return lease;
  }

  private Session require(long id) {
    if (!lives(id)) {
      throw Shelves.refusal(ErrorCode.SESSION_EXPIRED, "the session has ended; open another");
    }
    return Objects.requireNonNull(sessions.get(id));
  }
}
