package io.tenure.cli;

/**
 * Marks a picocli command that sits directly under {@code tenure}. The build finds every public
 * class that implements this.
 */
public interface Subcommand {}
