/** The command {@code skycube ship}: its options, and the process around {@link skycube.shipper.Shipper}. */
package skycube.app.ship;
