/** Cuts the power of real nodes under load, so that they lose what they had not synced, and checks every receipt and answer. */
package skycube.lab.power;
