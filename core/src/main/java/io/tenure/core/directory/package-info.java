/**
 * Name to first home, decided once by Paxos among a slot's clusters, with a hint at the present
 * home. An uncontested name is decided in one round trip, by a fast ballot.
 *
 * <p>A fast ballot needs four of a slot's five <b>keepers</b>. After a race, or with two dark, it
 * takes a classic ballot among a majority. While a slot changes hands, each round needs a quorum of
 * both lists, and the {@code Shipper} passes on only decisions.
 *
 * <p>A keeper has a name in a <b>row</b>, a <b>page</b> or both: see {@code Entries}. The {@code
 * Packer} folds rows into pages.
 */
package io.tenure.core.directory;
