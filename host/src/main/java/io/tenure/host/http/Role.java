package io.tenure.host.http;

/** What a caller must be to use a route. */
public enum Role {
  ANYONE,
  GAME_SERVER,
  OPERATOR
}
