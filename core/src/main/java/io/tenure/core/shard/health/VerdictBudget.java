package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.PeerTable;
import io.tenure.core.port.Scheduler;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the verdicts on hosts that still answer. Each makes work for every host, and work makes
 * hosts late, so on noisy machines they would feed on each other. A few may be given at the first
 * finding. After those, each doubles the score that the next needs, so the worst hosts go first.
 * See journal/one-score.md.
 */
final class VerdictBudget {
  /** In verdicts, as is the debt. */
  private static final double SAVED = 3;

  private static final double NANOS_TO_REGAIN_ONE = MINUTES.toNanos(1);

  /**
   * A verdict helps the calls that meet its host, which are fewer in a larger cluster. From so many
   * hosts on, it has its full price, of one. So it has wherever the others have no room for its
   * work.
   */
  private static final double HOSTS_AT_FULL_PRICE = 400;

  /** Most spells pass sooner than this. */
  private static final double LASTING_NANOS = MILLISECONDS.toNanos(1_500);

  /** Half of the time in which a sick host must be set aside. */
  private static final double LONGEST_WAIT_NANOS = SECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final ShortShards shortShards;
  private final PeerTable peers;
  private final Room room;

  /** Those that were set aside in haste, and may only have been busy for a moment. */
  private final Set<String> unproven = new HashSet<>();

  private double debt;
  private long asOfNanos;

  VerdictBudget(Scheduler scheduler, ShortShards shortShards, PeerTable peers, Room room) {
    this.scheduler = scheduler;
    this.shortShards = shortShards;
    this.peers = peers;
    this.room = room;
    asOfNanos = scheduler.nowNanos();
  }

  /** Whether a slow host may leave its shards at the first finding. */
  boolean affordsHaste() {
    return debt() <= SAVED - 1
        && shortShards.dearForNanos() == 0
        && !peers.areOverloaded()
        && !isTight();
  }

  /** Whether a verdict would fill the other hosts' loops. */
  boolean isTight() {
    return room.isTight();
  }

  /** Whether a needless verdict would cost more than to wait for a host that stands still. */
  boolean isStrained() {
    return isOverdrawn()
        || shortShards.haveLasted()
        || shortShards.dearForNanos() > NANOS_TO_REGAIN_ONE
        || peers.areOverloaded();
  }

  /** Whether hosts keep being late here, so that one more is no news. */
  boolean isOverdrawn() {
    return debt() > SAVED;
  }

  /**
   * Whether a host has been slow for long enough, if haste cannot be afforded. A verdict leaves its
   * shards a copy short, which is not worth it for a spell that ends before their repair would.
   *
   * @param spellNanos how much of the score is of its present spell
   * @param pressing whether it is too sick to wait for that, or for the debt to be paid
   */
  boolean isEarnedBy(double scoreNanos, long spellNanos, boolean pressing) {
    boolean dear = peers.areOverloaded() || (isTight() && !pressing);
    if (scoreNanos < (dear ? LONGEST_WAIT_NANOS : LASTING_NANOS)) {
      return false;
    }
    return pressing
        || (scoreNanos >= LASTING_NANOS * Math.pow(2, debt() - SAVED)
            && (spellNanos >= passingNanos() || scoreNanos >= 2 * passingNanos()));
  }

  /** A spell that is shorter than the last repair is waited out. Zero while copies are cheap. */
  double passingNanos() {
    return Math.min((double) shortShards.repairNanos(), LONGEST_WAIT_NANOS);
  }

  /** For a verdict on a host that has been slow for long enough. */
  void charge() {
    debt = debt() + price();
  }

  /** A verdict at the first finding is taken for needless, until it is {@link #borneOut}. */
  void chargeForHaste(String host) {
    debt = debt() + needlessPrice();
    unproven.add(host);
  }

  /** The host's trouble has outlasted the changes of term that its verdict brought. */
  void borneOut(String host) {
    if (unproven.remove(host)) {
      debt = Math.max(0, debt() - needlessPrice() + price());
    }
  }

  void released(String host) {
    unproven.remove(host);
  }

  double debt() {
    long now = scheduler.nowNanos();
    debt = Math.max(0, debt - (now - asOfNanos) / NANOS_TO_REGAIN_ONE);
    asOfNanos = now;
    return debt;
  }

  /** Takes the leader's, or an election would pay it off. */
  void inherit(double leadersDebt) {
    debt = leadersDebt;
    asOfNanos = scheduler.nowNanos();
    unproven.clear();
  }

  private double needlessPrice() {
    return Math.max(0.5, price());
  }

  private double price() {
    return isTight() ? 1 : Math.min(1, peers.up().size() / HOSTS_AT_FULL_PRICE);
  }
}
