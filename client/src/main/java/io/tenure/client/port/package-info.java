/** What the client's logic asks of the world. Sockets and the simulator each implement it. */
package io.tenure.client.port;
