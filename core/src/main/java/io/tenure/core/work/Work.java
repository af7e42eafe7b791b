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
  /** Keeping replicas in order: copying for repair, balance or a drain, and compaction. */
  REPAIR(0.04),
  /**
   * Moving records and directory entries between clusters. A step only appends them: most of the
   * cost comes later, at three replicas. See journal/sending-records-unasked.md for other weights.
   */
  HANDOVER(0.04, 4),
  /** Moving objects into or out of the group. */
  BULK(0.04),
  /** What only needs doing some time: clearing up, checking for damage. */
  TIDY(0.005);

  /** The share of the thread that a background class gets however busy the host is. */
  final double floor;

  /** How many times its own cost a step is charged, for the time that it gets beyond its floor. */
  final int weight;

  Work(double floor) {
    this(floor, 1);
  }

  Work(double floor, int weight) {
    this.floor = floor;
    this.weight = weight;
  }

  /** Background work runs in the gaps that clients leave. */
  public boolean isBackground() {
    return floor > 0;
  }
}
