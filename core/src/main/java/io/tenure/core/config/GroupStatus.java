package io.tenure.core.config;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the group stands, from asking every cluster.
 *
 * @param lagging while the version is not settled, the hosts or clusters that it waits for
 * @param unfinished the lists that still have records to hand over
 * @param stranded those of them that cannot go on until a dark cluster returns
 * @param unprotected the {@code survive: cluster} classes that would not yet outlive a cluster
 * @param protectedClasses those that would
 * @param safeToSwitchOff the retired clusters that nothing needs any more
 * @param unarchived those that would be, but for changes that an archiver has yet to store
 */
public record GroupStatus(
    long version,
    boolean settled,
    List<Cluster> clusters,
    List<String> lagging,
    List<Handover> unfinished,
    List<Handover> stranded,
    List<String> unprotected,
    List<String> protectedClasses,
    List<String> safeToSwitchOff,
    List<String> unarchived) {
  /** An older host's answer lacks the last list. */
  public GroupStatus {
    unarchived = Objects.requireNonNullElse(unarchived, List.of());
  }

  /** Said of each cluster that is unarchived. */
  public static final String AWAITS_ARCHIVER =
      "waits until an archiver has its last changes; keep it and `tenure archive` running, or switch it off and accept a gap in the history";

  /**
   * One cluster. A dark one's version and hosts are not known, and are 0.
   *
   * @param state {@code joined}, {@code retired}, {@code abandoned} or {@code unjoined}
   * @param hostsUpToDate how many hold a lease on the cluster's version
   * @param roundTripMs from the cluster that was asked; null if not yet measured
   * @param notes anything else that needs an operator's eye
   */
  public record Cluster(
      String name,
      String state,
      boolean dark,
      long version,
      int hosts,
      int hostsUpToDate,
      @Nullable Long roundTripMs,
      List<String> notes) {}

  /**
   * One superseded list.
   *
   * @param what which records it keeps, in words
   * @param className null for the directory
   * @param subject the seat, or the directory's slot
   * @param from its members, a class's holder first
   * @param to the members of the current list
   * @param waitsFor the dark members that leave it without a majority
   */
  public record Handover(
      String what,
      @Nullable String className,
      int subject,
      List<String> from,
      List<String> to,
      List<String> waitsFor) {}
}
