package io.tenure.cli.load;

import io.tenure.protocol.wire.Grant;

/** The waits that are reported apart. */
public enum Measure {
  LOCAL("local"),
  /** At home, but with a trip to a standby. */
  PROTECTED("protected"),
  ROAMING("roaming"),
  FIRST_EVER("first-ever"),
  MINTED("minted"),
  TAKE_OVER("take-over"),
  CONTENDED("contended"),
  WRITE("write"),
  RELEASE("release"),
  CYCLE("cycle"),
  /** How late the generator itself was in starting an activation. */
  LAG("generator-lag");

  public final String label;

  Measure(String label) {
    this.label = label;
  }

  /** What an activation turned out to be, whatever it was meant to be. */
  public static Measure of(Grant grant) {
    if (grant.getContended()) {
      return CONTENDED;
    } else if (!grant.getId().isEmpty()) {
      return MINTED;
    } else if (grant.getCreated()) {
      return FIRST_EVER;
    } else if (grant.getRoamed()) {
      return ROAMING;
    }
    return grant.getTakenOver() ? TAKE_OVER : atHome(grant);
  }

  /** What an activation at home is, in the grant's class. */
  static Measure atHome(Grant grant) {
    return grant.getNeedsStanding() ? PROTECTED : LOCAL;
  }

  /** An activation that met no live owner. */
  boolean free() {
    return activation() && this != CONTENDED;
  }

  boolean activation() {
    return compareTo(CONTENDED) <= 0;
  }
}
