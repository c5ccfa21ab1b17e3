/**
 * What the HTTP ports of both roles share: routes, tokens, problems, metrics, and answers as JSON. Each request has a
 * virtual thread, so handlers simply block.
 *
 * <h2>The limits of the ports</h2>
 *
 * <table>
 *   <tr><th>port <th>what <th>at most <th>with 1 GB and 65,536 files <th>beyond that
 *   <tr><td>{@code http} <td>strangers <td>1/8 of the heap or files, and 4,096 <td>4,096 <td>an old one is dropped
 *   <tr><td>{@code http} <td>connections between two requests with a token <td>1/16 of either, and 4,096 <td>2,048
 *       <td>an old one is dropped
 *   <tr><td>{@code http} <td>requests under way with a token <td>1/4 of the heap, 1/2 of the files, and 32,768
 *       <td>8,192 <td>429
 *   <tr><td>{@code http} <td>those of one token <td>3/4 of what the other tokens leave <td>6,144 <td>429
 *   <tr><td>{@code http} <td>a hub's streams <td>half of the requests, and 16,000 <td>4,096 <td>429
 *   <tr><td>{@code link} <td>handshakes, of 64 KB each <td>1/16 of either, and 1,024 <td>1,024 <td>an old one is
 *       dropped
 *   <tr><td>{@code link} <td>links of one node <td>16 <td>16 <td>its oldest is dropped
 *   <tr><td>{@code log} <td>handshakes <td>128 <td>128 <td>an old one is dropped
 *   <tr><td>{@code log} <td>connections of the site's nodes <td>96 <td>96 <td>an old one is dropped
 * </table>
 *
 * <p>The {@code postgres} port has limits of the same kind.
 *
 * <p>An HTTP connection counts as 32 KB, plus its headers and any body or large reply that it holds. With HTTPS it
 * really takes up to about 50 KB.
 *
 * <table>
 *   <tr><th>time <th>for
 *   <tr><td>10 s <td>a handshake at {@code link} or {@code log}
 *   <tr><td>30 s <td>a stranger's handshake, request and reply at {@code http}, together
 *   <tr><td>60 s <td>any HTTP client that neither sends nor takes a byte
 *   <tr><td>90 s <td>the next request's headers, from the end of a reply
 *   <tr><td>120 s <td>a request's body
 * </table>
 */
package skycube.app.http;
