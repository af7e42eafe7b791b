/**
 * What a host tells Prometheus, the console, {@code tenure top} and its log. It only watches the
 * core. {@link io.tenure.host.monitor.Spotlight} is where a slow call is explained.
 */
package io.tenure.host.monitor;
