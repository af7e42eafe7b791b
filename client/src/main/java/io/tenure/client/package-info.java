/**
 * The Java client for game servers. Start at {@link io.tenure.client.Tenure}.
 *
 * <p>Its logic is {@link io.tenure.client.ClientCore}, a state machine that touches the world only
 * through {@link io.tenure.client.port.ClientPorts}, so the simulator runs the very same code.
 */
package io.tenure.client;
