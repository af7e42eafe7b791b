/**
 * Hands each shard's changes to the archivers that pull them. A record is its own entry in the feed
 * until it is archived, and is copied only if it is replaced before then.
 */
package io.tenure.core.history;
