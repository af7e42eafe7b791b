package io.tenure.core.work;

/**
 * The classes of work, most important first. Renewals, votes and replication have none: they are
 * never queued, and get the thread between the others' slices.
 */
public enum Work {
  /** A write, read or release, or a part of one. It finishes what the host has already taken on. */
  OWNER(0),
  /** An activation, or a part of one. Refusing it also spares the host the calls that follow. */
  CLAIM(0),
  /** Getting ready for a claim that may come. Nobody waits for it, so it is shed first. */
  PREFETCH(0),
  /** What cannot wait for a quiet moment: a shard's last copy, space that is running out. */
  URGENT(0.25),
  /** Handing changes to an archiver. The later that is, the more of them must be copied. */
  FEED(0.4),
  /** Copying for a shard that lacks a sound copy. */
  REFILL(0.04, Manner.INSISTENT),
  /** Finishing what calls have left behind. It must keep up with them. */
  OWED(0.04),
  /** Keeping replicas in order: copying for balance or a drain, and compaction. */
  REPAIR(0.04),
  /** Moving records and directory entries between clusters. */
  HANDOVER(0.04, Manner.GENTLE),
  /** Moving objects into or out of the group. */
  BULK(0.04),
  /** Shipping an added cluster its share of the directory, for which nobody waits. */
  SHARING(0.005, Manner.GENTLE),
  /** What only needs doing some time: clearing up, checking for damage. */
  TIDY(0.005, Manner.GENTLE);

  /** How a background class behaves while game servers claim objects on this host. */
  enum Manner {
    /** It takes whatever they leave of the thread. */
    EAGER,
    /** So does this, and its floor soon grows, even if claims must then be turned away. */
    INSISTENT,
    /** It keeps to its floor, which grows as the work drags on. */
    GENTLE
  }

  /** The share of the thread that a background class gets however busy the host is. */
  final double floor;

  final Manner manner;

  Work(double floor) {
    this(floor, Manner.EAGER);
  }

  Work(double floor, Manner manner) {
    this.floor = floor;
    this.manner = manner;
  }

  /** Background work runs in the gaps that clients leave. */
  public boolean isBackground() {
    return floor > 0;
  }
}
