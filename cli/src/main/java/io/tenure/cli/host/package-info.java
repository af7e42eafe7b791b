/** The {@code host} command and its file. */
package io.tenure.cli.host;
