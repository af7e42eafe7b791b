package io.tenure.client;

import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.IfOwned;
import java.time.Duration;

/**
 * How to activate an object. Start from {@link #FAIL}, {@link #WAIT} or {@link #TAKE}, which say
 * what to do if it has an owner.
 *
 * @param patience how long to wait for, or try to take from, an owner; a minute at most
 * @param create whether an absent object is created, rather than {@code NOT_FOUND}
 * @param acceptLoss whether an object lost with an abandoned cluster starts again empty
 */
public record Claim(IfOwned ifOwned, Duration patience, boolean create, boolean acceptLoss) {
  /** Fails with {@code OWNED}. */
  public static final Claim FAIL = new Claim(IfOwned.FAIL, Duration.ZERO, false, false);

  /** Queues, and tells the owner that the object is wanted. */
  public static final Claim WAIT = new Claim(IfOwned.WAIT, Duration.ofSeconds(30), false, false);

  /** Gives the owner 2 s to save and release, and then revokes its grant. */
  public static final Claim TAKE = new Claim(IfOwned.TAKE, Duration.ofSeconds(30), false, false);

  public Claim {
    if (patience.isNegative() || patience.compareTo(Duration.ofMillis(Limits.WAIT_MS)) > 0) {
      throw new IllegalArgumentException("a claim waits between 0 and 60 s, not " + patience);
    }
  }

  public Claim upTo(Duration patience) {
    return new Claim(ifOwned, patience, create, acceptLoss);
  }

  public Claim orCreate() {
    return new Claim(ifOwned, patience, true, acceptLoss);
  }

  public Claim acceptingLoss() {
    return new Claim(ifOwned, patience, create, true);
  }
}
