package io.tenure.core.session;

import io.tenure.core.wire.SessionWanted;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What one leader has to tell owners of claimants, in their renewals.
 *
 * <p>A taker's host revokes without knowing when the owner heard. So a revocation is kept from an
 * owner until it has had its time to save. That delays no taker: the owner's lease is meanwhile not
 * extended past the point at which the revocation will have been outwaited.
 */
final class WantedNotices {
  /** The notice of a revoked grant is kept besides, as the table keeps the revocation. */
  private static final int MAX = 100_000;

  /** A doubt can wait until it is raised again, so it must not take the place of a claimant. */
  private static final int MAX_BESIDE_DOUBTS = MAX / 2;

  /** Any more stay due, behind those that the owner has yet to hear of. */
  private static final int MAX_PER_RENEWAL = SessionTable.MAX_REVOCATIONS;

  private static final class Notice {
    boolean due;
    long remindedNanos;

    /** Of a revoked grant: the last time at which this leader saw that it was not. */
    @Nullable Long unrevokedNanos;

    @Nullable Long firstToldNanos;
  }

  private final SessionTable table;
  private final long ttlNanos;
  private final Long2ObjectMap<Map<SessionWanted, Notice>> notices = new Long2ObjectOpenHashMap<>();
  private int count;

  /** Read between commands: one that is being applied may have been known elsewhere for long. */
  private @Nullable Long lookedNanos;

  WantedNotices(SessionTable table, long ttlNanos) {
    this.table = table;
    this.ttlNanos = ttlNanos;
  }

  void add(SessionWanted wanted, long now) {
    lookedNanos = now;
    var ofSession = notices.getOrDefault(wanted.getTenancy().getSession(), Map.of());
    boolean hasRoom =
        wanted.getOnlyIfStray()
            ? count < MAX_BESIDE_DOUBTS
            : count < MAX || ofSession.size() < ownPlaces();
    if (hasRoom || ofSession.containsKey(wanted)) {
      remind(wanted).remindedNanos = now;
    }
  }

  /** As many again are dealt out among the sessions, so that none can crowd another out. */
  private int ownPlaces() {
    return MAX / Math.max(1, table.size());
  }

  /** The claimant's own notices may have been lost, or have found no room. */
  void revoked(Tenancy tenancy) {
    if (lookedNanos != null) {
      Notice notice = remind(SessionWanted.newBuilder().setTenancy(tenancy).build());
      notice.remindedNanos = lookedNanos;
      notice.unrevokedNanos = lookedNanos;
    }
  }

  private Notice remind(SessionWanted wanted) {
    var ofSession =
        notices.computeIfAbsent(
            wanted.getTenancy().getSession(), (long id) -> new LinkedHashMap<>());
    count += ofSession.containsKey(wanted) ? 0 : 1;
    Notice notice = ofSession.computeIfAbsent(wanted, _ -> new Notice());
    notice.due = true;
    return notice;
  }

  boolean hasAny(long session) {
    return notices.containsKey(session);
  }

  /** Puts the session's notices and revocations into its renewal. */
  void handOut(Lease.Builder lease, long now) {
    lookedNanos = now;
    Map<SessionWanted, Notice> ofSession =
        notices.getOrDefault(lease.getSession(), Collections.emptyMap());
    ofSession.entrySet().stream()
        .filter(each -> each.getValue().due)
        .sorted(Comparator.comparingInt(each -> rank(each.getKey(), each.getValue())))
        .limit(MAX_PER_RENEWAL)
        .forEach(each -> tell(lease, each.getKey(), each.getValue(), now));
    if (count >= MAX) {
      // No revocation depends on when a wait was told, so it makes room for one that was not.
      count -= ofSession.size();
      ofSession
          .entrySet()
          .removeIf(each -> each.getKey().getTenancy().getWaits() && !each.getValue().due);
      count += ofSession.size();
    }
    for (Tenancy revoked : table.revoked(lease.getSession())) {
      Notice notice = ofSession.get(SessionWanted.newBuilder().setTenancy(revoked).build());
      Long unrevoked = notice == null ? null : spareUntilSaved(notice, now);
      if (unrevoked == null) {
        lease.addRevoked(revoked);
      } else {
        long leftMs = TimeUnit.NANOSECONDS.toMillis(unrevoked + ttlNanos - now);
        lease.setTtlMs((int) Math.min(lease.getTtlMs(), leftMs));
      }
    }
  }

  private static int rank(SessionWanted wanted, Notice notice) {
    if (wanted.getOnlyIfStray() || notice.firstToldNanos != null) {
      return 2;
    }
    return notice.unrevokedNanos == null ? 1 : 0;
  }

  private static void tell(Lease.Builder lease, SessionWanted wanted, Notice notice, long now) {
    notice.due = false;
    if (wanted.getTenancy().getMail()) {
      lease.addMail(wanted.getTenancy());
    } else if (wanted.getOnlyIfStray()) {
      lease.addDoubted(wanted.getTenancy());
    } else {
      lease.addWanted(wanted.getTenancy());
      notice.firstToldNanos = notice.firstToldNanos == null ? now : notice.firstToldNanos;
    }
  }

  /** Drops the notices of dead sessions, and those that can no longer hold a revocation back. */
  void forgetOld(long now) {
    lookedNanos = now;
    notices
        .long2ObjectEntrySet()
        .removeIf(
            entry -> {
              boolean dead = table.get(entry.getLongKey()) == null;
              var ofSession = entry.getValue().values();
              count -= ofSession.size();
              ofSession.removeIf(each -> dead || (!each.due && isOld(each, now)));
              count += ofSession.size();
              return ofSession.isEmpty();
            });
  }

  private static boolean isOld(Notice notice, long now) {
    return notice.firstToldNanos == null
        || (now - notice.remindedNanos >= Timings.TIME_TO_SAVE_NANOS
            && now - notice.firstToldNanos >= Timings.TIME_TO_SAVE_NANOS);
  }

  /**
   * From when the lease must count if the revocation is held back; null if it is not. Most of the
   * lease is always left, as the session's other objects depend on it.
   */
  private @Nullable Long spareUntilSaved(Notice notice, long now) {
    Long told = notice.firstToldNanos;
    Long unrevoked = notice.unrevokedNanos;
    boolean saving = told != null && now - told < Timings.TIME_TO_SAVE_NANOS;
    return saving && unrevoked != null && now - unrevoked <= ttlNanos / 3 ? unrevoked : null;
  }
}
