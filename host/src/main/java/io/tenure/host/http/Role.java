package io.tenure.host.http;

/** What a caller must be to use a route. Without TLS, every caller is all of these. */
public enum Role {
  /** Needs no certificate, as load balancers have none. */
  PUBLIC,
  /** A scraper, or the next. */
  METRICS,
  /** A host, an operator, a game server or a reader. */
  ANYONE,
  /** A game server or an operator. */
  GAME_SERVER,
  /** A reader or an operator. */
  READER,
  OPERATOR,
  /** One of the thousands of steps of an operator's action. Only its beginning is logged. */
  OPERATOR_STEP
}
