/** Rules and the placer. */
package io.tenure.placement;
