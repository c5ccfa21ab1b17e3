/** Times one-time questions about a site's stored records, beside DuckDB over Parquet. */
package skycube.lab.searches;
