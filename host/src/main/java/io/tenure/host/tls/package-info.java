/** Mutual TLS on a host's sockets, and the authority that makes the certificates for it. */
package io.tenure.host.tls;
