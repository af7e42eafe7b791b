package io.tenure.host.lab;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The world that a lab's host starts in.
 *
 * @param delays how long a packet from each other cluster takes to arrive
 * @param frozenDiskReadings whether the controller is only ever told the disk's first reading
 * @param owner a process that this one must not outlive
 */
public record LabConditions(
    Map<String, Duration> delays,
    List<Cut> cuts,
    boolean frozenDiskReadings,
    @Nullable Long owner) {}
