/** The core on simulated time, network and disk. */
package io.tenure.sim;
