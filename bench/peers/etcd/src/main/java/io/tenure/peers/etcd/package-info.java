/** Ownership on etcd 3.5: an owner key under a lease, and a state key that it fences. */
package io.tenure.peers.etcd;
