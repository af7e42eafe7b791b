package io.tenure.protocol.tls;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionCapTest {
  private static int capWith(String state) {
    return Identity.ofSubject("CN=shop,OU=limited,L=own,ST=" + state).rights().sessions();
  }

  @Test
  void aRealStateInASubjectIsNoCap() {
    assertThat(capWith("California")).isZero();
    assertThat(capWith("13")).isZero();
    assertThat(capWith("sessions:13")).isEqualTo(13);
  }
}
