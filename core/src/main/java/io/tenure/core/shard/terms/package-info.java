/**
 * On the controller's leader: gives a shard its next term, with a primary that has every committed
 * change. It asks {@code HostHealth} who is fit, and touches no record.
 */
package io.tenure.core.shard.terms;
