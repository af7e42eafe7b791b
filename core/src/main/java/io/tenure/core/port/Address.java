package io.tenure.core.port;

/** Where a host listens for hosts and clients, as {@code host:port}. */
public record Address(String text) {
  @Override
  public String toString() {
    return text;
  }
}
