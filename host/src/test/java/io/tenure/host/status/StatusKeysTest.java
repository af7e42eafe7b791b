package io.tenure.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.GroupStatus;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusKeysTest {
  @Test
  void theWholeStatusHasEveryKeyOfTheConfigurations() {
    assertThat(keys(Status.class)).containsAll(keys(GroupStatus.class));
  }

  private static List<String> keys(Class<? extends Record> answer) {
    return Arrays.stream(answer.getRecordComponents()).map(RecordComponent::getName).toList();
  }
}
