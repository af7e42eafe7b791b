/** The HTTP routes, one class for each area. */
package io.tenure.host.api;
