/** Finding an object among the seats, and moving it to the claimant's. */
package io.tenure.core.move;
