/**
 * Decides the group's configuration, and which hosts may act on it. A cluster votes through its
 * controller's log; gossip carries the outcome; standing and host leases see to it that no host
 * stays active on an old version. {@link io.tenure.core.config.GroupMember} puts the parts
 * together.
 */
package io.tenure.core.config;
