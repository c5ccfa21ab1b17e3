/** Measures a site's cube alone, without parsing, log or link, beside the designs that lost to it. */
package skycube.lab.views;
