package io.tenure.cli.cluster;

import io.tenure.cli.Subcommand;
import picocli.CommandLine.Command;

/** {@code tenure cluster}. */
@Command(
    name = "cluster",
    description = "Form a cluster from running hosts, or recover one that has lost hosts for good.",
    subcommands = {InitCommand.class, RecoverCommand.class})
public final class ClusterCommand implements Subcommand {}
