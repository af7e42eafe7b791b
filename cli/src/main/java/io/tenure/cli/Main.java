package io.tenure.cli;

import io.tenure.cli.file.Durations;
import io.tenure.cli.file.Size;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Names;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code tenure} command. */
@Command(
    name = "tenure",
    description = "Gives each object in a group of clusters at most one owner.",
    footer = {
      "%n`tenure prepare` makes the cache that a build's first host would wait for.",
      "`tenure archive` keeps a history of changes, and `tenure history` reads it.",
      "%nExit status: 0 done, 1 refused or a check failed, 2 bad usage or input."
    })
public final class Main {
  private static final Pattern FROM_WINDOWS_LIST = Pattern.compile("(^|=)\\uFEFF|\\r(,|\\z)");

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(names = "--version", versionHelp = true, description = "Show the release.")
  boolean version;

  @Option(
      names = "--verbatim",
      scope = ScopeType.INHERIT,
      hidden = true,
      description = "Take arguments that look spoilt as they are.")
  boolean verbatim;

  public static void main(String[] args) {
    Names.switchOffTheJvmsCache();
    // Picocli's own writer would not pass on the stream's failures.
    var out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    System.exit(commandLine(args).setOut(out).execute(args));
  }

  /** The parser for these arguments. Tests give it their own streams before they execute it. */
  public static CommandLine commandLine(String... args) {
    var root = new CommandLine(new Main());
    root.getCommandSpec().version("tenure " + Main.class.getPackage().getImplementationVersion());
    subcommandsFor(args).forEach(type -> root.addSubcommand(type));
    return root.registerConverter(Duration.class, converter(Durations::parse))
        .registerConverter(Size.class, converter(Size::parse))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(Main::run)
        .setParameterExceptionHandler((failure, _) -> badUsage(failure))
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command));
  }

  private static int run(CommandLine.ParseResult parsed) {
    if (!parsed.commandSpec().commandLine().<Main>getCommand().verbatim) {
      refuseSpoiltArguments(parsed);
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /**
   * Java puts U+FFFD for each byte that the locale cannot read, which would name something else. So
   * would what a shell leaves of a Windows file's marks, since an id may contain those.
   */
  private static void refuseSpoiltArguments(CommandLine.ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.contains("\uFFFD")) {
        throw new ParameterException(
            parsed.asCommandLineList().getLast(),
            "the argument '%s' is not text in this locale; give it in UTF-8, with LC_ALL=C.UTF-8, or add --verbatim if you mean U+FFFD"
                .formatted(Output.printable(argument)));
      }
      if (FROM_WINDOWS_LIST.matcher(argument).find()) {
        throw new ParameterException(
            parsed.asCommandLineList().getLast(),
            "the argument '%s' has a carriage return or a byte-order mark, as from a list that was saved on Windows; convert the list with dos2unix, or add --verbatim if you mean it"
                .formatted(Output.printable(argument)));
      }
    }
  }

  /** Modelling a command takes milliseconds, so only the one that is named is modelled. */
  private static List<? extends Class<?>> subcommandsFor(String[] args) {
    var all =
        ServiceLoader.load(Subcommand.class).stream()
            .map(ServiceLoader.Provider::type)
            .sorted(Comparator.comparing(Main::nameOf))
            .toList();
    var named = all.stream().filter(t -> args.length > 0 && nameOf(t).equals(args[0])).toList();
    return named.isEmpty() ? all : named;
  }

  private static String nameOf(Class<?> type) {
    return type.getAnnotation(Command.class).name();
  }

  private static <T> ITypeConverter<T> converter(Function<String, T> parse) {
    return text -> {
      try {
        return parse.apply(text);
      } catch (IllegalArgumentException bad) {
        throw new TypeConversionException(bad.getMessage());
      }
    };
  }

  private static int badUsage(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("tenure: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    } else {
      command.usage(command.getErr());
    }
    return CommandFailure.BAD_INPUT;
  }

  private static int report(Exception thrown, CommandLine command) throws Exception {
    CommandFailure failure =
        switch (thrown) {
          case CommandFailure known -> known;
          case Refusal refusal -> CommandFailure.of(refusal.code(), refusal.reason());
          case UncheckedIOException io -> CommandFailure.refused(String.valueOf(io.getCause()));
          case IOException io -> CommandFailure.refused(io.toString());
          default -> throw thrown;
        };
    command.getErr().println("tenure: " + Output.printable(String.valueOf(failure.getMessage())));
    return failure.status();
  }
}
