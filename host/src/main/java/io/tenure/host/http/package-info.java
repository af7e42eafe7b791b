/**
 * The HTTP server: connections, access by role, and a router. The routes are in {@code host.api}.
 */
package io.tenure.host.http;
