/**
 * Decides where shards should be. The {@link io.tenure.core.layout.Planner} on the controller's
 * leader turns rules, health and operators' orders into placements; the shard layer carries them
 * out. Each host's {@link io.tenure.core.layout.Gatekeeper} has the last word on its own disk.
 * Reports for operators are worked out on the host that is asked, from the planner's own view.
 *
 * <p>The {@code Surveyor}'s readings and the {@code Orders} make a {@code Terrain}, on which a
 * {@code TablePlan} asks the placer about each shard. {@code Layout} is the way in, and answers
 * operators from the same terrain.
 */
package io.tenure.core.layout;
