/** Wide-area delays and partitions, for hosts that were started for a lab and no others. */
package io.tenure.host.lab;
