/** A whole group of clusters on simulated machines: real hosts' cores, and real clients' logic. */
package io.tenure.sim.group;
