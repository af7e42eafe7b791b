/** Runs in which the seed picks the topology, the load and the faults; and sweeps of many seeds. */
package io.tenure.sim.run;
