package io.tenure.client;

import io.tenure.protocol.Ids;
import io.tenure.protocol.PatchTries;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * One session: its lease, and the objects that it holds or awaits. A lease that has lapsed is never
 * extended, since revocations may have come and gone unseen; the client opens a new session.
 */
final class Session {
  /**
   * Request numbers begin anywhere below this. A cluster whose disks were put back deals out
   * session ids again, and a minted id is made of the two.
   */
  private static final long FIRST_REQUEST_BOUND = 1L << 52;

  private final Map<String, PatchTries> patchTries = new HashMap<>();
  private final Context context;
  private final long id;
  private final String mintPrefix;
  private final Map<ObjectName, Slot> slots = new LinkedHashMap<>();

  private SessionKeeper keeper;
  private long lastRequest;
  private long position;
  private int apiLevel;
  private long extendedFrom;
  private volatile long leaseEnd;
  private volatile long standingEnd;
  private volatile List<String> standingClasses = List.of();
  private volatile boolean ended;

  Session(Context context, SessionKeeper keeper, Lease lease, long sentAt) {
    this.context = context;
    this.keeper = keeper;
    id = lease.getSession();
    mintPrefix = lease.getMintPrefix();
    lastRequest = context.ports().random().nextLong(FIRST_REQUEST_BOUND);
    leaseEnd = sentAt;
    standingEnd = sentAt;
    extend(lease, sentAt);
  }

  Context context() {
    return context;
  }

  SessionKeeper keeper() {
    return keeper;
  }

  void keepWith(SessionKeeper other) {
    keeper = other;
  }

  long id() {
    return id;
  }

  ObjectName mintedName(String className, long request) {
    return new ObjectName(className, Ids.mint(mintPrefix, request));
  }

  /** The latest position of the cluster's log that the session has heard of. It dates claims. */
  long position() {
    return position;
  }

  void notePosition(long heard) {
    position = Math.max(position, heard);
  }

  boolean hasTransfers() {
    return apiLevel >= Requests.TRANSFERS_LEVEL;
  }

  PatchTries patchTries(String className) {
    return patchTries.computeIfAbsent(className, name -> new PatchTries());
  }

  boolean hasCallsOf05() {
    return apiLevel >= Requests.LEVEL_OF_0_5;
  }

  long nextRequest() {
    return ++lastRequest;
  }

  boolean valid() {
    return covers(false);
  }

  /** For a session that is no longer valid. */
  Loss whyEnded() {
    return keeper.closed() ? Loss.CLIENT_CLOSED : Loss.SESSION_ENDED;
  }

  /** A class may be changed to {@code survive: cluster} while its objects are held. */
  boolean needsStanding(String className, Grant grant) {
    return grant.getNeedsStanding() || standingClasses.contains(className);
  }

  /** When a grant stops being good, unless a renewal comes first. */
  long goodUntil(boolean needsStanding) {
    long standing = standingEnd;
    long lease = leaseEnd;
    return needsStanding && standing - lease < 0 ? standing : lease;
  }

  /**
   * Whether a grant is good now. Any thread may ask. A no is given only under the lock that an
   * extension takes, so that no extension which is under way can undo it.
   */
  boolean covers(boolean needsStanding) {
    if (isGood(needsStanding)) {
      return true;
    }
    synchronized (this) {
      return isGood(needsStanding);
    }
  }

  private boolean isGood(boolean needsStanding) {
    return !ended && goodUntil(needsStanding) - context.leaseNow() > 0;
  }

  Slot slot(ObjectName name) {
    return slots.computeIfAbsent(name, unused -> new Slot(this, name));
  }

  /** The claim that this session will make once it has let the object go, if that one waits. */
  Optional<Activate> successor(ObjectName name) {
    return Optional.ofNullable(slots.get(name)).map(Slot::successor);
  }

  void forget(ObjectName name) {
    slots.remove(name);
  }

  /** How long the last lease was for, and so how long a renewal's answer is worth waiting for. */
  long leaseNanos() {
    return leaseEnd - extendedFrom;
  }

  /** Whether a renewal sent then has not been overtaken by a later one. */
  boolean isNewest(long sentAt) {
    return sentAt - extendedFrom >= 0;
  }

  void renewed(Lease lease, long sentAt) {
    boolean hadStanding = noticeLapse();
    // Revocations first: no thread may see the longer lease and still own what it revokes.
    for (Tenancy revoked : lease.getRevokedList()) {
      if (!ended) {
        slotOf(revoked).revoked(revoked.getEpoch());
      }
    }
    while (!ended && !extendUnlessLapsed(lease, sentAt, hadStanding)) {
      hadStanding = noticeLapse();
    }
    if (!ended) {
      noticeLapse();
      lease.getWantedList().forEach(this::wanted);
      lease.getMailList().forEach(this::mail);
      for (Tenancy doubted : lease.getDoubtedList()) {
        slotOf(doubted).releaseIfStray(doubted.getEpoch());
      }
    }
  }

  void wanted(Tenancy tenancy) {
    if (!ended && tenancy.getSession() == id) {
      slotOf(tenancy).wanted(tenancy.getEpoch(), !tenancy.getWaits());
    }
  }

  void mail(Tenancy tenancy) {
    Slot slot = slots.get(new ObjectName(tenancy.getClassName(), tenancy.getId()));
    if (slot != null) {
      slot.mail();
    }
  }

  void end() {
    if (!ended) {
      ended = true;
      keeper.ended(this);
      new ArrayList<>(slots.values()).forEach(Slot::sessionEnded);
    }
  }

  private Slot slotOf(Tenancy tenancy) {
    return slot(new ObjectName(tenancy.getClassName(), tenancy.getId()));
  }

  private synchronized boolean extendUnlessLapsed(Lease lease, long sentAt, boolean hadStanding) {
    boolean good = isGood(hadStanding);
    if (good) {
      extend(lease, sentAt);
    }
    return good;
  }

  private void extend(Lease lease, long sentAt) {
    long newLeaseEnd = sentAt + TimeUnit.MILLISECONDS.toNanos(lease.getTtlMs());
    long newStandingEnd = sentAt + TimeUnit.MILLISECONDS.toNanos(lease.getStandingMs());
    if (newStandingEnd - standingEnd > 0) {
      standingEnd = newStandingEnd;
    }
    standingClasses = List.copyOf(lease.getStandingClassesList());
    notePosition(lease.getPosition());
    apiLevel = Math.max(apiLevel, lease.getApiLevel());
    leaseEnd = newLeaseEnd;
    extendedFrom = sentAt;
    long now = context.leaseNow();
    context.ports().after(Math.max(0, leaseEnd - now), this::noticeLapse);
    if (standingEnd - now > 0 && standingEnd - leaseEnd < 0) {
      context.ports().after(standingEnd - now, this::noticeLapse);
    }
  }

  /** Ends what has lapsed, and says whether nothing had. */
  private boolean noticeLapse() {
    if (covers(true)) {
      return true;
    }
    if (valid()) {
      new ArrayList<>(slots.values()).forEach(Slot::standingEnded);
    } else {
      end();
    }
    return false;
  }
}
