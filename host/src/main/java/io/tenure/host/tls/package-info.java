/** Mutual TLS on a host's sockets, and taking up a renewed certificate. */
package io.tenure.host.tls;
