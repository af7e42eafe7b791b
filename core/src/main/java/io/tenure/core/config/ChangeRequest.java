package io.tenure.core.config;

import io.tenure.core.config.change.ConfigChange;
import org.jspecify.annotations.Nullable;

/**
 * An operator's change.
 *
 * @param after the version that the operator started from; null for whichever is the latest
 * @param author who asks, as the caller's certificate has it
 * @param dryRun check it and say what it would do, but change nothing
 */
public record ChangeRequest(
    ConfigChange change, @Nullable Long after, String comment, String author, boolean dryRun) {}
