# Erased states stayed in a killed archiver's temporary files

**Found by** a review.

**Cause.** A base went through a backup's folder there, and each Parquet file through a named file.

**Fix.** A base is stored while its cut is read. A Parquet file is written to one that is unlinked as it is opened.

**Test.** `ParquetOutTest.aFileThatIsBeingWrittenHasNoNameForAKillToLeave`.

**Not taken.** Sweeping at the next start misses a machine where no archiver starts again.

**Cost.** Hosts keep a base's cut while it is compressed and stored. What 0.4.0 left must be deleted by hand.
