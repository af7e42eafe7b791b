/**
 * Decides the group's configuration, and which hosts may act on it. A cluster votes through its
 * controller's log; gossip carries the outcome; standing and host leases see to it that no host
 * stays active on an old version. {@link io.tenure.core.config.GroupMember} puts the parts
 * together.
 *
 * <p>A cluster that consented to a founding, and then hears nothing of it for one standing, is free
 * to found another group. An exactly even split during a vote stops the half that holds the
 * undecided vote. After a rebuild that may have forgotten versions, the next takes the Unix time as
 * its number, so that none is used twice.
 */
package io.tenure.core.config;
