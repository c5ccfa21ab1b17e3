/** Finds, opens, locks and decompresses the files of the logs. Nothing here knows which of their lines were read. */
package skycube.shipper.files;
