/** Operators' access to objects without owning them: looking one up, listing, and restoring. */
package io.tenure.core.catalog;
