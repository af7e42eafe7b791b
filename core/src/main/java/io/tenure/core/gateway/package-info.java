/** The clients' door to the core, and the wiring of the object protocols behind it. */
package io.tenure.core.gateway;
