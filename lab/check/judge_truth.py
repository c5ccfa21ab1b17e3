"""Holds one answer against the truth over the records that it says it covers."""

import functools
import math
import re

from oracle import key_of

ONLY_GROWS = re.compile(r"(count|sum)\([^)]*\)( FILTER \([^)]*\))?")


def is_same(one, other):
    if isinstance(one, float) or isinstance(other, float):
        return None not in (one, other) and math.isclose(one, other, rel_tol=1e-12)
    return one == other


def is_within(value, bounds):
    low, high = bounds
    return value is None or ((low is None or low <= value or is_same(low, value))
                             and (high is None or value <= high or is_same(high, value)))


def bounds_of(row, name):
    return row.get("_bounds", {}).get(name, [row[name], row[name]])


def is_true_of(row, truth, names):
    bounds = row.get("_bounds", {})
    return all(is_within(truth[name], bounds[name]) and is_within(row[name], bounds[name]) if name in bounds
               else is_same(row[name], truth[name]) for name in names)


def judge_coverage(record, ledger, query, answer, check):
    sites, window = answer["sites"], answer["window"]
    for site, entry in sites.items():
        batches = ledger.batches_in(site, window["start"], window["end"])
        if entry["complete"]:
            check("complete", not batches or batches[-1][0] <= entry["through"],
                  lambda: f"{site} {entry}, but batch {batches[-1][0]} is booked there")
        late = sum(late for position, _, late in batches if position <= entry["through"])
        check("late-count", entry.get("late", 0) == late, lambda: f"{site} {entry}, but {late} were late")
    if answer["is_from_hub"]:
        complete = {site for site, entry in sites.items() if entry["complete"]}
        owing, written_off = record.sites_owing(query, answer), set(answer.get("written_off", ()))
        owing -= answer["later_sites"] - {*sites, *answer["missing"]}
        check("every-site-named",
              {*sites, *answer["missing"]} - written_off == owing and not complete & {*answer["missing"]},
              lambda: f"sites {sites}, missing {answer['missing']}")
        for site in written_off:
            check("written-off", window["end"] > record.written_off.get(site, math.inf),
                  lambda: f"{site} is written off")
        is_ripe = answer["exact"] and complete >= owing
        # A window that had ended before the write-off waits for the other hub's word; judge_history times that.
        may_wait = bool(written_off) and window["end"] <= record.write_off_made
        answer["awaits_write_off"] = is_ripe and may_wait and not answer["final"]
        if not owing and not answer["final"]:
            # No seal shows the end of a window without sites. judge_history checks that it is final after its end, and soon.
            answer["awaits_end"] = is_ripe
        awaits_votes = is_ripe and answer["may_lack_quorum"]
        check("final-means",
              answer["final"] == is_ripe or awaits_votes or answer["awaits_write_off"] or answer.get("awaits_end"),
              lambda: f"final {answer['final']}, exact {answer['exact']}, sites {sites}")


def judge_rows(oracle, query, answer, check):
    """Returns the truth."""
    truth = oracle.truth(query, answer)
    if answer["exact"]:
        judge_exact(query, answer, truth.belonging.values(), check)
    else:
        judge_degraded(query, answer, truth, oracle.empty_group(query), check)
    judge_rollups(oracle, query, answer, check)
    return truth


def judge_exact(query, answer, truth, check):
    names = [*query.keys, *query.values]
    wrong = next(((row, true) for row, true in zip(answer["rows"], truth)
                  if "_bounds" in row or row.get("_maybe") or not is_true_of(row, true, names)), None)
    check("exact", not wrong and answer["row_count"] == len(truth) and not answer.get("unlisted"),
          lambda: f"{answer['row_count']} rows for {len(truth)}; (row, truth) = {wrong}; {answer['sites']}")


