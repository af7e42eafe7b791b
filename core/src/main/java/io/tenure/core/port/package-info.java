/**
 * What the core asks of the world: time, a network and a disk. A real host and the simulator each
 * implement these. One thread runs a host's core, and every callback arrives on it, never from
 * inside the call that asked for it.
 */
package io.tenure.core.port;
