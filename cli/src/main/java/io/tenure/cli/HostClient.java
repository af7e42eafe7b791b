package io.tenure.cli;

import io.tenure.core.gateway.Origins;
import io.tenure.host.http.Problem;
import io.tenure.host.json.Json;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.TlsFailures;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Calls one host's HTTP API. Anything but success is thrown as a {@link CommandFailure}. */
public final class HostClient {
  /** Longer than any call may wait at a host. */
  public static final Duration USUAL_TIMEOUT = Duration.ofSeconds(75);

  /** The advice that ends a failure to connect. */
  public static final String NAME_ANOTHER = "; name a running host with --host or TENURE_HOST";

  /** For the last calls, so that a command can say what it was waiting for. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final int PIECE_BYTES = 64 << 10;

  private final String base;
  private final Duration timeout;
  private final @Nullable SSLContext tls;
  private final @Nullable Limit limit;

  /** The group that every call names, once it is known. Clients for other hosts share it. */
  private final AtomicReference<@Nullable String> meant;

  private volatile @Nullable String group;

  private record Limit(Patience patience, String wayOut) {
    Duration left() {
      return patience.left().plus(GRACE);
    }
  }

  public HostClient(String url) {
    this(url, null, USUAL_TIMEOUT);
  }

  /** An address without a scheme is taken as https if there is a certificate. */
  public HostClient(String url, @Nullable Path certificate, Duration timeout) {
    String scheme = certificate == null ? "http://" : "https://";
    this.base = checked((url.contains("://") ? url : scheme + url).replaceFirst("/+$", ""));
    this.timeout = timeout;
    tls = base.startsWith("https:") ? load(certificate) : null;
    limit = null;
    meant = new AtomicReference<>();
  }

  private HostClient(HostClient model, String url, Duration timeout, @Nullable Limit limit) {
    this.base = checked(url);
    this.timeout = timeout;
    this.limit = limit;
    tls = model.tls;
    meant = model.meant;
  }

  /** From now on a host of any other group refuses its calls. */
  void meanGroup(String id) {
    meant.set(id);
  }

  /** A client for another host of the same group, with the same certificate and deadline. */
  public HostClient at(String url, Duration timeout) {
    return new HostClient(this, url, timeout, limit);
  }

  /**
   * A client whose calls all fail from five seconds after the deadline, even those under way. The
   * failure has no code, so nothing repeats it.
   */
  public HostClient within(Patience patience, String wayOut) {
    return new HostClient(this, base, timeout, new Limit(patience, wayOut));
  }

  public String url() {
    return base;
  }

  /** What the Java client needs to reach the same group; null if it has no TLS. */
  public @Nullable SSLContext tls() {
    return tls;
  }

