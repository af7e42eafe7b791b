/** The certificate file that hosts, commands and game servers all read. It needs only the JDK. */
package io.tenure.protocol.tls;
