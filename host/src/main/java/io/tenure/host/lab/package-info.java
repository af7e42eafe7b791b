/**
 * Wide-area delays, partitions and slowness, for hosts that were started for a lab and no others.
 */
package io.tenure.host.lab;