  /** Makes any text fit to be one part of a path, or a query's value. */
  public static String encode(String part) {
    return URLEncoder.encode(part, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** The id of the host's group, asked for once; null while it is in none. */
  public @Nullable String group() {
    record Shown(@Nullable String group) {}
    if (group == null) {
      group = get("/v1/status", Shown.class).group();
    }
    return group;
  }

  public <T> T get(String path, Class<T> answerType) {
    return call("GET", path, null, answerType);
  }

  public <T> T post(String path, Object body, Class<T> answerType) {
    return call("POST", path, body, answerType);
  }

  public <T> T delete(String path, Class<T> answerType) {
    return call("DELETE", path, null, answerType);
  }

  /** Unless it is told a group, it means that of the first host that asks for one. */
  private <T> T call(String method, String path, @Nullable Object body, Class<T> answerType) {
    String known = meant.get();
    try {
      return exchange(method, naming(path, known), body, answerType);
    } catch (CommandFailure refused) {
      if (known != null || !String.valueOf(refused.getMessage()).endsWith(Origins.UNNAMED)) {
        throw refused;
      }
      meant.compareAndSet(null, group());
      return exchange(method, naming(path, meant.get()), body, answerType);
    }
  }

  private static String naming(String path, @Nullable String group) {
    return group == null || path.contains("?group=") || path.contains("&group=")
        ? path
        : path + (path.contains("?") ? "&" : "?") + "group=" + encode(group);
  }

  private <T> T exchange(String method, String path, @Nullable Object body, Class<T> answerType) {
    requireTime();
    try {
      var http = (HttpURLConnection) URI.create(base + path).toURL().openConnection(Proxy.NO_PROXY);
      if (tls != null && http instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tls.getSocketFactory());
      }
      http.setRequestMethod(method);
      http.setConnectTimeout(millisOf(CONNECT_TIMEOUT));
      http.setReadTimeout(millisOf(timeout));
      if (body != null) {
        send(http, Json.write(body));
      }
      boolean failed = http.getResponseCode() >= 400;
      try (InputStream in = failed ? http.getErrorStream() : http.getInputStream()) {
        byte[] answer = in == null ? new byte[0] : in.readAllBytes();
        if (failed) {
          Problem problem = Json.bind(Json.STRICT, answer, Problem.class);
          throw CommandFailure.of(problem.error(), problem.message());
        }
        return answerType == byte[].class
            ? answerType.cast(answer)
            : Json.bind(Json.TOLERANT, answer, answerType);
      }
    } catch (ConnectException down) {
      throw CommandFailure.refused("nothing answers at " + base + NAME_ANOTHER);
    } catch (SSLHandshakeException refused) {
      throw CommandFailure.refused(base + ": " + TlsFailures.explain(refused));
    } catch (IOException broken) {
      requireTime();
      throw CommandFailure.refused(
          "no answer from %s (%s)%s"
              .formatted(
                  base,
                  TlsFailures.explain(broken),
                  body == null ? "" : "; the request may have been carried out"));
    } catch (JacksonException foreign) {
      throw CommandFailure.refused(
          base + " does not answer as a Tenure host does: " + Json.explain(foreign));
    }
  }

  private void requireTime() {
    if (limit != null && !limit.left().isPositive()) {
      throw CommandFailure.refused("ran out of time at " + base + ": " + limit.wayOut());
    }
  }

  /** A wait that the deadline shortens ends after it, and is never 0, which means for ever. */
  private int millisOf(Duration usual) {
    long left = limit == null ? Long.MAX_VALUE : limit.left().toMillis() + 2;
    return (int) Math.min(usual.toMillis(), Math.max(1, left));
  }

  private void send(HttpURLConnection http, byte[] body) throws IOException {
    http.setDoOutput(true);
    http.setRequestProperty("Content-Type", "application/json");
    // Streaming also stops the JDK from silently sending the request twice.
    http.setFixedLengthStreamingMode(body.length);
    try (OutputStream out = http.getOutputStream()) {
      for (int from = 0; from < body.length; from += PIECE_BYTES) {
        writeInTime(out, body, from);
      }
    }
  }

  /**
   * No setting limits a write, and a frozen host takes nothing once its buffers are full. But an
   * interrupt closes the socket that a virtual thread is waiting for.
   */
  private void writeInTime(OutputStream out, byte[] body, int from) throws IOException {
    var write =
        new FutureTask<Boolean>(
            () -> {
              out.write(body, from, Math.min(PIECE_BYTES, body.length - from));
              out.flush();
              return true;
            });
    Thread.startVirtualThread(write);
    try {
      write.get(millisOf(timeout), TimeUnit.MILLISECONDS);
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof IOException broken ? broken : new IOException(failed);
    } catch (TimeoutException stuck) {
      throw new SocketTimeoutException("Write timed out");
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      write.cancel(true);
    }
  }

  private SSLContext load(@Nullable Path certificate) {
    if (certificate == null) {
      throw CommandFailure.badInput(
          base
              + " needs a certificate; name your file from `tenure certs` with --tls or TENURE_TLS");
    }
    try {
      return CertificateFile.open(certificate).context();
    } catch (IOException unfit) {
      throw CommandFailure.badInput(String.valueOf(unfit.getMessage()));
    }
  }

  private static String checked(String url) {
    String expected = url + " is not a host's HTTP address, such as http://127.0.0.1:7480";
    try {
      var uri = new URI(url);
      if (uri.getHost() == null || uri.getPort() > 65_535 || !url.matches("https?://[^/?#]+")) {
        throw CommandFailure.badInput(expected);
      }
      return url;
    } catch (URISyntaxException malformed) {
      throw CommandFailure.badInput(expected);
    }
  }
}
