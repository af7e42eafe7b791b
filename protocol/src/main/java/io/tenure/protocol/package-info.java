/** Ids, errors and the wire schema that clients and hosts share. */
package io.tenure.protocol;
