package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.LeaseTerms;
import java.time.Duration;

/** The lease settings that all hosts of joined clusters share. They are fixed at founding. */
final class LeaseSettings {
  private LeaseSettings() {}

  static LeaseTerms of(Settings settings) {
    return LeaseTerms.newBuilder()
        .setSessionTtlMs(settings.sessionTtl().toMillis())
        .setHostLeaseMs(settings.hostLease().toMillis())
        .setStandingMs(settings.standing().toMillis())
        .setIsolationLimitMs(settings.isolationLimit().toMillis())
        .build();
  }

  static Duration standing(Configuration configuration) {
    return Duration.ofMillis(configuration.getLeases().getStandingMs());
  }

  static Duration hostLease(Configuration configuration) {
    return Duration.ofMillis(configuration.getLeases().getHostLeaseMs());
  }

  static String mismatch(String who, LeaseTerms theirs, LeaseTerms groups) {
    return "%s runs with %s, but the group with %s; restart it with the group's settings"
        .formatted(who, describe(theirs), describe(groups));
  }

  private static String describe(LeaseTerms terms) {
    return "session-ttl %dms, host-lease %dms, standing %dms and isolation-limit %dms"
        .formatted(
            terms.getSessionTtlMs(),
            terms.getHostLeaseMs(),
            terms.getStandingMs(),
            terms.getIsolationLimitMs());
  }
}
