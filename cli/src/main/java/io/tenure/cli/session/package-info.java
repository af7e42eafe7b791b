/** The commands that list and end sessions. */
package io.tenure.cli.session;
