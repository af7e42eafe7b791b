package io.tenure.core.shard;

/** What a change must commit on to count. Each asks for all that the one before does. */
public enum Need {
  /**
   * Whichever members the shard has. A cluster rebuilt from an absent one will have forgotten it.
   */
  MEMBERS,
  /** The class's full number of replicas, however full their disks are. */
  REPLICAS,
  /** That number, all within the strict rules. */
  RULES
}
