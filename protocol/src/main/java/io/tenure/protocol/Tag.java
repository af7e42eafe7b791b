package io.tenure.protocol;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Names what a look saw, for an update. Games treat its text as opaque. An object's epoch and
 * version only rise, so a tag that no longer fits never will again.
 *
 * @param scope a digest of the group, its era, and the object's class and id
 */
public record Tag(long scope, long epoch, long version) {
  private static final int BYTES = 3 * Long.BYTES;
  private static final Pattern TEXT = Pattern.compile("[A-Za-z0-9_-]{32}");

  public static final String MALFORMED = "an update needs the tag that a look gave, unchanged";

  /** Empty unless the text is a tag's. */
  public static Optional<Tag> parse(String text) {
    if (!TEXT.matcher(text).matches()) {
      return Optional.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    return Optional.of(new Tag(bytes.getLong(), bytes.getLong(), bytes.getLong()));
  }

  public String text() {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putLong(scope).putLong(epoch).putLong(version);
    return Base64.getUrlEncoder().encodeToString(bytes.array());
  }
}
