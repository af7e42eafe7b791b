/**
 * An explicit-state model of one name through Tenure's recoveries. It shares no code with the core,
 * so a change to the core's rules must be made here too. See journal/disasters-in-seeds.md.
 *
 * <p>Three clusters are joined, and a fourth may be a spare. The object starts in the first. A
 * {@link io.tenure.sim.model.Search} tries every order of steps within some {@link
 * io.tenure.sim.model.Bounds}. Any clusters may be dark for any reading, so darkness has no state
 * and no bound.
 *
 * <p>It leaves out: leases, and owners that outlive their cluster's retirement; hosts that lag
 * behind the configuration; changes between two answers of one survey; the directory; tombstones
 * and minted ids; heirs of single classes; loans; damage; a put-back that is served before it is
 * declared; and what 0.4.1 kept. A list has at most one standby, for good.
 */
package io.tenure.sim.model;
