package io.tenure.sim.run;

/** What may go wrong in a run. Each seed allows only some, so that no kind drowns out the rest. */
public enum Trouble {
  KILL,
  STOP,
  POWER_LOSS,
  CLUSTER_POWER_LOSS,
  PAUSE,
  LOSS,
  DUPLICATION,
  REORDERING,
  TYPE_LOSS,
  STRAGGLERS,
  HOST_CUT,
  ONE_WAY_CUT,
  CLUSTER_CUT,
  OUTAGE,
  SLOW_DISK,
  SICK_HOST,
  LOW_DISK,
  LOW_MEMORY,
  FULL_DISK,
  CORRUPTION,
  WIPE,
  ROLL_BACK,
  CLONE,
  ADDRESS_SWAP,
  STRANGER,
  DISASTER,
  CLOCKS,
  GAME_SERVERS,
  MEMBERSHIP,
  CLASS_CHANGES,
  MAINTENANCE,
  ABANDON,
  REBUILD,
  SLOW_HANDOVER,
  BACKUPS,
  LOST_SHARDS,
  TRANSFERS,
  HISTORY,
  LOOPS,
  CELLS,
  RECOVERIES;

  /** Whether it is something that breaks, and not an operator's doing. */
  boolean isFault() {
    return compareTo(MEMBERSHIP) < 0;
  }
}
