package io.tenure.protocol.tls;

import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** Who a certificate says its holder is: the subject's OU is the kind, and its CN the name. */
public record Identity(Kind kind, String name) {
  /** The roles. */
  public enum Kind {
    HOST,
    OPERATOR,
    GAME_SERVER,
    READER;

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
    String subject = certificate.getSubjectX500Principal().getName();
    List<String> units = values(subject, "OU");
    List<String> names = values(subject, "CN");
    for (Kind kind : Kind.values()) {
      if (units.equals(List.of(kind.toString()))
          && names.size() == 1
          && names.get(0).matches("[^\\p{Cc}:]{1,64}")) {
        return new Identity(kind, names.get(0));
      }
    }
    throw new IllegalArgumentException(
        "the certificate of %s needs one OU, of %s, and one CN, of up to 64 characters and no colon"
            .formatted(subject, List.of(Kind.values())));
  }

  /** What sessions belong to and changes are signed with. No two roles share one. */
  public String principal() {
    return kind == Kind.OPERATOR ? name : kind + ":" + name;
  }

  @Override
  public String toString() {
    return kind + " " + name;
  }

  private static List<String> values(String subject, String type) {
    var values = new ArrayList<String>();
    try {
      for (Rdn part : new LdapName(subject).getRdns()) {
        if (part.getType().equals(type)) {
          values.add(part.getValue().toString());
        }
      }
    } catch (InvalidNameException unreadable) {
      throw new IllegalArgumentException("the subject " + subject + " is malformed", unreadable);
    }
    return values;
  }
}
