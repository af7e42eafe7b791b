/** Files that are written once and whole, in a folder or an S3 store. */
package io.tenure.archive.bucket;
