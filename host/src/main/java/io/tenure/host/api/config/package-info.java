/** The HTTP routes for the configuration and the classes, and the shapes of their bodies. */
package io.tenure.host.api.config;
