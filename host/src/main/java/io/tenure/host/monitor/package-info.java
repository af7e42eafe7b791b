/**
 * What a host tells Prometheus, the console and its log. It only watches the core, and keeps no
 * timer while nothing changes and nobody looks.
 */
package io.tenure.host.monitor;
