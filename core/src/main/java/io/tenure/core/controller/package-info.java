/**
 * A cluster's controller: a Raft group among a few of its hosts, whose committed log every host
 * follows. It keeps the roster itself, and whatever other {@link
 * io.tenure.core.controller.StateMachine}s are registered. {@link
 * io.tenure.core.controller.Controller} puts the parts together.
 *
 * <p>A command goes through the {@code Forwarder} to the leader's {@code Proposals}, and into
 * {@code raft.Consensus}. Once it is committed, the {@code LogPublisher} sends it to each host's
 * {@code LogFollower}, which applies it to the {@code StateMachines}.
 *
 * <p>Each host's {@code LeaderLink} beats to the leader's {@code HostWatch}, which keeps the {@code
 * RosterMachine} and times their {@code Silences}; {@code VoterKeeper} keeps the voters. With no
 * leader to ask, {@code Formation} and {@code ClusterRecovery} take a {@code Census}, and have the
 * {@code Founder} begin an era.
 *
 * <p>Only voters keep the log on disk, so a rebuild after all are lost needs a host that has run
 * since. One disk at a time may forget: with three voters, a restart while another is down stops
 * the controller until that one returns, and with five, so does one while two are down and not yet
 * replaced. If no voter has what a damaged log lost, the cluster waits for a rebuild.
 */
package io.tenure.core.controller;
