/** Remembers how far each text was read, and recognises a text by its lines in whichever file holds it now. */
package skycube.shipper.progress;