def judge_degraded(query, answer, truth, empty, check):
    rows, by_key, belonging = answer["rows"], truth.groups, truth.belonging
    listed = {key_of(row, query.keys) for row in rows}
    wrong = next((row for row in rows
                  if not is_true_of(row, by_key.get(key_of(row, query.keys), empty), query.values)), None)
    check("bounds", not wrong, lambda: f"{wrong}, truth {by_key.get(key_of(wrong, query.keys))}; {answer['sites']}")
    wrong = next((row for row in rows if not row.get("_maybe") and key_of(row, query.keys) not in belonging), None)
    check("maybe", not wrong and answer["row_count"] <= 2 * (query.limit or math.inf),
          lambda: f"{answer['row_count']} rows; not in the truth: {wrong}")
    growing = [name for name, value in query.values.items() if ONLY_GROWS.fullmatch(value)]
    wrong = next((row for row in rows if not has_plain_estimates(row, growing)), None)
    check("estimates", not wrong, lambda: f"{wrong}")
    ordered = sorted(rows, key=functools.cmp_to_key(functools.partial(compare, query)))
    check("order", rows == ordered and len(listed) == len(rows),
          lambda: f"(found, expected) = {next(((a, b) for a, b in zip(rows, ordered) if a != b), 'a key twice')}")
    if answer["is_whole"]:
        unlisted = answer.get("unlisted")
        wrong = next((group for key, group in belonging.items() if key not in listed and not (
            unlisted and all(is_within(group[name], unlisted[name]) for name in query.values))), None)
        check("unlisted", not wrong, lambda: f"{wrong} is not within {unlisted}; {answer['sites']}")


def has_plain_estimates(row, growing):
    """As docs/sql.md has them: counts and sums at their lower bound, and the share `errors` within 0 to 1."""
    share = row.get("_bounds", {}).get("errors", ())
    return (all((row[name] or 0) == (bounds_of(row, name)[0] or 0) for name in growing)
            and all(end is not None and 0 <= end <= 1 for end in share))


def compare(query, one, other):
    for name, *direction in map(str.split, (*query.order, *query.keys)):
        a, b = one[name], other[name]
        if a != b:
            if None in (a, b):
                return 1 if a is None else -1
            return 1 if (a > b) != (direction == ["DESC"]) else -1  # code points sort as UTF-8 bytes do
    return 0


def judge_rollups(oracle, query, answer, check):
    levels = functools.cache(lambda keys: oracle.rolled_up(query, answer, keys).groups)
    for row in answer.get("rollups") or ():
        keys = tuple(name for name in row if name not in query.values and not name.startswith("_"))
        true = levels(keys).get(key_of(row, keys)) or oracle.empty_group(query)
        check("rollups", is_true_of(row, true, query.values), lambda: f"{row}, truth {true}")


def judge_usefulness(query, answer, truth, check):
    """For skewed traffic, 15 s or more into a window, on links at a tenth or more."""
    rows = {key_of(row, query.keys): row for row in answer["rows"]}

    def paired(groups):
        return [(rows.get(key), true) for key, true in groups.items()]

    if query.limit == 100:
        pairs = paired(truth.belonging)
        rank = query.order[0].split()[0]
        absent = sum(row is None for row, _ in pairs)
        wide = [row for row, true in pairs if row and width(row, rank) > 0.02 * true[rank]]
        check("useful-top", absent <= 1 and not wide, lambda: f"{absent} absent, {len(wide)} wide: {wide[:1]}")
        if others := query.values.keys() - {rank}:
            wide = [row for row, true in pairs if row and any(width(row, name) > 0.02 * true[name] for name in others)]
            check("useful-top-others", not wide, lambda: f"{len(wide)} wide in {sorted(others)}: {wide[0]}")
    if query.lists_every_group and "n" in query.values:
        poor = [(row, true) for row, true in paired(truth.heavy)
                if not row or width(row, "n") > 0.02 * true["n"] or "errors" in row and width(row, "errors") > 0.01]
        endless = [name for name in ("n", "b") if None in (answer.get("unlisted") or {}).get(name, ())]
        check("useful-groups", not poor and not endless,
              lambda: f"{len(poor)} of {len(truth.heavy)} groups: (row, truth) = {poor[-1:]}; endless {endless}")
    if query.has_percentile and set(query.keys) <= {"site", "region"}:
        wide = [row for row, true in paired(truth.belonging) for name in query.values
                if name.startswith("p") and true[name] and (not row or width(row, name) > 0.03 * true[name])]
        check("useful-percentiles", not wide, lambda: f"{wide[0]}")


def width(row, name):
    low, high = bounds_of(row, name)
    return math.inf if None in (low, high) else high - low
