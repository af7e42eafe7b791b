/**
 * Simulated time, machines, network and disks, all driven by one seed on one thread. It implements
 * the core's ports and knows no protocol.
 */
package io.tenure.sim.world;
