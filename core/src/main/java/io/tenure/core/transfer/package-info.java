/**
 * Moves value between objects: letters, posts and atomic writes. One object sets a change aside
 * under a ticket, one commit of another decides it, and a ticket that its decider does not know is
 * dropped. All of it lies in an envelope in the record's body, which moves, standbys and handover
 * carry unread.
 *
 * <p>{@code Transfers} takes clients' calls. {@code Mail} and {@code Tickets} are the rules, as
 * changes to a {@code Draft}. {@code Steps} commits those, {@code Finder} takes them to other
 * objects, and the {@code Courier} repeats them until nothing is open.
 */
package io.tenure.core.transfer;
