package io.tenure.sim.world;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Sends slf4j's output to the {@link Trace} of the world that the thread is running. */
public final class TraceProvider implements SLF4JServiceProvider {
  /** Makes this the process's provider. It must come before the first logger is asked for. */
  public static void install() {
    System.setProperty("slf4j.provider", TraceProvider.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return TraceLogger::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}

  private static final class TraceLogger extends LegacyAbstractLogger {
    /** A library's lines would drown the hosts' own, so they wait for the debug level. */
    private final boolean library;

    TraceLogger(String fullName) {
      library = !fullName.startsWith("io.tenure.");
      name = fullName.substring(fullName.lastIndexOf('.') + 1);
    }

    private boolean shows(Level level) {
      Trace trace = Trace.attached();
      return trace != null && trace.shows(level) && (!library || trace.shows(Level.DEBUG));
    }

    @Override
    public boolean isTraceEnabled() {
      return shows(Level.TRACE);
    }

    @Override
    public boolean isDebugEnabled() {
      return shows(Level.DEBUG);
    }

    @Override
    public boolean isInfoEnabled() {
      return shows(Level.INFO);
    }

    @Override
    public boolean isWarnEnabled() {
      return shows(Level.WARN);
    }

    @Override
    public boolean isErrorEnabled() {
      return shows(Level.ERROR);
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return TraceLogger.class.getName();
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable cause) {
      Trace trace = Trace.attached();
      if (trace != null) {
        String text = MessageFormatter.basicArrayFormat(pattern, arguments);
        trace.line(level + " " + name + ": " + text + (cause == null ? "" : " (" + cause + ")"));
      }
    }
  }
}
