package io.tenure.core.move;

/**
 * Holds the cluster requests that a host can do without to one for each activation that it has
 * served.
 */
final class Allowance {
  /** Enough for the bursts of ordinary traffic. */
  private static final int MOST = 256;

  private int left = MOST;

  void earn() {
    left = Math.min(left + 1, MOST);
  }

  boolean trySpend(int requests) {
    if (requests > left) {
      return false;
    }
    left -= requests;
    return true;
  }

  /**
   * For cluster requests that must go in the end, however many they are. Later ones wait out the
   * debt.
   */
  boolean tryOverspend(int requests) {
    if (left <= 0) {
      return false;
    }
    left -= requests;
    return true;
  }
}
