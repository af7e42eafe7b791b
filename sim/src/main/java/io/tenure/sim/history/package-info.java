/** Turns what a client does into a history for the checker, in simulated runs and real ones. */
package io.tenure.sim.history;
