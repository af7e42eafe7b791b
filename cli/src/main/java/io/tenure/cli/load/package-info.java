/**
 * {@code tenure load}. Each driver thread plays a few game servers in every cluster that this
 * process drives, on its own share of the objects, and keeps its own tallies.
 */
package io.tenure.cli.load;
