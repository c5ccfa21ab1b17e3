"""Holds the answers for one window against each other: no regress, and finals that never change."""

from judge_time import FINAL
from judge_truth import ONLY_GROWS, bounds_of, is_same, is_within
from oracle import key_of


def judge_history(record, query, seen, check_at):
    """`seen` holds (reading, answer) in the order of arrival."""
    first_final = ripe_since = None
    last_of_client = {}
    for index, (reading, answer) in enumerate(seen):
        check = check_at(reading)
        earlier = last_of_client.get(reading.client)
        last_of_client[reading.client] = reading, answer
        if reading.client == "roam":
            if earlier and reading.after == earlier[1]["revision"]:
                judge_step("after", query, earlier[1], answer, check)
        elif earlier and is_same_disk(record, earlier[0], reading):
            judge_step("no-regress", query, earlier[1], answer, check)
        for other, its_answer in reversed(seen[:index]):
            if other.pages[0].got < reading.pages[0].sent and is_same_disk(record, other, reading):
                if other.client != reading.client:
                    judge_step("no-regress", query, its_answer, answer, check)
                break
        if answer.get("awaits_write_off"):
            ripe_since = ripe_since or reading.pages[0].got
            check("written-off", reading.pages[0].got - ripe_since <= FINAL, lambda: "lacks nothing, but is not final")
        if answer.get("awaits_end"):
            reply = reading.pages[0]
            seen_at = reply.got if reading.client.startswith("stream") else reply.sent
            late = seen_at - max(answer["window"]["end"], record.write_off_made if answer.get("written_off") else 0)
            check("final-means", late <= FINAL, lambda: f"has no site to wait for, but is not final {late} ms after its end")
        if answer["final"]:
            check("final-means", reading.pages[0].got >= answer["window"]["end"], lambda: "is final before its end")
            first_final = first_final or answer
            check("finals-agree", is_same_final(first_final, answer), lambda: f"{answer['sites']} {answer['rows'][:2]} "
                  f"after {first_final['sites']} {first_final['rows'][:2]}")


def is_same_disk(record, earlier, later):
    first, second = earlier.pages[0], later.pages[0]
    return first.node == second.node and not any(
        node == first.node and first.sent <= time <= second.got for node, time in record.disk_changes)


def is_same_final(one, other):
    shared = min(len(one["rows"]), len(other["rows"]))
    return (coverage_of(one), silence_in(one), one["row_count"], one["rows"][:shared]) == (
        coverage_of(other), silence_in(other), other["row_count"], other["rows"][:shared])


def silence_in(answer):
    return {site: entry.get("silent_producers", 0) for site, entry in answer["sites"].items()}


def coverage_of(answer):
    return {site: entry["through"] for site, entry in answer["sites"].items()}


def judge_step(promise, query, earlier, later, check):
    # A write-off takes the site, and so its part of each row, out of a window that was waiting for it.
    taken_out = set() if earlier["final"] else {*later.get("written_off", ())} & {*earlier["sites"]}
    fault = regress_in_coverage(earlier, later, taken_out) or not taken_out and regress_in_rows(query, earlier, later)
    check(promise, not fault, lambda: f"{fault}; {earlier['read_as']} {earlier['sites']}, then {later['sites']}")


def regress_in_coverage(earlier, later, taken_out):
    for site in sorted(earlier["sites"].keys() - taken_out):
        was, entry = earlier["sites"][site], later["sites"].get(site)
        if not entry or entry["through"] < was["through"]:
            return f"rule 1: {site} fell back"
        if was["complete"] and not (entry["complete"] and entry["through"] == was["through"]):
            return f"rule 1: {site} was complete"
    if coverage_of(earlier) == coverage_of(later) and earlier["exact"] and not later["exact"]:
        return "rule 2: it was exact"
    return None


def regress_in_rows(query, earlier, later):
    rows = {key_of(row, query.keys): row for row in later["rows"]}
    is_equal = coverage_of(earlier) == coverage_of(later)
    growing = [name for name, value in query.values.items() if ONLY_GROWS.fullmatch(value)]
    for was in earlier["rows"]:
        row = rows.get(key_of(was, query.keys))
        if row == was:
            continue
        if not row:
            if query.lists_every_group and later["is_whole"] and not was.get("_maybe"):
                return f"rule 4: {was} is gone"
        elif is_equal and not all(has_narrowed(was, row, name) for name in query.values):
            return f"rule 2: {was} became {row}"
        elif any((bounds_of(row, name)[0] or 0) < (bounds_of(was, name)[0] or 0) for name in growing):
            return f"rule 3: {was} became {row}"
    return None


def has_narrowed(was, row, name):
    if name not in was.get("_bounds", {}):
        return name not in row.get("_bounds", {}) and is_same(was[name], row[name])
    if name not in row.get("_bounds", {}):
        return is_within(row[name], was["_bounds"][name])
    return all(outer is None if inner is None else is_within(inner, was["_bounds"][name])
               for inner, outer in zip(row["_bounds"][name], was["_bounds"][name]))
