package io.tenure.core.session;

import io.tenure.core.wire.SessionWanted;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
  private static final int MAX = 100_000;

  /** A doubt can wait until it is raised again, so it must not take the place of a claimant. */
  private static final int MAX_BESIDE_DOUBTS = MAX / 2;

  /** Any more stay due, behind those that the owner has yet to hear of. */
  private static final int MAX_PER_RENEWAL = SessionTable.MAX_REVOCATIONS;

  private static final class Notice {
    boolean due;
    long remindedNanos;

    /** The last time at which this leader saw that the grant had not been revoked. */
    @Nullable Long unrevokedNanos;

    @Nullable Long firstToldNanos;
  }

  private final SessionTable table;
  private final long ttlNanos;
  private final Long2ObjectMap<Map<SessionWanted, Notice>> notices = new Long2ObjectOpenHashMap<>();
  private int count;

  WantedNotices(SessionTable table, long ttlNanos) {
    this.table = table;
    this.ttlNanos = ttlNanos;
  }

  void add(SessionWanted wanted, long now) {
    long session = wanted.getTenancy().getSession();
    var ofSession = notices.computeIfAbsent(session, (long id) -> new LinkedHashMap<>());
    Notice notice = ofSession.get(wanted);
    if (notice == null) {
      if (count >= (wanted.getOnlyIfStray() ? MAX_BESIDE_DOUBTS : MAX)) {
        return;
      }
      notice = new Notice();
      ofSession.put(wanted, notice);
      count++;
    }
    notice.due = true;
    notice.remindedNanos = now;
    if (!table.revoked(session).contains(wanted.getTenancy())) {
      notice.unrevokedNanos = now;
    }
  }

  /** Puts the session's notices and revocations into its renewal. */
  void handOut(Lease.Builder lease, long now) {
    Map<SessionWanted, Notice> ofSession = notices.getOrDefault(lease.getSession(), Map.of());
    ofSession.entrySet().stream()
        .filter(each -> each.getValue().due)
        .sorted(
            Comparator.comparing(
                each -> each.getKey().getOnlyIfStray() || each.getValue().firstToldNanos != null))
        .limit(MAX_PER_RENEWAL)
        .forEach(each -> tell(lease, each.getKey(), each.getValue(), now));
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

  private static void tell(Lease.Builder lease, SessionWanted wanted, Notice notice, long now) {
    notice.due = false;
    if (wanted.getOnlyIfStray()) {
      lease.addDoubted(wanted.getTenancy());
    } else {
      lease.addWanted(wanted.getTenancy());
      notice.firstToldNanos = notice.firstToldNanos == null ? now : notice.firstToldNanos;
    }
  }

  /** Drops the notices of dead sessions, and those that can no longer hold a revocation back. */
  void forgetOld(long now) {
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
