package io.tenure.core.work;

/**
 * The classes of work, most important first. Renewals, votes and replication have none: they are
 * never queued, and get the thread between the others' slices.
 */
public enum Work {
  /** A write, read or release, or a part of one. It finishes what the host has already taken on. */
  OWNER(Manner.CALL),
  /** An activation, or a part of one. Refusing it also spares the host the calls that follow. */
  CLAIM(Manner.CALL),
  /** Getting ready for a claim that may come. Nobody waits for it, so it is shed first. */
  PREFETCH(Manner.CALL),
  /** What cannot wait for a quiet moment: a shard's last copy, space that is running out. */
  URGENT(Manner.PRESSING, 0.25, 0.25),
  /** Handing changes to an archiver. The later that is, the more of them must be copied. */
  FEED(Manner.PRESSING, 0.4, 0.4),
  /** Copying for a shard that lacks a sound copy. */
  REFILL(Manner.PRESSING, 0.04, Headroom.MOST_SPARE),
  /** Finishing what calls have left behind. It must keep up with them. */
  OWED(Manner.PRESSING, 0.04),
  /** Keeping replicas in order: copying for balance or a drain, and compaction. */
  REPAIR(Manner.GENTLE, 0.04, 0.5),
  /** Moving records and directory entries between clusters. */
  HANDOVER(Manner.DUE, 0.5),
  /** Rewriting the log for an erasure, which an operator awaits. */
  PURGE(Manner.DUE, 0.04, 0.5),
  /** Moving objects into or out of the group. */
  BULK(Manner.PRESSING, 0.04),
  /** Shipping an added cluster its share of the directory, for which nobody waits. */
  SHARING(Manner.DUE, 0.03),
  /** What only needs doing some time: clearing up, checking for damage. */
  TIDY(Manner.GENTLE, 0.03);

  /** What a class gets of a thread that has clients. */
  enum Manner {
    /** It is theirs. */
    CALL,
    /** The gaps that they leave, and as much of its share as is {@linkplain Headroom spare}. */
    PRESSING,
    /** Only as much of its share as is {@linkplain Headroom unfelt}. */
    GENTLE,
    /** Gentle, but it has to end. So it also gets what is spare, up to an eighth. */
    DUE
  }

  final Manner manner;

  /** What it gets even if calls must be refused for it. */
  final double floor;

  final double share;

  Work(Manner manner) {
    this(manner, 0);
  }

  Work(Manner manner, double share) {
    this(manner, Headroom.LEAST, share);
  }

  Work(Manner manner, double floor, double share) {
    this.manner = manner;
    this.floor = floor;
    this.share = share;
  }

  public boolean isBackground() {
    return manner != Manner.CALL;
  }
}
