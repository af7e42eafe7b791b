/** Timed scenarios on groups of thousands of simulated hosts. */
package io.tenure.sim.scale;
