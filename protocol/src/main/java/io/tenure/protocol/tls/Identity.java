package io.tenure.protocol.tls;

import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import org.jspecify.annotations.Nullable;

/** Who a certificate says its holder is: the subject's OU is the kind, and its CN the name. */
public record Identity(Kind kind, String name, Rights rights) {
  private static final String LIMITED_PREFIX = Kind.LIMITED + ":";

  public Identity(Kind kind, String name) {
    this(kind, name, Rights.ALL);
  }

  /** The roles. */
  public enum Kind {
    HOST,
    OPERATOR,
    GAME_SERVER,
    READER,
    METRICS,
    /**
     * A game server with fewer {@link Rights}. A role of its own, so that older hosts refuse it.
     */
    LIMITED;

    /** As in a subject, a file's name and the {@code certs} command. */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /**
   * Reads a certificate's subject.
   *
   * @throws IllegalArgumentException unless it has exactly one role and one name
   */
  public static Identity of(X509Certificate certificate) {
    return ofSubject(certificate.getSubjectX500Principal().getName());
  }

  static Identity ofSubject(String subject) {
    List<String> units = values(subject, "OU");
    List<String> names = values(subject, "CN");
    for (Kind kind : Kind.values()) {
      if (units.equals(List.of(kind.toString()))
          && names.size() == 1
          && names.get(0).matches("[^\\p{Cc}:]{1,64}")) {
        return new Identity(
            kind,
            names.get(0),
            kind == Kind.LIMITED
                ? Rights.of(values(subject, "L"), values(subject, "O"), caps(subject))
                : Rights.ALL);
      }
    }
    throw new IllegalArgumentException(
        "the certificate of %s needs one OU, of %s, and one CN, of up to 64 characters and no colon"
            .formatted(subject, List.of(Kind.values())));
  }

  /** What sessions belong to and changes are signed with. No two roles share one. */
  public String principal() {
    return switch (kind) {
      case OPERATOR -> name;
      case LIMITED -> LIMITED_PREFIX + name + ":" + rights;
      case HOST, GAME_SERVER, READER, METRICS -> kind + ":" + name;
    };
  }

  /** Without TLS no caller has a principal, so none is known to be an operator. */
  public static boolean isOperator(String principal) {
    return !principal.isEmpty() && principal.indexOf(':') < 0;
  }

  /** Null unless the principal is a limited certificate's. No name has a colon. */
  public static @Nullable Rights limitsOf(String principal) {
    return principal.startsWith(LIMITED_PREFIX)
        ? Rights.parse(principal.substring(principal.lastIndexOf(':') + 1))
        : null;
  }

  /** As a certificate states it. */
  public String subject() {
    var subject = new StringBuilder("CN=" + name + ", OU=" + kind);
    if (kind == Kind.LIMITED) {
      rights.uses().forEach(use -> subject.append(", L=").append(use));
      rights.classes().forEach(className -> subject.append(", O=").append(className));
      subject.append(
          rights.sessions() == 0 ? "" : ", ST=" + Rights.CAP_IN_SUBJECT + rights.sessions());
    }
    return subject.toString();
  }

  @Override
  public String toString() {
    return kind + " " + name;
  }

  private static List<String> caps(String subject) {
    return values(subject, "ST").stream()
        .filter(value -> value.startsWith(Rights.CAP_IN_SUBJECT))
        .map(value -> value.substring(Rights.CAP_IN_SUBJECT.length()))
        .toList();
  }

  private static List<String> values(String subject, String type) {
    var values = new ArrayList<String>();
    try {
      for (Rdn part : new LdapName(subject).getRdns()) {
        // Go, and so cert-manager, joins the values of one type in one part.
        Attribute all = part.toAttributes().get(type);
        for (int i = 0; all != null && i < all.size(); i++) {
          values.add(all.get(i).toString());
        }
      }
    } catch (NamingException unreadable) {
      throw new IllegalArgumentException("the subject " + subject + " is malformed", unreadable);
    }
    return values;
  }
}
