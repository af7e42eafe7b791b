/**
 * Finding an object among the seats, and moving it to the claimant's.
 *
 * <p>Every activation is a {@code Search}, and most end at its first look at home. The others ask
 * the holder's {@code Departures} for a {@code Transfer}, which {@code Arrivals} answers for.
 * {@code Scouts} may bring it sooner. {@code Survey} mends a broken trail of pointers, and {@code
 * Salvage} a name that an abandoned cluster had. {@code Hints} tells the directory of each arrival,
 * so that after {@code Vouching} it can prove a name stranded.
 */
package io.tenure.core.move;
