package io.tenure.protocol;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Looks up names that change, appear late and have several addresses, as on Kubernetes.
 *
 * <p>The JVM remembers an answer for 30 seconds or for ever, which outlasts a session, and a
 * library may not change that for its whole process. But its cache tells capitals from small
 * letters and DNS does not. So each look-up spells the name in a new mix of the two, and gets a
 * fresh answer from the system's own resolver, with its hosts file and search domains.
 */
public final class Names {
  /** Every host dials a dead peer many times a second, which must not flood the resolver. */
  public static final long FRESH_NANOS = 500_000_000L;

  /** A little more than the JVM remembers an answer for, unless it is told otherwise. */
  private static final long CACHED_NANOS = 31_000_000_000L;

  private static final List<String> CACHES =
      List.of("networkaddress.cache.ttl", "networkaddress.cache.negative.ttl");

  private static final Pattern NUMERIC = Pattern.compile("[0-9.]+|.*:.*");
  static final int MAX_NAMES = 16_384;

  /** One for the process, like the cache that it has to get past. */
  private static final Map<String, Name> known = new ConcurrentHashMap<>();

  private Names() {}

  /** For a process that is Tenure's own, before its first look-up. Short names then stay fresh. */
  public static void switchOffTheJvmsCache() {
    CACHES.forEach(property -> Security.setProperty(property, "0"));
  }

  /** Whether this is a name, and not an IP address. */
  public static boolean isName(String host) {
    return !NUMERIC.matcher(host).matches();
  }

  /** The host's addresses, each under the name as given; empty if it has none. This may block. */
  public static List<InetAddress> lookUp(String host) {
    if (!isName(host)) {
      return ask(host, host);
    }
    if (known.size() > MAX_NAMES) {
      known.clear();
    }
    return known.computeIfAbsent(host, Name::new).addresses();
  }

  /**
   * Asks under a new spelling, and failing that under the given one, which the JVM may answer from
   * its cache. Some resolvers mind the capitals, as Alpine's does in {@code /etc/hosts}.
   */
  static <T> List<T> afresh(String name, long lookUps, Function<String, List<T>> resolver) {
    List<T> found = resolver.apply(spelling(name, lookUps));
    return found.isEmpty() ? resolver.apply(name) : found;
  }

  /** A name of few letters has few spellings, which must last until the JVM forgets the first. */
  static long nanosBetweenLookUps(String name) {
    long letters = name.toLowerCase(Locale.ROOT).chars().filter(c -> c >= 'a' && c <= 'z').count();
    return letters == 0 || CACHES.stream().map(Security::getProperty).allMatch("0"::equals)
        ? FRESH_NANOS
        : Math.max(FRESH_NANOS, CACHED_NANOS >> Math.min(letters, 16));
  }

  /** The name, with a capital for each bit that is set in the number. */
  private static String spelling(String name, long number) {
    char[] letters = name.toLowerCase(Locale.ROOT).toCharArray();
    long bits = number;
    for (int i = 0; i < letters.length && bits != 0; i++) {
      if (letters[i] >= 'a' && letters[i] <= 'z') {
        letters[i] = (bits & 1) == 0 ? letters[i] : Character.toUpperCase(letters[i]);
        bits >>>= 1;
      }
    }
    return new String(letters);
  }

  private static List<InetAddress> ask(String spelling, String name) {
    try {
      var found = new ArrayList<InetAddress>();
      for (InetAddress address : InetAddress.getAllByName(spelling)) {
        // A certificate is checked against the name that an address carries.
        found.add(isName(name) ? InetAddress.getByAddress(name, address.getAddress()) : address);
      }
      return found;
    } catch (UnknownHostException none) {
      return List.of();
    }
  }

  /** A JVM that is given a hosts file of its own asks no resolver, and minds the spelling. */
  private static List<InetAddress> read(Path hostsFile, String name) {
    try {
      var found = new ArrayList<InetAddress>();
      for (String line : Files.readAllLines(hostsFile, StandardCharsets.ISO_8859_1)) {
        String[] words = line.replaceFirst("#.*", "").strip().split("\\s+");
        if (!isName(words[0]) && Arrays.stream(words).anyMatch(name::equalsIgnoreCase)) {
          found.addAll(ask(words[0], name));
        }
      }
      return found;
    } catch (IOException unreadable) {
      return List.of();
    }
  }

  private static final class Name {
    private final String name;
    private List<InetAddress> addresses = List.of();
    private long lookUps;
    private long askedNanos;

    Name(String name) {
      this.name = name;
    }

    synchronized List<InetAddress> addresses() {
      String file = System.getProperty("jdk.net.hosts.file");
      long gap = file == null ? nanosBetweenLookUps(name) : FRESH_NANOS;
      if (lookUps == 0 || System.nanoTime() - askedNanos >= gap) {
        addresses =
            List.copyOf(
                file == null
                    ? afresh(name, lookUps, spelt -> ask(spelt, name))
                    : read(Path.of(file), name));
        lookUps++;
        askedNanos = System.nanoTime();
      }
      return addresses;
    }
  }
}
