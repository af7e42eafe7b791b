/**
 * Moves value between objects: letters, posts and atomic writes. One object sets a change aside
 * under a ticket, one commit of another decides it, and a ticket that its decider does not know is
 * dropped. All of it lies in an envelope in the record's body, which moves, standbys and handover
 * carry unread.
 *
 * <p>{@code Transfers} takes clients' calls. {@code Mail} and {@code Tickets} are the rules, as
 * changes to a {@code Draft}. {@code Steps} commits those, {@code Finder} takes them to other
 * objects, and the {@code Courier} repeats them until nothing is open.
 *
 * <ul>
 *   <li>An atomic write: all objects but the first store the new state beside the old; the first
 *       one's write lists them; each takes its new state; the call is answered; the first drops its
 *       list. Of three or more, all are told that it is sure before any applies it. If a loss has
 *       taken the decision, they settle it among themselves.
 *   <li>A letter: the sender's write puts it in its outbox, and is answered; the receiver books
 *       room; the sender notes that ticket; the letter takes the booking's place; the sender drops
 *       it.
 * </ul>
 *
 * <p>An update is such a step too, with its rules in {@code Updates}. A prepared object is settled
 * before any grant, read, write, look or update.
 *
 * <p>The envelope has the object's due time too. {@code DueOffers} takes the objects whose time has
 * come to {@code DueDesks}, where game servers ask for them.
 */
package io.tenure.core.transfer;
