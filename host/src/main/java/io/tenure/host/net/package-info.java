/**
 * The scheduler and network ports, and the binary client protocol. One thread runs every socket and
 * the core, so nothing here is locked and no request is handed between threads.
 */
package io.tenure.host.net;
