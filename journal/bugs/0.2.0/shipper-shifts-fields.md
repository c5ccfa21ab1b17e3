# An unquoted nginx value with a space shifted the later fields

Area: the shipper and formats.

**How it showed.** nginx writes `5.004, 0.120` for `$upstream_response_time` when it tries a second upstream. The record then had the domain `5.125` and a latency of 120 ms, with no warning. Through
`$http_x_forwarded_for` a client could choose the domain. `$http_host` gave three domains for one host, and a path ended at its first space.

**Cause.** Every unknown variable matched any text, lazily, and the first way in which a line fitted was taken.

**Options.**

| option | why not, or why |
| --- | --- |
| Refuse a layout with an unquoted variable that can hold spaces | The default layout has one, `$remote_user` |
| Let no unquoted value hold a space | Every retry upstream would be a bad line, and those are the requests that matter |
| Shapes for the known variables alone | Two free variables around `$host` still fit in several ways |
| **Shapes, and a field counts only if the lazy and the greedy match find it in the same place** | Chosen. An ambiguous line is kept, with the variable's name as its reason |

**Cost.** Each line is matched twice. With the default layout a line takes 8.0 to 9.9 µs instead of 4.8 to 5.8 (three alternating runs of 600,000 lines, on a crowded machine).
A line that does not fit could make four free variables backtrack for hours, so a match may read a line only 100 times, and a million characters more.

**Not covered.** If a layout ends with `$uri` or a free variable, a variable that is added after it cannot be told from a space in the value.

**Tests.** `NginxFormatTest`.
