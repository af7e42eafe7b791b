/**
 * Passing records from superseded lists to current ones: on demand when a name is touched, and in a
 * paced sweep for the rest, which also clears away what nobody needs.
 *
 * <p>On demand, the {@code Heir} asks its {@code Predecessor}. {@code BulkHandover} does the rest
 * and {@code Housekeeper} the clearing, each as a {@code Pass} of {@code Chores} over a shard.
 * {@code HandoverTally} announces a list that this cluster has swept to the end.
 */
package io.tenure.core.handover;
