/**
 * {@code tenure apply}. A {@link io.tenure.cli.apply.GroupFile} says what is wanted, {@link
 * io.tenure.cli.apply.Lookout} finds what there is, {@link io.tenure.cli.apply.Planner} checks the
 * difference, and {@link io.tenure.cli.apply.Steps} makes the changes. No state is kept, so a run
 * that was cut short is simply repeated.
 */
package io.tenure.cli.apply;
