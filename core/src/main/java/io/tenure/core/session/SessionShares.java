package io.tenure.core.session;

import java.util.HashMap;
import java.util.Map;

/**
 * Who may open another session. A whole fleet may share one certificate, so one name may have all
 * the usual ones. The reserve is for the others: each may open more while it has fewer than are
 * left. An operator may also cap a name, in its certificate.
 */
final class SessionShares {
  static final int USUAL = 50_000;
  private static final int RESERVE = 20_000;

  private final Map<String, Integer> byName = new HashMap<>();
  private int total;

  boolean hasRoom(String principal, boolean mayUseReserve) {
    return total < USUAL
        || (mayUseReserve && byName.getOrDefault(name(principal), 0) < USUAL + RESERVE - total);
  }

  boolean isAtCap(String principal, int cap) {
    return cap > 0 && byName.getOrDefault(name(principal), 0) >= cap;
  }

  void opened(String principal) {
    total++;
    byName.merge(name(principal), 1, Integer::sum);
  }

  void ended(String principal) {
    total--;
    byName.computeIfPresent(name(principal), (_, count) -> count == 1 ? null : count - 1);
  }

  void clear() {
    total = 0;
    byName.clear();
  }

  /** Its role and name, without the rights that may follow. */
  private static String name(String principal) {
    int rights = principal.indexOf(':', principal.indexOf(':') + 1);
    return rights < 0 ? principal : principal.substring(0, rights);
  }
}
