/** Disk, network, HTTP and wiring of a real host. */
package io.tenure.host;
