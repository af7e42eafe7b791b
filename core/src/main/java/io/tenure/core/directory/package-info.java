/**
 * Name to first home, decided once by Paxos among a slot's clusters, with a hint at the present
 * home. An uncontested name is decided in one round trip, by a fast ballot.
 */
package io.tenure.core.directory;
