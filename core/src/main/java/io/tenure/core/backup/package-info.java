/**
 * Backups and restores. {@link io.tenure.core.backup.Backups} fixes one cut across all shards and
 * reads it while the game goes on. {@link io.tenure.core.backup.Restores} closes the group to game
 * servers, rewrites every object in a new era, and opens it again.
 */
package io.tenure.core.backup;
