/**
 * A cluster's controller: a Raft group among a few of its hosts, whose committed log every host
 * follows. It keeps the roster itself, and whatever other {@link io.tenure.core.controller.Ledger}s
 * are registered. {@link io.tenure.core.controller.ClusterController} puts the parts together.
 */
package io.tenure.core.controller;
