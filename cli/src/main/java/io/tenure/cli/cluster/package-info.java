/** The commands that form a cluster and recover it. */
package io.tenure.cli.cluster;
