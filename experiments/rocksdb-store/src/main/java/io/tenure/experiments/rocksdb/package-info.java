/** The store on RocksDB, and a benchmark that gives it and the product's log the same traffic. */
package io.tenure.experiments.rocksdb;
