package io.tenure.core.session;

import io.tenure.core.wire.SessionWanted;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
  private static final int MAX_PER_SESSION = 1_024;
  private static final int MAX = 100_000;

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
      if (count >= MAX || ofSession.size() >= MAX_PER_SESSION) {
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
    ofSession.forEach(
        (wanted, notice) -> {
          if (notice.due && wanted.getOnlyIfStray()) {
            lease.addDoubted(wanted.getTenancy());
          } else if (notice.due) {
            lease.addWanted(wanted.getTenancy());
            notice.firstToldNanos = notice.firstToldNanos == null ? now : notice.firstToldNanos;
          }
          notice.due = false;
        });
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
