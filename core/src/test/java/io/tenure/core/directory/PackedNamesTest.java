package io.tenure.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class PackedNamesTest {
  /** Few letters, so that names share their starts; and some take a length of two bytes. */
  @Provide
  Arbitrary<List<String>> names() {
    return Arbitraries.strings().withChars('a', 'b', 'é', '世').ofMaxLength(100).list();
  }

  @Property(tries = 200)
  void itAnswersAsASortedMapDoes(@ForAll("names") List<String> names) {
    List<ByteString> all = names.stream().map(ByteString::copyFromUtf8).toList();
    NavigableMap<ByteString, ByteString> items = PackedNames.newMap();
    all.subList(0, all.size() / 2).forEach(name -> items.put(name, name.concat(name)));

    PackedNames packed = PackedNames.of(items);

    assertThat(packed.unpack()).isEqualTo(items);
    for (ByteString name : all) {
      Map.Entry<ByteString, ByteString> floor = items.floorEntry(name);
      assertThat(packed.get(name)).isEqualTo(items.get(name));
      assertThat(packed.floor(name)).isEqualTo(floor == null ? null : floor.getValue());
    }
  }

  @Test
  void theStoredBytesStayAsTheyAre() {
    NavigableMap<ByteString, ByteString> items = PackedNames.newMap();
    items.put(ByteString.copyFromUtf8("ann"), ByteString.copyFromUtf8("x"));
    items.put(ByteString.copyFromUtf8("andy"), ByteString.EMPTY);

    assertThat(PackedNames.of(items).bytes().toStringUtf8()).isEqualTo("\0\4andy\0\2\1n\1x");
  }
}
