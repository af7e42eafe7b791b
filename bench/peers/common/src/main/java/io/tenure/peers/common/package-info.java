/** The cycle that every peer is given (activate, write, release), its checks, and its costs. */
package io.tenure.peers.common;
