/**
 * Tidewell, a firm that sells goods and ships them as parcels: five services on the public SDK.
 *
 * <p>Each service is two classes. One declares what others may rely on (tables, endpoints and their
 * inputs), and the other holds its handlers. An order goes through them like this:
 *
 * <pre>
 * orders.checkout -> billing.invoice -> ledger posting, invoice mail
 *                                    -> orders.creditChecked
 *    unless on hold: -> inventory.reserve (for each line)
 *                    -> carrier.book -> booking -> carrier.booked -> tracking mail, orders.tracked
 * </pre>
 *
 * <p>Money is in pence, except unit prices, which are exact decimals of a pound.
 */
@NullMarked
package dev.unpick.examples.tidewell;

import org.jspecify.annotations.NullMarked;
