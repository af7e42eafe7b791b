package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ListenerTest {
  @AutoClose private final Loop loop = new Loop(_ -> {});

  /** That is what a host advertises by default, and what its certificate must name. */
  @Test
  void aPortThatWasBoundByNameIsKnownByThatName() throws IOException {
    var listener = new Listener(loop, new Address("localhost:0"), _ -> {});
    assertThat(listener.address().text()).matches("localhost:[1-9][0-9]*");
  }
}
