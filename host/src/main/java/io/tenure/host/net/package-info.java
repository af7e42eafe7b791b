/**
 * The scheduler and network ports, and the binary client protocol. One thread runs the core and its
 * links to other hosts. Game servers' connections may have a second: see {@link
 * io.tenure.host.net.ClientListener}.
 */
package io.tenure.host.net;
