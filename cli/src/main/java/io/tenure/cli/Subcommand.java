package io.tenure.cli;

/**
 * Marks a picocli command that sits directly under {@code tenure}. Each is listed in {@code
 * META-INF/services/io.tenure.cli.Subcommand}.
 */
public interface Subcommand {}
