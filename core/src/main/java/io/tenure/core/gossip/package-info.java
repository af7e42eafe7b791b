/**
 * Carries what only ever grows (the configuration, the settled version, drained lists, each
 * cluster's card) to every host, and knows how to reach the other clusters. It decides nothing.
 * Only a controller's leader talks to other clusters when idle.
 *
 * <p>{@code Gossip} spreads a host's {@code Knowledge}: its {@code HeldConfiguration}, {@code
 * DrainedFacts} and {@code Cards}. {@code Seeds} introduces the clusters, the leader's {@code
 * Envoy} keeps in touch with them, and {@code Contacts} has the hosts through which {@code
 * ClusterCalls} and cluster requests reach them.
 */
package io.tenure.core.gossip;
