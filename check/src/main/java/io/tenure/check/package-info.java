/**
 * Holds a record of what clients sent and got against the promises. It knows nothing of how hosts
 * work, so it judges simulated runs and real ones alike.
 */
package io.tenure.check;
