/**
 * Passing records from superseded lists to current ones: on demand when a name is touched, and in a
 * paced sweep for the rest, which also clears away what nobody needs.
 *
 * <p>On demand, the {@code Heir} asks its {@code Predecessor}. {@code BulkHandover} does the rest
 * and {@code Housekeeper} the clearing, each as a {@code Pass} of {@code Chores} over a shard. The
 * latter's scans also find what {@code LooseEnds}, {@code Recopier} and later layers owe. {@code
 * HandoverTally} announces a list that this cluster has swept to the end.
 *
 * <p>A list is <b>finished</b> once its holder, all its standbys, or all who are not gone have
 * swept every shard. Its members then delete their copies, and the next configuration drops it.
 *
 * <p>{@code LooseEnds} forgets a deleted minted id. Four things could bring it back, and each is
 * shut out without a clock:
 *
 * <ul>
 *   <li>A late move: a tombstone stays while a call that could bring the object is open.
 *   <li>A late copy at a standby: all have the tombstone before any drops it, and a copy that was
 *       sent before the purge is refused.
 *   <li>A late repeat of the mint: the shard keeps each live session's highest forgotten request.
 *   <li>A leftover in an earlier list: the {@code FinishedMark} keeps an heir from reading it.
 * </ul>
 */
package io.tenure.core.handover;
