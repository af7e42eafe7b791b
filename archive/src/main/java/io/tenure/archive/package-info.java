/** The archiver, and the commands that read an archive. No host or client has any of this. */
package io.tenure.archive;
