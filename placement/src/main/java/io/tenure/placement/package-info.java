/**
 * The rule language and the placer. Everything here is a pure function of its arguments, and
 * depends on nothing else in Tenure.
 *
 * <p>Every {@link io.tenure.placement.Rule} sorts hosts into groups and caps the replicas in each.
 * Checking, placing, repairing and explaining all use that one reading, so they cannot disagree.
 */
package io.tenure.placement;
