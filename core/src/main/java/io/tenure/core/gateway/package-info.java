/**
 * The clients' door to the core. A call goes through {@code Dispatcher}, {@code Intake} and {@code
 * ObjectCalls}, in that order. {@link io.tenure.core.gateway.ObjectService} wires together the
 * object protocols behind it.
 */
package io.tenure.core.gateway;
