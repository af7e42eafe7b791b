/** The Java client for game servers. */
package io.tenure.client;
