/**
 * A cluster's controller: a Raft group among a few of its hosts, whose committed log every host
 * follows. It keeps the roster itself, and whatever other {@link
 * io.tenure.core.controller.StateMachine}s are registered. {@link
 * io.tenure.core.controller.ClusterController} puts the parts together.
 *
 * <p>A command goes through the {@code Forwarder} to the leader's {@code Proposals}, and into
 * {@code raft.Consensus}. Once it is committed, the {@code LogPublisher} sends it to each host's
 * {@code LogFollower}, which applies it to the {@code StateMachines}.
 *
 * <p>Each host's {@code LeaderLink} beats to the leader's {@code HostWatch}, which keeps the {@code
 * RosterMachine} and times their {@code Silences}; {@code VoterKeeper} keeps the voters. With no
 * leader to ask, {@code Formation} and {@code ClusterRecovery} take a {@code Census}, and have the
 * {@code Founder} begin an era.
 */
package io.tenure.core.controller;
