/**
 * Runs MicroRaft on the ports: its log on the disk, its messages on the network, and the rule that
 * lets a voter come back with a disk that may have forgotten things. Nothing outside this package
 * sees the library.
 */
package io.tenure.core.controller.raft;
