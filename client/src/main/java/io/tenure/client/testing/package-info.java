/** A Tenure in memory, for games' unit tests. It uses only {@code protocol} and the JDK. */
package io.tenure.client.testing;
