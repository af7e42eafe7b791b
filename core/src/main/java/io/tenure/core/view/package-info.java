/**
 * The cut between a host's control and the code that serves shards. That code reads one immutable
 * {@link io.tenure.core.view.ClusterView}, which it gets from {@link io.tenure.core.view.Views},
 * and sends back the messages of {@link io.tenure.core.view.Control}. It touches nothing else of
 * the controller, the group or the sessions, so that it need not run on their thread.
 */
package io.tenure.core.view;
