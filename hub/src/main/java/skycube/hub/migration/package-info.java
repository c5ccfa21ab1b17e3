/**
 * Takes over stored data that an earlier release wrote in another form, or without something that is needed now.
 */
package skycube.hub.migration;
