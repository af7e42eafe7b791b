package io.tenure.core.port;

/**
 * Learns whether it pays to wait for company, so as to share a sync or a packet. A wait is wasted
 * if nothing else comes, as with a few callers that each wait for their answer. So there are waits
 * only while enough of them pay off, and otherwise just now and then, to find out.
 */
public final class Payoff {
  private static final int MOST_CREDIT = 8;
  private static final int TRIAL_EVERY = 32;

  private final int worth;

  /** What recent waits gained, less those that were wasted. */
  private int credit;

  private int sinceTrial;

  /** One wait that pays off makes up for {@code worth} that do not. */
  public Payoff(int worth) {
    this.worth = worth;
  }

  public boolean worthWaiting() {
    return credit > 0 || ++sinceTrial % TRIAL_EVERY == 0;
  }

  public void waited(boolean paidOff) {
    credit = Math.clamp(credit + (paidOff ? worth : -1), 0, MOST_CREDIT * worth);
  }
}
