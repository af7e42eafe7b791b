/** Makes a group's authority, and certificates for its hosts, operators and game servers. */
package io.tenure.cli.certs;
