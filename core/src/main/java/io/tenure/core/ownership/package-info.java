/**
 * Who owns an object within its home cluster: grants, the queue for them, and an owner's calls.
 *
 * <p>{@code Grants} admits a claim, {@code Waiters} queues it, {@code Owners} asks the present
 * owner to let go, and {@code OwnerCalls} serves the new one.
 */
package io.tenure.core.ownership;
