/** Keeps the host's threads from waiting for whoever reads its log. */
package io.tenure.host.log;
