/** The commands that place replicas offline, empty hosts and steer repair. */
package io.tenure.cli.layout;
