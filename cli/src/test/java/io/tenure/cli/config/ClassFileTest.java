package io.tenure.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.host.api.config.ClassEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "mail: {survive: rack, rules: [at most 1 per rack]}",
        "\uFEFF# ours\r\nclasses:\r\n  mail:\r\n    survive: rack\r\n    rules: [at most 1 per rack]",
        "{\"classes\": {\"mail\": {\"survive\": \"rack\", \"rules\": [\"at most 1 per rack\"]}}}"
      })
  void classesMayStandAtTheTopOrUnderTheirKey(String text) throws IOException {
    assertThat(read(text))
        .containsExactly(new ClassSpec("mail", 3, false, List.of("at most 1 per rack")));
  }

  @Test
  void eachFaultIsGivenItsLine() {
    assertFault("mail:\n  survive: rack\n  rules:\n    - host != a\n    - one per rack", ":5: ");
    assertFault("classes:\n  mail:\n    replicas: 3", "survive: a value is required");
    assertFault("mail:\n  survive: rack\n  replica: 3", ":3: mail.replica: unknown key");
    assertFault("a: {survive: rack}\nb: {survive: rack, replicas: 0}", ":2: class b: replicas");
    assertFault("a: {survive: rack}\na: {survive: rack}", ":2: ");
    assertFault("a/b: {survive: rack}", "a class's name is");
    assertFault("a: {survive: rack, standbys: {use: [deu]}}", "only a class with");
    assertFault("a: {survive: rack, rules: [at least 4 where zone = a]}", "never be met");
    assertFault("a:", "a value is required");
  }

  private void assertFault(String text, String words) {
    assertThatThrownBy(() -> read(text)).hasMessageContaining(words);
  }

  private List<ClassSpec> read(String text) throws IOException {
    return ClassEntry.specs(ClassFile.read(Files.writeString(folder.resolve("c.yaml"), text)));
  }
}
