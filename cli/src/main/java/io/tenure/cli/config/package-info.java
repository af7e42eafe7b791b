/** The {@code config} and {@code class} commands. */
package io.tenure.cli.config;
