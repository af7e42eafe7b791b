/**
 * The Java client for game servers. Start at {@link io.tenure.client.Tenure}.
 *
 * <p>Its logic is {@link io.tenure.client.ClientCore}, a state machine that touches the world only
 * through {@link io.tenure.client.port.ClientPorts}, so the simulator runs the very same code.
 *
 * <p>Repeats have a budget, so that they cannot swamp a cluster that is recovering. Past it,
 * activations fail and owners' calls queue. {@code RULES_UNMET} is tried only three times, unless
 * an attempt was unknown. Claimants on one client take turns by the rules that hosts use. A {@code
 * Loss} listener should not wait for another, as only so many run at once.
 */
package io.tenure.client;
