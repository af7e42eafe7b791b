/** What an archive has in its bucket. It talks to no host. */
package io.tenure.archive.files;
