/**
 * Decides which hosts are fit to be members. Nothing safe depends on its being right.
 *
 * <p>Each host's {@code Lookout} complains to the leader's {@code Judge} of peers that are
 * <b>slow</b> (late again and again), <b>quiet</b> (an answer is overdue) or <b>stuck</b> (their
 * disks finish nothing). That raises the host's {@code Scores score}. It is then <b>demoted</b> (it
 * leads fewer shards), <b>set aside</b> (it leaves each shard that has a substitute) or
 * <b>excluded</b> (it leaves all, even short-handed), until {@code Probation} ends that.
 *
 * <p>Where the others have no {@code Room} for a host's work, its own work is what most often makes
 * it late. There the {@code Examiner} must first find another cause.
 *
 * <p>A host that fails only under load passes its probes, and relapses. One that is late for a
 * moment looks just like a sick one, so a {@code VerdictBudget} bounds such verdicts.
 */
package io.tenure.core.shard.health;
