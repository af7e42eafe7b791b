/** The client's ports on real time and JDK sockets. */
package io.tenure.client.net;
