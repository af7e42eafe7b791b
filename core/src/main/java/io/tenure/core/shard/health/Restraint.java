package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.shard.ShardMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Says how sure the {@link Judge} must be. A verdict makes work, and work makes hosts late, so in a
 * cluster with nothing to spare quick verdicts would feed on each other. See
 * journal/verdicts-under-strain.md.
 */
final class Restraint {
  /** Most spells pass sooner than this, and than the copies that a verdict begins. */
  private static final long LASTING_NANOS = MILLISECONDS.toNanos(1_500);

  /** Half of the time in which a sick host must be set aside. */
  private static final long LASTING_IN_OVERLOAD_NANOS = SECONDS.toNanos(5);

  private static final long WORD_LASTS_NANOS = SECONDS.toNanos(5);

  /** The rest after a demotion, for each primary that it gives every other host. */
  private static final long REST_NANOS = SECONDS.toNanos(5);

  private static final int RESTS_UNDER_STRAIN = 10;

  /** Demotions that keep coming are of passing spells, so each rests longer than the last. */
  private static final int RESTS_PER_REPEAT = 4;

  private static final long REPEAT_NANOS = SECONDS.toNanos(30);

  private record Word(long atNanos, boolean overloaded) {}

  private record Spell(long beganNanos, long lapsesNanos) {}

  private final Scheduler scheduler;
  private final ShardMap map;
  private final CopyBudget budget;
  private final Map<String, Word> words = new HashMap<>();
  private final Map<String, Spell> spells = new HashMap<>();

  private long tookOfficeNanos;
  private long restsUntilNanos;
  private int rests;

  Restraint(Scheduler scheduler, ShardMap map) {
    this.scheduler = scheduler;
    budget = new CopyBudget(scheduler, map);
    this.map = map;
  }

  /** What a witness says of itself. */
  void hear(String witness, boolean overloaded) {
    words.put(witness, new Word(scheduler.nowNanos(), overloaded));
  }

  /** Whether a third of the recent witnesses are, so that work taken off one host hurts others. */
  boolean isOverloaded() {
    words.values().removeIf(word -> scheduler.nowNanos() - word.atNanos > WORD_LASTS_NANOS);
    long overloaded = words.values().stream().filter(Word::overloaded).count();
    return overloaded > 0 && 3 * overloaded >= words.size();
  }

  /** Whether a host may leave its shards on the first finding, before they are copied. */
  boolean affordsHaste() {
    return !budget.isSpent() && !isOverloaded();
  }

  /** Whether a needless verdict would cost more than to wait for a host that stands still. */
  boolean isStrained() {
    return budget.isFarBehind() || isOverloaded();
  }

  /** Another host leads, and may be in its longest rest when this one succeeds it. */
  void follow() {
    rests = RESTS_UNDER_STRAIN;
  }

  void tookOffice() {
    tookOfficeNanos = scheduler.nowNanos();
    restsUntilNanos = tookOfficeNanos;
  }

  /**
   * Whether one of so many hosts may be demoted now, which is then counted. Where few hosts have
   * many shards, its changes of term make the next host late, and so on without end.
   */
  boolean allowsDemotion(long hosts) {
    long now = scheduler.nowNanos();
    long restNanos = REST_NANOS * map.states().size() / Math.max(1, hosts * hosts);
    if (isOverloaded()
        || now - restsUntilNanos < 0
        || now - tookOfficeNanos < Math.max(1, rests) * restNanos) {
      return false;
    }
    int repeated = now - restsUntilNanos < REPEAT_NANOS ? rests * RESTS_PER_REPEAT : 0;
    rests = isStrained() ? RESTS_UNDER_STRAIN : Math.clamp(repeated, 1, RESTS_UNDER_STRAIN);
    restsUntilNanos = now + restNanos * rests;
    return true;
  }

  /** Whether some shard that is short already would have one complete copy without the host. */
  boolean isSecondCopy(String host) {
    return budget.isSecondCopy(host);
  }

  /**
   * Notes a finding against the host, and says whether those have now gone on for long enough.
   *
   * @param lapseNanos within which the next must come
   */
  boolean hasLasted(String host, long lapseNanos) {
    long now = scheduler.nowNanos();
    spells.values().removeIf(spell -> now - spell.lapsesNanos > 0);
    Spell last = spells.getOrDefault(host, new Spell(now, now));
    spells.put(
        host, new Spell(last.beganNanos, now + Math.max(lapseNanos, last.lapsesNanos - now)));
    return now - last.beganNanos >= (isOverloaded() ? LASTING_IN_OVERLOAD_NANOS : LASTING_NANOS);
  }
}
