/** The {@code status} command. */
package io.tenure.cli.status;
