/**
 * Carries what only ever grows (the configuration, the settled version, drained lists, each
 * cluster's card) to every host, and knows how to reach the other clusters. It decides nothing.
 * Only a controller's leader talks to other clusters when idle.
 */
package io.tenure.core.gossip;
